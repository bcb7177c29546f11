// Chooses the covers that have a time, and words the refusals. It does no I/O.
#pragma once

#include "past/vault/coverage.h"

namespace pgdiode::vault {

std::vector<const Cover*> CoversOf(const std::vector<Cover>& covers, WallTime time);
std::vector<const Cover*> CoversOf(const std::vector<Cover>& covers, Lsn lsn);

// For a target that no cover has.
RestoreRefusal RefuseUncovered(const std::vector<Cover>& covers, WallTime time, bool revoked);
RestoreRefusal RefuseUncovered(const std::vector<Cover>& covers, Lsn lsn, bool revoked);

// For a target that has several meanings.
using Meanings = std::vector<std::pair<const Cover*, StopPoint>>;
RestoreRefusal RefuseAmbiguous(const std::vector<Cover>& covers, WallTime time, const Meanings& meanings);
RestoreRefusal RefuseAmbiguous(const std::vector<Cover>& covers, Lsn lsn, const Meanings& meanings);

}  // namespace pgdiode::vault
