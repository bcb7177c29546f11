#include "sender/unrepaired_wal.h"

namespace pgdiode {
namespace {

constexpr Duration kOverflowLasts = 10s;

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

void UnrepairedWal::NoteSent(Lsn sent, Lsn place) {
  if (steps_.empty() || steps_.back().place != place) steps_.push_back({sent, place});
}

Lsn UnrepairedWal::Take(Board& board, const Step& step, Lsn forced, Instant now) {
  std::optional<Interval>& backfill = board.ledger.backfill;
  const bool owed = Owed(board);
  const Lsn owed_from = owed ? backfill->lower() : kNone;
  Lsn keep = step.place;
  if (!board.spare && step.sent > std::min(oldest_, owed_from)) {
    keep = std::min(
        keep, std::max(kept_from_, owed_from <= oldest_ && owed ? owed_from : 0) - layout_.segment_bytes);
    if (keep < std::min(step.place, forced)) {
      keep = std::min(step.place, forced);
      overflows_until_ = now + kOverflowLasts;
    }
  }
  if (keep + layout_.segment_bytes <= kept_from_) return keep;
  kept_from_ = keep + layout_.segment_bytes;
  if (owed) backfill = Interval(std::max(owed_from, kept_from_), backfill->upper());
  if (owed && !Owed(board)) backfill.reset();
  return keep;
}

std::optional<Lsn> UnrepairedWal::Release(Lsn server_end, bool can_keep, Instant now) {
  return board_.With([&](Board& board) -> std::optional<Lsn> {
    // A plant that always outruns repair has this much on its disk for good.
    const uint64_t most = board.slot_limit_bytes / 2;
    const Lsn over_limit = most > 0 ? layout_.SegmentStart(server_end - std::min(server_end, most)) : 0;
    for (; !steps_.empty(); steps_.pop_front()) {
      const Lsn keep = Take(board, steps_.front(), can_keep ? over_limit : kNone, now);
      if (keep < steps_.front().place) return keep;
    }
    return std::nullopt;
  });
}

}  // namespace pgdiode
