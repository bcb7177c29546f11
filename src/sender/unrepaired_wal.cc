#include "sender/unrepaired_wal.h"

namespace pgdiode {
namespace {

constexpr Duration kOverflowLasts = 10s;

// To lose the slot would cost every mirror a gap, whereas WAL that was sent once has most likely arrived.
// This is a little under the half at which the sender warns.
uint64_t MostHeldBytes(uint64_t slot_limit) { return slot_limit / 16 * 7; }

}  // namespace

// A new sender's backfill lies before the slot.
bool UnrepairedWal::Owed(const Board& board) const {
  return board.ledger.backfill && board.ledger.backfill->upper() > kept_from_;
}

Lsn UnrepairedWal::kept_from() const {
  return board_.With([&](const Board&) { return kept_from_; });
}

bool UnrepairedWal::owed() const {
  return board_.With([&](const Board& board) { return Owed(board); });
}

bool UnrepairedWal::Overflows(Instant now) const {
  return board_.With([&](const Board&) { return now < overflows_until_; });
}

void UnrepairedWal::NoteOldest(Lsn start) {
  board_.With([&](const Board&) { oldest_ = start; });
}

void UnrepairedWal::NoteEviction(Lsn stop, bool repaired) {
  board_.With([&](Board& board) {
    // A receiver that waits at a hole may have had no room for what came after it, repair and all.
    if (!board.ledger.log || board.spare || (repaired && (!Owed(board) || caught_up_))) return;
    stop = std::min(stop, board.ledger.log->furthest.lsn);
    if (stop <= kept_from_) return;
    std::optional<Interval>& backfill = board.ledger.backfill;
    backfill = backfill ? Interval(backfill->lower(), std::max(backfill->upper(), stop))
                        : Interval(kept_from_, stop);
    caught_up_ = false;
  });
}

void UnrepairedWal::NoteSlot(const WalLayout& layout, Lsn restart_lsn) {
  board_.With([&](const Board&) {
    layout_ = layout;
    kept_from_ = layout.SegmentStart(restart_lsn) + layout.segment_bytes;
    caught_up_ = false;
  });
}

void UnrepairedWal::NoteCaughtUp(bool caught_up) {
  board_.With([&](const Board&) { caught_up_ = caught_up; });
}

Lsn UnrepairedWal::Release(Lsn sent, Lsn wanted, Lsn server_end, Instant now) {
  return board_.With([&](Board& board) {
    std::optional<Interval>& backfill = board.ledger.backfill;
    const bool owed = Owed(board);
    const Lsn owed_from = owed ? backfill->lower() : kNone;
    Lsn keep = wanted;
    if (!board.spare && sent > std::min(oldest_, owed_from)) {
      keep = std::min(
          wanted, std::max(kept_from_, owed_from <= oldest_ && owed ? owed_from : 0) - layout_.segment_bytes);
      const uint64_t most = MostHeldBytes(board.slot_limit_bytes);
      const Lsn forced = most > 0 ? layout_.SegmentStart(server_end - std::min(server_end, most)) : 0;
      if (keep < std::min(wanted, forced)) {
        keep = std::min(wanted, forced);
        overflows_until_ = now + kOverflowLasts;
      }
    }
    if (keep + layout_.segment_bytes <= kept_from_) return keep;
    kept_from_ = keep + layout_.segment_bytes;
    if (owed) backfill = Interval(std::max(owed_from, kept_from_), backfill->upper());
    if (owed && !Owed(board)) backfill.reset();
    return keep;
  });
}

}  // namespace pgdiode
