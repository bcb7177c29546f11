#pragma once

#include <atomic>
#include <deque>

#include "base/allowance.h"
#include "sender/log_lag.h"
#include "sender/owed_wal.h"
#include "sender/reissue.h"
#include "sender/wal_stream.h"

namespace pgdiode {

// Turns the primary's WAL into frames, across reconnections, restarts and failovers.
//
// One run is one history. So on every connection it reads again the WAL that leads up to what was shipped,
// back to a commit, and goes on only if that proves the same. If the primary contradicts what was shipped, or
// no longer has the WAL to prove and continue it, that is a break: a new run begins from the slot, and a base
// copy is owed. For one thread at a time.
class LogShipper {
 public:
  LogShipper(const Shipyard& yard, OwedWal& owed);

  // Error::code after which it is worth connecting again at once.
  static constexpr const char* kRetry = "retry";

  // False while so much waits for the link that the WAL had better wait in the slot.
  bool HasRoom() const;
  // Whether it does wait there. The primary stays attached meanwhile. For any thread.
  bool waiting() const { return waiting_; }
  // The age of the oldest WAL that is in no frame yet. For any thread.
  Duration uncut(Instant now) const { return lag_.age(now); }

  // After an error from any of these, call Detach() with it, and connect anew. With `packers`, a flood of WAL
  // is packed on several threads, and a frame may be shipped by a later Take() than the one that completes
  // it.
  Result<> Attach(LogSource& source, WallTime wall, WorkPool* packers = nullptr);
  Result<StreamEvent> Read(LogSource& source, Instant deadline);
  Result<> Take(LogSource& source, const StreamEvent& event, Instant now, WallTime wall);
  // Returns the error to report.
  Error Detach(Error error, Instant now, WallTime wall);

  // Whether the primary is attached, and known to continue the run. A new run may have far to go before it
  // can be compared with the end of the one before.
  bool streaming() const {
    return cutter_ && (checks_.empty() || (last_cut_ && cutter_->received() >= last_cut_->lsn));
  }
  // Signals when there is a run for a beacon to name. Mirrors follow none before that.
  const Signal& news() const { return news_; }
  // When Take() should be called even if nothing arrives.
  Instant deadline() const;
  // If nothing that arrives could be cut for a while, returns until when the caller may leave it unread. That
  // saves a wake-up and a question to the plant for each commit. All that has come by then is cut together.
  std::optional<Instant> BeginNap(Instant now);
  // Frames come no closer than this, unless they are full. Larger ones cost less CPU for each byte.
  void SetLeastInterval(Duration interval) { least_interval_ = interval; }

 private:
  struct Plan {
    Lsn from = 0;
    LogDigest::Hash previous{};
    Lsn ship_from = 0;
    std::optional<Interval> backfill;
    std::optional<LogDigest::Hash> earlier;  // The anchor at `from`.
  };

  Result<Plan> MakePlan(LogSource& source, const std::optional<Ledger::Log>& log, const Slot& slot);
  Result<Plan> FirstPlan(LogSource& source, const Slot& slot) const;
  std::optional<Plan> PlanFromSlot(const Ledger::Log& log, const Slot& slot, RunId run) const;
  Result<Lsn> OldestWal(LogSource& source, Lsn from, Lsn until) const;
  Result<> Stream(LogSource& source);
  Result<> TakeWal(LogSource& source, const StreamEvent& event, Instant now, WallTime wall);
  Result<> Check(ByteView wal, WallTime wall);
  Instant CutDue() const;
  // Waits for up to `waits` frames that are still being packed.
  Result<> CutFrames(bool everything, size_t waits, Instant now, WallTime wall);
  void NoteCut(Instant now, WallTime wall);
  void Publish(const LogSource& source, Lsn server_end);
  Result<> MoveSlot(LogSource& source, Lsn server_end, Instant now);
  void EndRun();
  void DropCutter();
  void TakeOver();
  Result<> Reissue(const LogSource& source, Lsn server_end, Instant now, WallTime wall);
  // `forked_by` is a position before which the primary is proven to differ from what was shipped.
  tl::unexpected<Error> Break(const std::string& reason, WallTime wall, std::optional<Lsn> forked_by = {});

  const Shipyard& yard_;
  OwedWal& owed_;
  Signal news_;

  // The run.
  std::optional<RunWriter> writer_;
  std::optional<LogPoint> last_cut_;
  std::optional<Leftovers> leftovers_;  // To begin it with, once the primary is known to continue them.
  bool reissue_failed_ = false;
  uint32_t noted_crc_ = 0;
  std::string noted_inventory_;
  Instant noted_at_;
  Duration note_interval_{};
  Lsn overlap_end_ = 0;  // No earlier run can have shipped more.
  Instant cut_at_;
  Allowance cuts_{10ms};
  Duration least_interval_{};
  bool cut_full_ = false;  // The last frame was, so the next may be too before its time.
  bool napped_ = false;    // Since the primary last had nothing more for us.
  Instant gather_until_;   // While the primary has more WAL for us than has come.
  std::deque<std::pair<Lsn, Lsn>>
      proofs_;                // Ends of frames at which Ledger::Log::proof_from changes, and to what.
  Lsn anchorless_until_ = 0;  // No commit was read before this end of a frame.
  struct Sent {
    Instant at;
    Lsn lsn = 0;
    Lsn proof_from = 0;
  };
  std::deque<Sent> sent_;  // What the ledger on disk has said lately.

  // How much of the WAL that we would like to read again the primary has turned out to have, in this life.
  uint64_t life_ = 0;
  enum class Reach { kAnchor, kSlot, kDigest, kLastDigest, kLastSegment } reach_ = Reach::kAnchor;
  Lsn readable_from_ = 0;        // The same, if there is no log.
  bool proves_by_slot_ = false;  // That WAL holds no commit.
  Lsn oldest_wal_ = 0;           // It has none before this, as far as a backfill has had to know.
  Lsn overflow_from_ = 0;        // The disk has failed to hold a long record before this.

  // The connection.
  WorkPool* packers_ = nullptr;
  WalLayout layout_;
  Timelines timelines_;
  Plan plan_;
  RunId slot_moved_by_ = 0;  // As Slot::moved_by.
  Timeline timeline_ = 0;    // Of the WAL that is being read.
  Lsn stream_end_ = 0;       // As WalRequest::end.
  std::optional<LogCutter> cutter_;
  std::optional<LogHasher> checker_;
  std::deque<LogPoint> checks_;  // Shipped points that the stream has yet to pass.
  LogLag lag_;
  std::atomic<bool> waiting_ = false;
};

}  // namespace pgdiode
