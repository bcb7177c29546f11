#pragma once

#include <deque>
#include <optional>

#include "base/clock.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// The primary's positions, some time after `asked`.
struct WalReading {
  Instant asked;
  Lsn inserted = 0;  // As pg_current_wal_insert_lsn(). Every commit that had returned lies before it.
  Lsn flushed = 0;
};

// How much of the primary's WAL may leave the plant, and when that last covered every commit. It does no I/O.
class Clearance {
 public:
  // A commit of ours is 104 or 112 bytes of WAL, and no record is shorter than 24. So less WAL than this
  // holds nothing beside one.
  static constexpr uint64_t kLoneCommitBytes = 128;

  // `unknown` stands for as_of() until a reading has been covered.
  Clearance(const WalLayout& layout, Instant unknown) : layout_(layout), as_of_(unknown) {}

  // Readings come in order.
  void Note(const WalReading& reading);
  // The WAL before `lsn` is flushed, and no synchronous standby has yet to confirm it.
  void Clear(Lsn lsn);
  // A synchronous commit of ours was confirmed between these two readings, which have been noted.
  void NoteCommit(const WalReading& before, const WalReading& after);

  Lsn end() const { return end_; }
  // Every commit that had returned by this time lies before end().
  Instant as_of() const { return as_of_; }
  // The time of the oldest reading that end() does not cover.
  std::optional<Instant> waiting_since() const;

 private:
  Lsn RecordEnd(Lsn inserted) const;

  WalLayout layout_;
  Lsn end_ = 0;
  Instant as_of_;
  std::deque<WalReading> waiting_;
};

}  // namespace pgdiode
