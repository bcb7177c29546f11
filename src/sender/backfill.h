#pragma once

#include <deque>

#include "sender/board.h"
#include "sender/log_source.h"
#include "sender/wal_stream.h"

namespace pgdiode {

// Ships Ledger::backfill, the WAL from before the live log began, in a run of its own over one connection.
//
// No mirror may need that WAL, so its frames have no live waves. They cross as repair does, in what the live
// log and base copies leave of the link. The ledger moves on only as they have been repaired, and the run
// goes on into the live log as far as a commit, so that mirrors can prove the two one history.
class Backfill {
 public:
  // Error::code of a fault in the WAL itself, which another try would meet again.
  static constexpr const char* kUnusable = "unusable WAL";

  // `read_from` is the start of the segment before `wal`, or of `wal` itself if the primary has no earlier
  // one.
  Backfill(const Shipyard& yard, const WalLayout& layout, const Timelines& timelines, const Interval& wal,
           Lsn read_from);
  Backfill(const Backfill&) = delete;
  Backfill& operator=(const Backfill&) = delete;
  ~Backfill();

  Lsn received() const { return cutter_.received(); }
  // Whether there is more to read, and room for it in the spool.
  bool WantsWal() const;
  // Turns the connection to this WAL. Its events then belong to Take().
  Result<> Stream(LogSource& source);
  Result<> Take(LogSource& source, const StreamEvent& event, Instant now, WallTime wall);
  // Enters in the ledger what has been repaired. Returns whether that is all.
  bool Settle(Instant now);

 private:
  // A segment of the spool that awaits repair, and where to read from once it has had that.
  struct Unrepaired {
    SegmentId id;
    Lsn resume_from = 0;
  };

  bool AllCut() const;
  Result<> CutFrames(bool everything, Instant now, WallTime wall);

  const Shipyard& yard_;
  const WalLayout layout_;
  const Timelines& timelines_;
  const Lsn live_from_;
  RunWriter writer_;
  LogCutter cutter_;
  Timeline timeline_;
  Timeline noted_timeline_ = 0;
  std::string noted_inventory_;
  Lsn stream_end_ = 0;
  std::deque<Unrepaired> unrepaired_;
};

}  // namespace pgdiode
