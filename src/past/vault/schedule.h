#pragma once

#include "past/vault/past_config.h"

namespace pgdiode::vault {

// Whether to take a snapshot, given the time since the last was stored and the WAL since its start.
inline bool SnapshotIsDue(const PastConfig& config, Duration elapsed, uint64_t wal_bytes) {
  // Less WAL than this is replayed at once, and a snapshot would take more room than it.
  constexpr double kLeastBytesPerSecond = 70'000;
  const double least = kLeastBytesPerSecond * Seconds(config.between_snapshots);
  // Old WAL expires only once there is a snapshot after it.
  const bool overdue = elapsed >= std::min<Duration>(24h, config.keep / 2) && wal_bytes > 0;
  return wal_bytes >= config.wal_between_snapshots || overdue ||
         (elapsed >= config.between_snapshots && static_cast<double>(wal_bytes) >= least);
}

}  // namespace pgdiode::vault
