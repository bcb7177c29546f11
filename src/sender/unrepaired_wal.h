#pragma once

#include "sender/board.h"

namespace pgdiode {

// In a flood the spool may evict WAL before the link has had room to repair it. So the slot stays at the
// oldest WAL that has had no repair, and what is evicted is entered in Ledger::backfill, to be sent again.
// New WAL never waits for that. Thread-safe.
class UnrepairedWal {
 public:
  static constexpr Lsn kNone = UINT64_MAX;

  explicit UnrepairedWal(Guarded<Board>& board) : board_(board) {}

  // The first WAL that the slot keeps and that could be sent again from it. kNone before the first
  // connection.
  Lsn kept_from() const;
  // Whether some of that is to be sent again.
  bool owed() const;
  // Whether the slot has lately had to let go of WAL that had no repair.
  bool Overflows(Instant now) const;

  // From the spool's side: where its oldest segment that has had no repair begins, or kNone.
  void NoteOldest(Lsn start);
  // Call before a segment of the log that ends at `stop` is evicted.
  void NoteEviction(Lsn stop, bool repaired);

  // From the connection's side.
  void NoteSlot(const WalLayout& layout, Lsn restart_lsn);
  // Whether all that is owed has been read again.
  void NoteCaughtUp(bool caught_up);
  // Returns how far the slot may go. It would go to `wanted` if the WAL before `sent` needed no repair.
  Lsn Release(Lsn sent, Lsn wanted, Lsn server_end, Instant now);

 private:
  bool Owed(const Board& board) const;

  Guarded<Board>& board_;  // Its lock guards the rest too.
  WalLayout layout_;
  Lsn kept_from_ = kNone;  // A segment after the slot's, which only feeds the digest.
  Lsn oldest_ = kNone;
  bool caught_up_ = false;
  Instant overflows_until_;
};

}  // namespace pgdiode
