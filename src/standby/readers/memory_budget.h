// The mirror's part of pgext/memory_budget.h.
#pragma once

#include <optional>

#include "base/disk.h"
#include "standby/process/observation.h"

namespace pgdiode {

// The bytes that can still be taken from this machine, and from each control group above this process. It
// leaves each a reserve. `root` is where /proc and /sys are.
int64_t SpareMemory(const Path& root = "/");

class ReadersBudget {
 public:
  // Without `spare_memory`, all readers together get only what one of them may have.
  ReadersBudget(ActivityReport& report, bool spare_memory) : report_(report), spare_memory_(spare_memory) {}

  // Call with each observation.
  void Renew(const Observation& seen);
  // For a minute after an allocation was refused.
  std::optional<std::string> warning() const;

 private:
  ActivityReport& report_;
  const bool spare_memory_;
  Instant due_;
  uint32_t refusals_ = report_.refused_claims;
  Instant warn_until_;
};

}  // namespace pgdiode
