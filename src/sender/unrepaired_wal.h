#pragma once

#include <deque>

#include "sender/board.h"

namespace pgdiode {

// In a flood the spool may evict WAL before the link has had room to repair it. So a RepairSlot stays at the
// oldest WAL that has had no repair, and what is evicted is entered in Ledger::backfill, to be sent again.
// New WAL never waits for that. Thread-safe.
class UnrepairedWal {
 public:
  static constexpr Lsn kNone = UINT64_MAX;

  explicit UnrepairedWal(Guarded<Board>& board) : board_(board) {}

  // The first WAL that the slots keep and that could be sent again from them. kNone before the first
  // connection.
  Lsn kept_from() const;
  // Whether some of that is to be sent again.
  bool owed() const;
  // Whether the plant has lately had to let go of WAL that had no repair.
  bool Overflows(Instant now) const;

  // From the spool's side: where its oldest segment that has had no repair begins, or kNone.
  void NoteOldest(Lsn start);
  // Call before a segment of the log that ends at `stop` is evicted.
  void NoteEviction(Lsn stop, bool repaired);

  // From the connection's side.
  void NoteSlot(const WalLayout& layout, Lsn restart_lsn);
  // Whether all that is owed has been read again.
  void NoteCaughtUp(bool caught_up);
  // The sender's own slot goes to `place`, since the WAL before `sent` has left.
  void NoteSent(Lsn sent, Lsn place);
  // Call when a run ends.
  void Forget() { steps_.clear(); }
  bool AwaitsRelease() const { return !steps_.empty(); }
  // Returns where the slot for repair must be, or nothing if it is not needed. Unless the plant `can_keep`
  // one, the WAL is given up.
  std::optional<Lsn> Release(Lsn server_end, bool can_keep, Instant now);

 private:
  struct Step {
    Lsn sent = 0;
    Lsn place = 0;
  };

  // Returns how much of the step can be taken. Nothing before `forced` is kept.
  Lsn Take(Board& board, const Step& step, Lsn forced, Instant now);
  bool Owed(const Board& board) const;

  // What the sender's own slot has done, and the slot for repair has yet to. Only the connection's side uses
  // it.
  std::deque<Step> steps_;
  Guarded<Board>& board_;  // Its lock guards the rest too.
  WalLayout layout_;
  Lsn kept_from_ = kNone;  // A segment after the slot's, which only feeds the digest.
  Lsn oldest_ = kNone;
  bool caught_up_ = false;
  Instant overflows_until_;
};

}  // namespace pgdiode
