// Takes a snapshot of a mirror's running standby for its vault.
#pragma once

#include "mirror/replica.h"
#include "past/vault/signed_copy.h"

namespace pgdiode {

// An Error::code. Another snapshot can be tried at once.
inline constexpr const char* kCopiedFiles = "copied files";

struct SnapshotOrder {
  vault::Period period;
  Lsn after = 0;  // No snapshot is taken unless the standby has a later restartpoint.
  vault::SnapshotWriter::Options options;
  // The last snapshot of this start of the standby, if any. Since then, only the WAL has changed its files.
  SnapshotId same_start;
  // Returns once the period has the WAL up to a position, and the next record if the mirror has that.
  std::function<Result<>(Lsn)> await_wal;
};

// The result is ready to be published.
Result<std::optional<vault::NewSnapshot>> SnapshotStandby(Replica& replica, const SnapshotOrder& order,
                                                          const std::stop_token& stop);

}  // namespace pgdiode
