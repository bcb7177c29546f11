#pragma once

#include <deque>
#include <future>

#include "base/work_pool.h"
#include "link/spool/run_writer.h"
#include "pgformat/record_scanner.h"
#include "sender/overflow.h"
#include "sender/packing_turns.h"

namespace pgdiode {

// The threads that help all of a process's cutters when WAL comes faster than one thread can pack it.
WorkPool& SharedPackers();

// Cuts a stream of WAL into frames. A frame ends at a record's end. Only at the end of a WAL segment, or
// inside a record larger than a frame, does it end at a page boundary. Nothing is signed that fails
// RecordScanner::Prove(), so an unfinished record is held back. No mirror could replay it, and a failover
// that drops it is then no fork.
class LogCutter {
 public:
  // Of an unfinished record, in memory. See HoldOnDisk() for the rest.
  static constexpr size_t kMaxHeldBytes = 32 << 20;

  // The stream begins at `from`, a segment's first byte, and `previous` is the hash of the segment before it.
  // WAL before `ship_from` only feeds the digest.
  LogCutter(const WalLayout& layout, Lsn from, const LogDigest::Hash& previous, Lsn ship_from);

  // Without this, a longer record is cut as it comes, but its end only once its CRC holds. So is one that
  // begins before `from`. After an error with Overflow::kFailed, nothing more may be added or cut.
  void HoldOnDisk(Overflow overflow, Lsn from);
  bool overflowing() const { return overflow_ && !overflow_->empty(); }

  // All WAL of one timeline must be cut before any of the next is added.
  Result<> Add(Timeline timeline, ByteView wal, const RecordScanner::OnRecord& on_record = {});

  // Whether there is WAL that Cut() could take, and whether there is a whole frame's worth.
  bool Ready() const { return scanner_.record_end() > start(); }
  bool Full(const RunWriter& writer) const { return !ahead_.empty() || FullFrom(start(), writer); }
  bool Unshipped() const { return Pending() > 0 || overflowing(); }
  // Only if Ready() or Full().
  Result<Frame> Cut(RunWriter& writer, FrameNotes notes, WallTime time);

  // Marks out the next few whole frames, as far as `packers` have tickets. If there are several, they begin
  // on them. Cut() packs whichever they have not begun, so a light load wakes no thread, and a busy pool
  // holds nobody up.
  void PackAhead(const RunWriter& writer, WorkPool& packers);
  // Whether the next frame is marked out but not packed, and there is room for more. It is then better to
  // Add() WAL, if any is at hand, than to wait in Cut().
  bool Packing() const;

  Lsn received() const { return scanner_.position(); }
  Lsn record_end() const { return scanner_.record_end(); }
  // Nothing before this waits to be cut. An unfinished record waits for the primary.
  Lsn cut_to() const { return Ready() ? start() : received(); }
  // As LogHasher::Learn(), for the first segment.
  void Learn(const std::optional<LogDigest::Hash>& earlier) { hasher_.Learn(earlier); }

  PackingTurns& turns() { return turns_; }

  // Up to what has been cut.
  const LogHasher& hasher() const { return hasher_; }

 private:
  struct Ahead {
    Lsn end = 0;
    std::shared_future<FrameBody> body;  // With no notes. Made by the first thread to wait for it.
    bool offered = false;
    std::shared_ptr<void> ticket;
  };

  Lsn start() const { return std::max(hasher_.position(), ship_from_); }
  size_t Pending() const { return pending_.size() - taken_; }
  ByteView Content(Lsn from, Lsn to) const {
    return ByteView(pending_).subspan(taken_ + from - start(), to - from);
  }
  bool MayOverflow() const;
  void Keep(ByteView wal);
  Lsn CuttableEnd() const;
  bool FullFrom(Lsn from, const RunWriter& writer) const;
  Lsn ChooseEnd(Lsn from, size_t target) const;
  Ahead MarkOut(Lsn from, Lsn to, Effort effort);
  void Split(Lsn end, size_t target, Effort effort);

  WalLayout layout_;
  Lsn ship_from_;
  Timeline timeline_ = 0;
  RecordScanner scanner_;
  LogHasher hasher_;
  PackingTurns turns_;
  Bytes pending_;
  size_t taken_ = 0;  // Of `pending_`.
  size_t last_cut_bytes_ = 0;
  std::vector<Lsn> record_ends_;      // Beyond what has been cut.
  Lsn last_record_end_ = 0;           // Within it.
  std::deque<Ahead> ahead_;           // One after another, from what has been cut.
  bool has_tickets_ = true;           // The packers had, at the last PackAhead().
  std::optional<Overflow> overflow_;  // What follows `pending_`.
  Lsn overflow_from_ = 0;
};

}  // namespace pgdiode
