#pragma once

#include <set>

#include "pgformat/record_scanner.h"

namespace pgdiode {

// Reads all the WAL that stock PostgreSQL is to replay over a base backup, for `restore --out` and
// `restore --for-plant`. It refuses what a mirror refuses, and finds what recovery needs. It does no I/O.
class RecoverySurvey {
 public:
  // Replay begins at `redo`, and the backup's files were read until `consistent_at`.
  RecoverySurvey(const WalLayout& layout, int major_version, Lsn redo, Lsn consistent_at);

  // Takes the WAL in order, from the first byte of the segment that holds `redo`.
  Result<> Feed(ByteView wal);

  // Where the last whole record starts.
  Lsn last_record() const { return last_record_; }
  // Of the transactions that this WAL prepares, the most that are open at once.
  size_t most_prepared() const { return most_prepared_; }
  // The plant's last track_commit_timestamp, if this WAL tells it.
  std::optional<bool> keeps_commit_times() const { return keeps_commit_times_; }

 private:
  Result<> Note(const WalRecord& record, ByteView whole);

  int major_version_;
  Lsn redo_;
  Lsn consistent_at_;
  RecordScanner scanner_;
  Lsn last_record_ = 0;
  std::set<uint32_t> prepared_;
  size_t most_prepared_ = 0;
  std::optional<bool> keeps_commit_times_;
};

}  // namespace pgdiode
