// A period's WAL can begin before a fork. From its last commit before the fork until its first own one, the
// plant was in another history or was down, so those times are not the period's.
#pragma once

#include "past/vault/coverage.h"

namespace pgdiode::vault {

// Nothing if the period has no time.
std::optional<PeriodEndTimes> EndOf(const PeriodWal& wal);

// Takes those times out of `covers`, which are of `periods`. A cover may become two.
Result<std::vector<Cover>> WithoutTimesOfOtherHistories(
    std::vector<Cover> covers, const std::vector<std::shared_ptr<PeriodWal>>& periods);

}  // namespace pgdiode::vault
