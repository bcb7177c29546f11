// Follows the plant's clock through its WAL, so that a time can be turned into a position.
#pragma once

#include <optional>

#include "base/clock.h"
#include "pgformat/record_scanner.h"

namespace pgdiode::vault {

// A session reads the clock before it writes its commit record, so commits are a little out of order.
inline constexpr Duration kDisorder = 1s;

// WAL in which the plant's clock was not set. It ends where the next one begins. A time that is unknown is
// the epoch.
struct ClockStretch {
  uint32_t number = 0;  // In its period.
  Lsn from = 0;         // The end of a record.
  WallTime earliest;
  // Later than `earliest` if the clock leapt forward, so that the times in between may yet come.
  WallTime first_seen;
  WallTime latest_commit;
  WallTime quiet_until;  // The plant has said that it committed nothing more before this.

  WallTime latest() const { return std::max(latest_commit, quiet_until); }
  bool operator==(const ClockStretch&) const = default;
};

// Each of these takes what the plant's clock read at position `at`, and returns the stretch that holds it:
// `last` or the next. `now` is the mirror's own time.
ClockStretch AfterCommit(const ClockStretch& last, Lsn at, WallTime time, WallTime now);
ClockStretch AfterQuiet(const ClockStretch& last, Lsn at, WallTime time, WallTime now);

// Finds the records in WAL, and the times of the commits among them.
class CommitScanner {
 public:
  struct Record {
    Lsn after = 0;  // The end of the record before it.
    Lsn end = 0;
    std::optional<WallTime> committed;
    std::optional<WallTime> ended;  // By a commit, an abort or PREPARE TRANSACTION.
    uint32_t xid = 0;
    bool lacks_images = false;  // It shows that full_page_writes is off, or has just been.
    bool restarts = false;      // The primary shut down with it, or ended a recovery.
  };

  // It reports the records after `record_end`, but must be fed from the first byte of that page.
  // It may miss the time of a record that is longer than `longest_record`, unless that is a commit.
  CommitScanner(const WalLayout& layout, Lsn record_end, size_t longest_record = 256);

  Result<> Feed(ByteView wal, const std::function<void(const Record&)>& visit);
  Lsn position() const { return scanner_.position(); }
  Lsn record_end() const { return record_end_; }

 private:
  RecordScanner scanner_;
  Lsn record_end_;
};

}  // namespace pgdiode::vault
