#pragma once

#include <deque>

#include "sender/board.h"
#include "sender/log_source.h"
#include "sender/wal_stream.h"

namespace pgdiode {

// Ships Ledger::backfill in a run of its own over one connection. That is the WAL from before the live log
// began, or WAL that the spool has evicted with no repair. Its end may move on meanwhile.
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
  bool AllCut() const;
  // Whether there is more to read, and room for it in the spool.
  bool WantsWal() const;
  // Turns the connection to this WAL. Its events then belong to Take().
  Result<> Stream(LogSource& source);
  Result<> Take(LogSource& source, const StreamEvent& event, Instant now, WallTime wall);
  // Enters in the ledger what has been repaired. Returns whether that is all. WAL that is sent `again` goes
  // ahead of other repair, since the slot waits for it.
  bool Settle(bool again, Instant now);
  // Whether a segment of a backfill's run has had enough repair. WAL that is sent again needs only one visit.
  static bool HasCrossed(const Transmitter& transmitter, const SegmentId& id, bool again, Instant now);

 private:
  // A segment of the spool that awaits repair, and where to read from once it has had that.
  struct Unrepaired {
    SegmentId id;
    Lsn resume_from = 0;
  };

  Result<> CutFrames(bool everything, Instant now, WallTime wall);

  const Shipyard& yard_;
  const WalLayout layout_;
  const Timelines& timelines_;
  Lsn live_from_;
  RunWriter writer_;
  LogCutter cutter_;
  Timeline timeline_;
  Timeline noted_timeline_ = 0;
  std::string noted_inventory_;
  Lsn stream_end_ = 0;
  std::deque<Unrepaired> unrepaired_;
  bool again_ = false;
  Instant hasten_at_;
};

}  // namespace pgdiode
