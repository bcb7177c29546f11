#pragma once

#include "base/clock.h"
#include "base/result.h"

namespace pgdiode::crowd {

// Takes `share` of each core that this process may use, as the host of a virtual machine does, and returns at
// `until`. It runs at a real-time priority, so it needs root.
Result<> StealCpu(double share, Instant until);

}  // namespace pgdiode::crowd
