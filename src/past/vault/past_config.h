#pragma once

#include "base/disk.h"

namespace pgdiode {

// A mirror's [past] table.
struct PastConfig {
  Path directory;
  Duration keep{};
  uint64_t max_bytes = UINT64_MAX;
  Duration between_snapshots = 15min;
  uint64_t wal_between_snapshots = 2'000'000'000;
};

}  // namespace pgdiode
