#include "sender/owed_wal.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "sender/wal_stream.h"

namespace pgdiode {
namespace {

constexpr Duration kOverflowLasts = 10s;
// The manual asks for three to five times the WAL of the longest outage, and promises four days at most.
constexpr double kQuotaPerOutage = 3;
constexpr Duration kLongestOutage = 4 * 24h;
constexpr size_t kMostFloods = 32;
constexpr size_t kMostHastened = 8;  // Segments in a tick.
// A visit lasts for seconds, so a small window would leave the link idle.
constexpr uint64_t kBytesToFillTheLink = 256 << 20;

// At the usual rate a tap has paid for WAL before this much is owed. Beyond it, visits do.
uint64_t MostLeftToTaps(uint64_t quota) { return quota / 16 * 9; }
// The spool keeps this much with no slot. The rest is for the live log's waves and a backfill.
uint64_t MostPinned(uint64_t quota) { return Repairer::BlendReach(quota); }
// A receiver with the sender's quota keeps a little more than this beyond a hole. After that it evicts the
// hole's place in the live run too, and only a backfill can fill it.
uint64_t MostBeyondAHole(uint64_t quota) { return quota / 4 * 3; }

bool IsOfTheLog(const Ledger& ledger, RunId run) { return std::ranges::count(ledger.owed.runs, run) > 0; }

// Where the WAL begins that no flood has taken in.
Lsn AfterFloods(const Ledger::Owed& owed) {
  return owed.floods.empty() ? owed.from : std::max(owed.from, owed.floods.back().to);
}

Lsn StartOfFlood(const Ledger::Owed& owed, size_t flood) {
  return flood == 0 ? owed.from : std::max(owed.from, owed.floods[flood - 1].resume_from);
}

// A receiver that has waited for a round may have had no room for anything that came meanwhile.
void ExtendRound(Ledger& ledger, Lsn to) {
  if (ledger.backfill && ledger.owed.round_began != 0s)
    ledger.backfill = Interval(ledger.backfill->lower(), std::max(ledger.backfill->upper(), to));
}

// Nothing before `lsn` will be sent again.
void DropBefore(Ledger& ledger, Lsn lsn) {
  Ledger::Owed& owed = ledger.owed;
  if (owed.from != 0) owed.from = std::max(owed.from, lsn);
  std::erase_if(owed.floods, [&](const Ledger::Owed::Flood& flood) { return flood.to <= lsn; });
  if (!ledger.backfill) return;
  ledger.backfill = Interval(std::max(ledger.backfill->lower(), lsn), ledger.backfill->upper());
  if (lsn < ledger.backfill->upper()) return;
  ledger.backfill.reset();
  owed.round_began = {};
}

// The same, except for WAL from before the log began, which neither the spool nor a slot ever kept.
void GiveUpBefore(Ledger& ledger, Lsn lsn) {
  const std::optional<Interval> earlier = ledger.owed.round_began == 0s ? ledger.backfill : std::nullopt;
  DropBefore(ledger, lsn);
  if (earlier) ledger.backfill = earlier;
}

}  // namespace

Duration OwedWal::SizedOutage(uint64_t quota, double usual_bytes_per_second) {
  const double seconds =
      static_cast<double>(quota) / (kQuotaPerOutage * std::max(usual_bytes_per_second, 1.0));
  return std::max(FromSeconds(std::min(seconds, Seconds(kLongestOutage))), Repairer::kLeastRepairAge);
}

Duration OwedWal::Outage(const Ledger& ledger) const {
  return SizedOutage(yard_.quota, ledger.owed.rate.bytes_per_second());
}

Intervals OwedWal::Spooled(const Ledger& ledger) const {
  Intervals held;
  for (const RunId run : ledger.owed.runs) held += yard_.spool.Held(run);
  return held;
}

bool OwedWal::Overflows(Instant now) const {
  return yard_.board.With([&](const Board&) { return now < overflows_until_; });
}

void OwedWal::Tend(uint64_t room, Instant now) {
  const uint64_t sent_bytes = yard_.transmitter.progress(Lane::kLog).taken;
  yard_.board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    const uint64_t added = sent_bytes - std::exchange(sent_bytes_, sent_bytes);
    const Duration before = std::exchange(tended_at_, ledger.clock);
    if (board.plant && before != 0s) ledger.owed.rate.Add(added, ledger.clock - before);
    yard_.transmitter.SetOwedAge(Outage(ledger));
    if (!ledger.log || ledger.owed.from == 0) return;
    if (kept_from_ == kNone) return void(Weigh(board, added, room));
    FindLosses(board);
    Settle(board);
    const uint64_t unpaid = Weigh(board, added, room);
    if (unpaid > MostBeyondAHole(yard_.quota) && !refused_) OweFlood(board, 0);
    // A flood leaves later WAL less room, and its rounds hold up the taps. That must not begin the next
    // flood.
    if (unpaid > MostLeftToTaps(yard_.quota) || !ledger.owed.floods.empty()) HastenDebts(ledger, now);
    unrepaired_from_ = board.spare ? kNone : OldestUnrepaired(board);
  });
}

// A crash can come between an eviction and the ledger that tells of it, and a disk can lose frames.
void OwedWal::FindLosses(Board& board) {
  Ledger& ledger = board.ledger;
  if (!ledger.log || ledger.owed.from == 0) return;
  const Intervals lost = Intervals(Interval(AfterFloods(ledger.owed), ledger.log->sent)) - Spooled(ledger);
  for (const Interval& wal : lost) {
    if (wal.lower() < kept_from_) GiveUpBefore(ledger, std::min(wal.upper(), kept_from_));
    if (wal.upper() > kept_from_) OweFlood(board, wal.upper());
  }
}

// Enters what visits and blends have paid for. A spare counts on its partner for those, and for the rounds.
void OwedWal::Settle(Board& board) {
  Ledger& ledger = board.ledger;
  Ledger::Owed& owed = ledger.owed;
  const Duration outage = Outage(ledger);
  if (board.spare && board.partner_owes_flood) {
    if (owed.floods.empty() && !refused_) OweFlood(board, 0);
  } else if (board.spare) {
    while (!owed.floods.empty() && ledger.clock >= owed.floods.front().grown + outage)
      GiveUpBefore(ledger, owed.floods.front().to);
  }
  // A receiver that waits for a flood may have had no use for that repair, so the flood's rounds take it in.
  Lsn& paid_to = owed.floods.empty() ? owed.from : owed.floods.back().to;
  for (bool paid = true; std::exchange(paid, false);) {
    for (const RunId run : owed.runs) {
      const auto first = yard_.spool.Extents(run, paid_to, 1);
      if (first.empty() || first[0].start > paid_to || first[0].stop > ledger.log->sent ||
          first[0].id == yard_.spool.Newest(board.log_run) ||
          !yard_.transmitter.Repaired(first[0].id, outage))
        continue;
      paid_to = first[0].stop;
      paid = true;
    }
  }
  if (!owed.floods.empty()) ExtendRound(ledger, paid_to);
  std::erase_if(owed.runs, [&](RunId run) {
    return run != board.log_run && yard_.spool.Extents(run, owed.from, 1).empty();
  });
}

// `sent_bytes` have been sent since the last call. Returns how much that has been sent is owed beyond the
// floods, or zero if that is little.
uint64_t OwedWal::Weigh(const Board& board, uint64_t sent_bytes, uint64_t room) {
  const Ledger::Owed& owed = board.ledger.owed;
  owed_bytes_ += sent_bytes;
  // A large spool has many thousands of segments, so they are counted only when it may matter.
  const uint64_t at_most = owed_bytes_ + yard_.transmitter.progress(Lane::kLog).queued;
  if (room_until_ != 0 && at_most < MostLeftToTaps(room) && owed.floods.empty()) {
    pinned_from_ = 0;
    room_until_ = kNone;
    return 0;
  }
  std::vector<Spool::Extent> extents;
  for (const RunId run : owed.runs)
    std::ranges::copy(yard_.spool.Extents(run, owed.from), std::back_inserter(extents));
  std::ranges::stable_sort(extents, {}, &Spool::Extent::start);
  uint64_t beyond_floods = 0;
  owed_bytes_ = pinned_bytes_ = 0;
  room_until_ = kNone;
  for (const Spool::Extent& extent : extents) {
    owed_bytes_ += extent.bytes;
    if (owed_bytes_ > MostPinned(room)) room_until_ = std::min(room_until_, extent.start);
    if (extent.stop > AfterFloods(owed) && extent.start < board.ledger.log->sent)
      beyond_floods += extent.bytes;
  }
  pinned_from_ = 0;
  for (const Spool::Extent& extent : extents | std::views::reverse) {
    if (extent.start >= owed.pinned_until) continue;
    if (pinned_bytes_ > MostPinned(room)) {
      pinned_from_ = extent.stop;
      break;
    }
    pinned_bytes_ += extent.bytes;
  }
  return beyond_floods;
}

// The segment that is being written counts only while the link is behind.
Lsn OwedWal::OldestUnrepaired(const Board& board) const {
  const auto being_written =
      yard_.transmitter.progress(Lane::kLog).queued == 0 ? yard_.spool.Newest(board.log_run) : std::nullopt;
  const Ledger::Owed& owed = board.ledger.owed;
  Lsn oldest = kNone;
  for (const RunId run : owed.runs) {
    for (const Spool::Extent& extent : yard_.spool.Extents(run, std::max(kept_from_, AfterFloods(owed)))) {
      if (extent.id == being_written || yard_.transmitter.Repaired(extent.id, Repairer::kLeastRepairAge))
        continue;
      oldest = std::min(oldest, extent.start);
      break;
    }
  }
  return oldest;
}

void OwedWal::HastenDebts(const Ledger& ledger, Instant now) const {
  for (const RunId run : ledger.owed.runs) {
    for (const Spool::Extent& extent : yard_.spool.Extents(run, AfterFloods(ledger.owed), kMostHastened)) {
      if (extent.stop <= ledger.log->sent) yard_.transmitter.Hasten(extent.id, Outage(ledger), now);
    }
  }
}

std::optional<SegmentId> OwedWal::FirstToEvict(RunId run) const {
  return yard_.board.With([&](const Board& board) -> std::optional<SegmentId> {
    const Ledger::Owed& owed = board.ledger.owed;
    const std::optional<SegmentId> oldest = yard_.spool.Oldest(run);
    if (!oldest || refused_ || !IsOfTheLog(board.ledger, run) ||
        yard_.spool.Index(*oldest).stop() <= std::max(owed.from, pinned_from_))
      return oldest;
    for (const Spool::Extent& extent : yard_.spool.Extents(run, owed.pinned_until, 2)) {
      if (extent.start >= owed.pinned_until) return extent.id;
    }
    return std::nullopt;
  });
}

void OwedWal::NoteEviction(const SegmentId& id, const SegmentIndex& index) {
  yard_.board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    if (kept_from_ == kNone) return;  // The first connection finds out what the slots keep of it.
    if (!ledger.log || index.stop() <= ledger.owed.from || !IsOfTheLog(ledger, id.run)) return;
    if (index.stretches.front().start < kept_from_) GiveUpBefore(ledger, std::min(index.stop(), kept_from_));
    if (index.stop() > std::max(kept_from_, AfterFloods(ledger.owed))) OweFlood(board, index.stop());
  });
}

// All that has been sent joins the flood, since a receiver that waits at a hole may have had no room for it.
void OwedWal::OweFlood(Board& board, Lsn stop) {
  Ledger& ledger = board.ledger;
  std::vector<Flood>& floods = ledger.owed.floods;
  const Lsn before = AfterFloods(ledger.owed);
  const Lsn to = std::min(std::max(stop, ledger.log->sent), ledger.log->furthest.lsn);
  if (to <= before) return;
  const bool goes_on = !floods.empty() && floods.back().first_sent == 0s &&
                       (!board.spare || ledger.clock < floods.back().grown + Outage(ledger) / 2);
  if (!goes_on) flood_began_ = ledger.clock;
  if (floods.empty()) {
    spdlog::info("more WAL is owed than the spool can repair, so it will be sent again from {} on",
                 FormatLsn(before));
  } else if (goes_on || floods.size() == kMostFloods) {
    floods.pop_back();
  }
  const Lsn proof_from = ledger.log->proof_from != 0 ? ledger.log->proof_from : DigestStart(layout_, to);
  floods.push_back({to, std::min(proof_from + layout_.segment_bytes, to), ledger.clock});
  ExtendRound(ledger, to);
}

std::optional<Interval> OwedWal::NoteSlots(const WalLayout& layout, const Slot& slot,
                                           RepairSlot::State for_repair, std::optional<Interval> earlier) {
  return yard_.board.With([&](Board& board) -> std::optional<Interval> {
    Ledger& ledger = board.ledger;
    Ledger::Owed& owed = ledger.owed;
    layout_ = layout;
    refused_ = for_repair == RepairSlot::State::kRefused;
    const Lsn oldest_slot = std::min(slot.restart_lsn, slot.repair_lsn != 0 ? slot.repair_lsn : kNone);
    kept_from_ = layout.SegmentStart(oldest_slot) + layout.segment_bytes;
    owed.pinned_until = std::clamp(owed.pinned_until, kept_from_, kept_from_ + layout.segment_bytes);
    readable_from_ = room_until_ = 0;
    ++round_;
    if (!ledger.log) {
      owed = {.pinned_until = owed.pinned_until, .rate = owed.rate};
      ledger.backfill = earlier;
    }
    // With no record of a flood, the slot for repair tells of one.
    if (const auto wal = ledger.backfill;
        wal && slot.repair_lsn != 0 && owed.from == 0 && wal->upper() > std::max(wal->lower(), kept_from_)) {
      owed.from = owed.round_from = std::max(wal->lower(), kept_from_);
      owed.floods = {{wal->upper(), layout.SegmentStart(wal->upper()), ledger.clock}};
      owed.round_began = ledger.clock;
    }
    FindLosses(board);
    const Intervals unkept = (ledger.ToSendAgain() & Interval(0, kept_from_)) - Spooled(ledger);
    return unkept.empty() ? std::nullopt : std::optional(hull(unkept));
  });
}

void OwedWal::NoteOldestWal(Lsn segment) {
  yard_.board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    readable_from_ = std::max(readable_from_, segment);
    const Intervals gone = (ledger.ToSendAgain() & Interval(0, segment)) - Spooled(ledger);
    if (!gone.empty()) DropBefore(ledger, gone.rbegin()->upper());
  });
}

void OwedWal::NoteRun(RunId run) {
  yard_.board.With([&](Board& board) {
    Ledger::Owed& owed = board.ledger.owed;
    if (owed.from == 0) owed.from = board.log_start;
    owed.runs.push_back(run);
  });
}

void OwedWal::NoteBreak() {
  yard_.board.With([&](Board& board) {
    board.ledger.owed = {.rate = board.ledger.owed.rate};
    board.ledger.backfill.reset();
    unrepaired_from_ = room_until_ = kNone;
    ++round_;
  });
}

void OwedWal::NoteSent(Lsn sent, Lsn place) {
  if (steps_.empty() || steps_.back().place != place) steps_.push_back({sent, place});
}

Lsn OwedWal::Take(Board& board, const Step& step, Lsn forced, Instant now) {
  Ledger& ledger = board.ledger;
  Ledger::Owed& owed = ledger.owed;
  const Lsn segment = layout_.segment_bytes;
  Lsn flood_from = owed.floods.empty() ? kNone : owed.from;
  if (ledger.backfill && owed.round_began != 0s) flood_from = std::min(flood_from, ledger.backfill->lower());
  Lsn wanted = step.place;
  if (step.sent > std::min({unrepaired_from_, room_until_, flood_from})) {
    const Lsn paid = owed.floods.empty() ? 0 : layout_.SegmentStart(flood_from);
    wanted = std::min(wanted, std::max(kept_from_, paid) - segment);
  }
  const Lsn keep = std::max(wanted, std::min(step.place, forced));
  if (keep + segment <= kept_from_) return keep;
  kept_from_ = keep + segment;
  // Where the spool's frames end, those from the slot must have reached a commit, or no mirror could join
  // them.
  owed.pinned_until =
      keep == step.place ? std::clamp(step.sent, kept_from_, kept_from_ + segment) : kept_from_;
  if (keep == wanted) return keep;

  Lsn unsent_from = unrepaired_from_;
  if (!owed.floods.empty() && owed.floods.back().first_sent == 0s && !board.spare) {
    const Lsn reached = ledger.backfill ? ledger.backfill->lower() : 0;
    unsent_from = std::min(unsent_from, std::max(reached, StartOfFlood(owed, owed.floods.size() - 1)));
  }
  if (unsent_from < std::max(kept_from_, keep == step.place ? step.sent : 0))
    overflows_until_ = now + kOverflowLasts;
  if (flood_from != kNone) GiveUpBefore(ledger, kept_from_);
  return keep;
}

// A flood also grows by what is paid for, and the next must not reach back over all of that for its commit.
void OwedWal::MoveResumption(Flood& flood) const {
  const auto later = std::ranges::upper_bound(steps_, flood.to, {}, &Step::sent);
  if (later == steps_.begin()) return;
  const Lsn resume_from = std::min(std::prev(later)->place + layout_.segment_bytes, flood.to);
  flood.resume_from = std::max(flood.resume_from, resume_from);
}

std::optional<Lsn> OwedWal::Release(Lsn server_end, RepairSlot::State slot, Instant now) {
  return yard_.board.With([&](Board& board) -> std::optional<Lsn> {
    const bool can_keep = slot != RepairSlot::State::kRefused;
    refused_ = !can_keep || (refused_ && slot != RepairSlot::State::kMade);
    if (!board.ledger.owed.floods.empty()) MoveResumption(board.ledger.owed.floods.back());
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

void OwedWal::BeginRound(Ledger& ledger, Lsn from) {
  Ledger::Owed& owed = ledger.owed;
  // WAL that is read from the slot on reaches back to a commit.
  if (from == owed.from) from = std::min(from, kept_from_);
  ledger.backfill = Interval(from, owed.floods.back().to);
  owed.round_from = from;
  owed.round_began = ledger.clock;
  ++round_;
}

// For the oldest flood, as is the next.
bool OwedWal::IsLastRoundDue(const Ledger& ledger, Duration at) const {
  const std::vector<Flood>& floods = ledger.owed.floods;
  return !floods.empty() && floods.front().first_sent != 0s &&
         at >= floods.front().first_sent + Outage(ledger);
}

bool OwedWal::IsLastRound(const Ledger& ledger) const {
  return ledger.owed.round_from <= ledger.owed.from && IsLastRoundDue(ledger, ledger.owed.round_began);
}

std::optional<OwedWal::Round> OwedWal::NextRound(bool caught_up) {
  return yard_.board.With([&](Board& board) -> std::optional<Round> {
    Ledger& ledger = board.ledger;
    const Ledger::Owed& owed = ledger.owed;
    if (board.spare || !board.plant || !ledger.log) return std::nullopt;
    for (size_t i = 0; i < owed.floods.size() && !ledger.backfill; ++i) {
      const Flood& flood = owed.floods[i];
      const Duration doubled =
          flood.last_sent + std::max(flood.last_sent - flood.grown, Repairer::kLeastRepairAge);
      // A short cut must not take both the live waves and the first round.
      const Duration due = flood.first_sent == 0s ? flood_began_ + Repairer::kLeastRepairAge
                                                  : std::min(doubled, flood.first_sent + Outage(ledger));
      if (ledger.clock >= due) BeginRound(ledger, StartOfFlood(owed, i));
    }
    if (!ledger.backfill) return std::nullopt;
    if (!caught_up) ExtendRound(ledger, ledger.log->sent);

    Round round{round_,     *ledger.backfill, layout_, board.plant->life, board.plant->cut.lsn,
                kept_from_, readable_from_};
    for (const RunId run : owed.runs) {
      if (round.wal.lower() < kept_from_ && Holds(yard_.spool.Held(run), round.wal.lower()))
        round.spooled_in = run;
    }
    // Beyond the floods it must gain on the log, or it would never end. Nor may it hold up the last round.
    const bool of_flood = owed.round_began != 0s || !owed.floods.empty();
    round.urgent =
        of_flood && (owed.floods.empty() || owed.floods.back().first_sent == 0s ||
                     owed.floods.back().last_sent > owed.round_began || IsLastRoundDue(ledger, ledger.clock));
    // What awaits its visit cannot be evicted, so it leaves as much room to the live log. It also takes a
    // receiver's scratch space, which is half of the quota and may hold the remains of an earlier window.
    const uint64_t least = yard_.quota / 8;
    const uint64_t room = (yard_.quota - std::min(yard_.quota, least + pinned_bytes_)) / 2;
    round.window =
        !of_flood ? least : std::max(least, std::min({kBytesToFillTheLink, yard_.quota / 16 * 5, room}));
    return round;
  });
}

// A flood has further rounds, so one visit will do for it.
bool OwedWal::HasCrossed(const SegmentId& id) const {
  const bool flood = yard_.board.With([](const Board& board) { return board.ledger.owed.round_began != 0s; });
  return flood ? yard_.transmitter.Visited(id) : yard_.transmitter.Repaired(id, Repairer::kLeastRepairAge);
}

void OwedWal::Advance(Ledger& ledger, Lsn crossed, Lsn resume_from) {
  Ledger::Owed& owed = ledger.owed;
  if (owed.round_began == 0s) return;
  while (IsLastRound(ledger)) {
    const Flood flood = owed.floods.front();
    if (crossed < flood.to) {
      owed.from = std::max(owed.from, std::min(resume_from, flood.resume_from));
      break;
    }
    owed.floods.erase(owed.floods.begin());
    owed.from = std::max(owed.from, owed.floods.empty() ? flood.to : flood.resume_from);
    if (owed.floods.empty())
      spdlog::info("the WAL before {} has been sent for the last time", FormatLsn(owed.from));
  }
  for (size_t i = 0; i < owed.floods.size(); ++i) {
    Flood& flood = owed.floods[i];
    if (StartOfFlood(owed, i) < owed.round_from || flood.to > crossed || flood.last_sent > owed.round_began)
      continue;
    flood.last_sent = ledger.clock;
    if (flood.first_sent == 0s) flood.first_sent = ledger.clock;
  }
}

void OwedWal::NoteProgress(const Round& round, Lsn crossed, Lsn resume_from) {
  yard_.board.With([&](Board& board) {
    std::optional<Interval>& wal = board.ledger.backfill;
    if (round.id != round_ || !wal) return;
    wal = Interval(std::max(wal->lower(), std::min(resume_from, wal->upper() - 1)), wal->upper());
    Advance(board.ledger, crossed, resume_from);
  });
}

bool OwedWal::NoteEnd(const Round& round) {
  return yard_.board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    if (round.id != round_ || !ledger.backfill || ledger.backfill->upper() != round.wal.upper()) return false;
    Advance(ledger, round.wal.upper(), round.wal.upper());
    ledger.backfill.reset();
    ledger.owed.round_began = {};
    return true;
  });
}

void OwedWal::NoteLoss(const Round& round, Lsn lsn, bool on_plant) {
  yard_.board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    if (round.id != round_) return;
    if (on_plant) readable_from_ = std::max(readable_from_, lsn);
    DropBefore(ledger, lsn);
  });
}

void OwedWal::Expedite(const Interval& wal) {
  yard_.board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    const Ledger::Owed& owed = ledger.owed;
    const bool earlier_wal_first = ledger.backfill && owed.round_began == 0s;
    if (kept_from_ == kNone || earlier_wal_first || wal.upper() <= owed.from) return;
    for (size_t i = 0; i < owed.floods.size(); ++i) {
      if (wal.lower() >= owed.floods[i].to) continue;
      if (!ledger.backfill || ledger.backfill->lower() > std::max(wal.lower(), owed.from))
        BeginRound(ledger, StartOfFlood(owed, i));
      return;
    }
  });
}

}  // namespace pgdiode
