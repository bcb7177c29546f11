#pragma once

#include "mirror/proof/prover.h"
#include "ops/node/config.h"
#include "ops/status/status.h"

namespace pgdiode {

// What a mirror has found in one check of itself.
struct SelfCheck {
  Instant at;
  Lifecycle::Report lifecycle;
  Prover::Report proof;
  std::string trouble;
  std::optional<Duration> clock_back_quiet;  // As ClockRepeats gives it.

  // The plant's clock at the newest data that readers can see.
  std::optional<WallTime> DataFrom() const;
  // The fields of the status that follow from it, as of `at`.
  Json Status(const MirrorConfig& config) const;
};

}  // namespace pgdiode
