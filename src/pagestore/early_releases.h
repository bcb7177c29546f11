#pragma once

#include "base/disk.h"

namespace pgdiode {

// Releases up to 0.3.0 wrote this file at each start of a standby. No later one writes, removes or copies it.
inline bool WasRunByEarlyRelease(const Path& pgdata) {
  return RealDisk().Exists(pgdata / "pgdiode/state.conf");
}

}  // namespace pgdiode
