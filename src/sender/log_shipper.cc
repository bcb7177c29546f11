#include "sender/log_shipper.h"

#include <spdlog/spdlog.h>

#include "sender/handover.h"
#include "sender/spare_run.h"

namespace pgdiode {
namespace {

// A sender with an empty disk ships again from the slot, so frames lost just before the disk was get a second
// life.
constexpr Duration kSlotMargin = 5s;
// It is repeated ever less often, for a mirror that has passed over the frame with the change.
constexpr Duration kFirstInventoryInterval = 1s, kInventoryInterval = 60s;
// A frame takes in all the WAL that the primary has ready, so frames grow when the sender is busy. But it
// does not wait for a stream that has stalled for this long.
constexpr Duration kLongestPause = 5ms;
static_assert(pg::kRmXlogId < pg::kRmDbaseId && pg::kRmXactId < pg::kRmDbaseId);
constexpr Duration kShortestNap = 5ms;
// A new sender's live log goes back to a promotion by this many WAL segments, and this many bytes at most.
// There may be no mirror yet that needs that WAL, and the first would have to wait for all of it. More is
// backfilled.
constexpr uint64_t kRecentPromotionSegments = 8;
constexpr uint64_t kRecentPromotionBytes = 128 << 20;

// No checkpoint lies at a segment's first byte, and that is where a sender puts its slot.
bool IsPlaced(const WalLayout& layout, const Slot& slot) {
  return layout.SegmentStart(slot.restart_lsn) == slot.restart_lsn;
}

}  // namespace

LogShipper::LogShipper(const Shipyard& yard, OwedWal& owed) : yard_(yard), owed_(owed) { EndRun(); }

void LogShipper::EndRun() {
  writer_.reset();
  last_cut_.reset();
  proofs_.clear();
  sent_.clear();
  owed_.NoteEndOfRun();
  const RunId random = yard_.new_run();
  yard_.board.With([&](Board& board) {
    board.ledger.run = board.log_run = RunIdentity(random, board.spare);
    board.log_durable = 0;
    board.plant.reset();
  });
}

tl::unexpected<Error> LogShipper::Break(const std::string& reason, WallTime wall,
                                        std::optional<Lsn> forked_by) {
  EndRun();
  owed_.NoteBreak();
  cutter_.reset();
  checks_.clear();
  reach_ = Reach::kAnchor;
  proves_by_slot_ = false;
  readable_from_ = oldest_wal_ = overflow_from_ = 0;
  yard_.board.With([&](Board& board) {
    Ledger& ledger = board.ledger;
    if (forked_by && ledger.log) ledger.left = {ledger.log->furthest_run, *forked_by};
    ledger.log.reset();
    ledger.last_break = reason;
    ledger.last_break_time = wall;
    if (forked_by) ledger.last_fork_time = wall;
    board.OweAfterBreak(forked_by.has_value());
  });
  return Fail(Error{reason,
                    "a new base copy follows by itself; then run `pgdiode reseed` on each mirror that halts",
                    kRetry});
}

// After the disk has failed. A record that it has no room to hold must still be shipped.
void LogShipper::DropCutter() {
  if (cutter_->overflowing()) overflow_from_ = cutter_->received();
  cutter_.reset();
}

bool LogShipper::HasRoom() const {
  return yard_.transmitter.progress(Lane::kLog).queued < yard_.quota / 4 && yard_.frame_fits();
}

// Returns the first segment, from `from` to `until`, from which on the primary has its WAL. Each segment that
// it lacks puts an error in its log, so the search begins near `until`.
Result<Lsn> LogShipper::OldestWal(LogSource& source, Lsn from, Lsn until) const {
  from = std::max<Lsn>({from, readable_from_, oldest_wal_, layout_.segment_bytes});
  for (uint64_t step = layout_.segment_bytes; from < until; step *= 2) {
    const Lsn segment = layout_.SegmentStart(until - std::min(step, (until - from) / 2));
    if (TRY(source.HasWal(WalRequest::For(layout_, timelines_, segment).timeline, segment))) {
      until = segment;
    } else {
      from = segment + layout_.segment_bytes;
    }
  }
  return from;
}

// For a sender that has no log to go on with.
Result<LogShipper::Plan> LogShipper::FirstPlan(LogSource& source, const Slot& slot) const {
  // The first segment only feeds the digest. A base copy always begins in a later one.
  const auto reading = [&](Lsn from) { return Plan{from, {}, from + layout_.segment_bytes}; };
  const Lsn kept = std::max(layout_.SegmentStart(slot.restart_lsn),
                            readable_from_ <= source.flushed() ? readable_from_ : 0);
  const Ledger ledger = yard_.board.Get().ledger;
  const bool broken = !ledger.last_break.empty();
  // A slot that a sender has placed trails what mirrors have. A new one does not, so the mirrors may wait
  // anywhere in the WAL that the primary has. That holds after a gap too, since the ledger may be an old one.
  // After a fork they can use none of it.
  if (broken && ledger.last_fork_time == ledger.last_break_time) return reading(kept);
  if (IsPlaced(layout_, slot) && !ledger.backfill) {
    Plan plan = reading(kept);
    if (const Lsn unrepaired = layout_.SegmentStart(slot.repair_lsn); unrepaired != 0 && unrepaired < kept)
      plan.backfill = Interval(unrepaired + layout_.segment_bytes, plan.ship_from);
    return plan;
  }
  const Lsn oldest = std::min(kept, TRY(OldestWal(source, 0, kept)));
  const Lsn promoted_in = std::clamp(layout_.SegmentStart(timelines_.spans.back().begin), oldest, kept);
  // What broke the log would break it again.
  const bool goes_back =
      !broken && source.timeline() > 1 &&
      kept - promoted_in <= std::min(kRecentPromotionBytes, kRecentPromotionSegments * layout_.segment_bytes);
  Plan plan = reading(goes_back ? std::max(oldest, promoted_in - layout_.segment_bytes) : kept);
  // No mirror has any of a cluster's first segment.
  if (const Lsn first = std::max(oldest, 2 * Lsn{layout_.segment_bytes}); first < plan.ship_from)
    plan.backfill = Interval(first, plan.ship_from);
  return plan;
}

// For a log whose last commit a crowded slot has let go. A restore would have taken the slot back too, so a
// primary whose slot `run` has placed has the WAL of that run before it. The spool has that WAL's anchor.
std::optional<LogShipper::Plan> LogShipper::PlanFromSlot(const Ledger::Log& log, const Slot& slot,
                                                         RunId run) const {
  if (!IsPlaced(layout_, slot)) return std::nullopt;
  const Lsn ship_from = last_cut_ ? last_cut_->lsn : log.sent;
  // The slot is placed a segment before the one that has been reached.
  const Intervals held =
      yard_.spool.Held(run) & Interval(slot.restart_lsn, slot.restart_lsn + 2 * Lsn{layout_.segment_bytes});
  if (held.empty() || layout_.SegmentStart(held.begin()->lower()) >= ship_from) return std::nullopt;
  Spool::Cursor cursor;
  const auto frame = yard_.spool.Read(run, held.begin()->lower(), cursor).value_or(std::nullopt);
  if (!frame) return std::nullopt;
  return Plan{.from = layout_.SegmentStart(frame->header().start),
              .previous = frame->header().digest.previous,
              .ship_from = ship_from,
              .earlier = frame->Notes().value_or(FrameNotes{}).earlier};
}

Result<LogShipper::Plan> LogShipper::MakePlan(LogSource& source, const std::optional<Ledger::Log>& log,
                                              const Slot& slot) {
  checks_.clear();
  leftovers_.reset();
  if (!log) return FirstPlan(source, slot);
  const LogPoint& furthest = log->furthest;
  checks_.push_back(furthest);
  if (reach_ == Reach::kLastSegment) {
    // A standby that was promoted may never have had the segment before. Its hash is then taken on trust, so
    // only a commit in this one is proof.
    checks_.back().anchor = {};
    return Plan{layout_.SegmentStart(furthest.lsn - 1), furthest.digest.previous, furthest.lsn};
  }
  // What may not have left is left to repair.
  if (reach_ == Reach::kLastDigest) return Plan{DigestStart(layout_, furthest.lsn), {}, furthest.lsn};
  // With the spool's frames, only the digest need be read again, provided that it holds a commit.
  if (!last_cut_ && !std::exchange(reissue_failed_, false) && reach_ == Reach::kAnchor && !proves_by_slot_) {
    leftovers_ = Leftovers::Find(yard_, log->furthest_run, Interval(log->sent, furthest.lsn));
    // A commit in the last segment proves the one before it too, which is two thirds of the digest's WAL.
    // That is most of what a restart costs with hundreds of plants.
    if ((leftovers_ || log->sent == furthest.lsn) && yard_.board.Get().ledger.life == life_ &&
        furthest.anchor == Anchor{.here = true, .earlier = LogDigest::Hash{}}) {
      return Plan{.from = layout_.SegmentStart(furthest.lsn - 1),
                  .previous = furthest.digest.previous,
                  .ship_from = furthest.lsn,
                  .earlier = furthest.anchor.earlier};
    }
    if (leftovers_) return Plan{DigestStart(layout_, furthest.lsn), {}, furthest.lsn};
  }
  if (last_cut_ && last_cut_->lsn < furthest.lsn) checks_.push_front(*last_cut_);
  // No restore has come between, if the primary has run on.
  for (const RunId run : {slot.moved_by, yard_.board.Get().ledger.life == life_ ? log->furthest_run : 0}) {
    if (const auto plan = proves_by_slot_ ? PlanFromSlot(*log, slot, run) : std::nullopt) return *plan;
  }
  const Lsn ship_from = last_cut_ ? last_cut_->lsn : log->sent;
  Lsn from = std::min(layout_.SegmentStart(ship_from) - layout_.segment_bytes,
                      DigestStart(layout_, checks_.front().lsn));
  // The ledger's anchor may be gone, and a later commit still lie in what a new slot keeps.
  const Lsn kept = layout_.SegmentStart(slot.restart_lsn);
  if (reach_ == Reach::kSlot && (kept >= from || kept <= log->proof_from || log->proof_from == 0))
    reach_ = Reach::kDigest;
  if (reach_ != Reach::kDigest)
    from = std::min(from, reach_ == Reach::kAnchor && log->proof_from != 0 ? log->proof_from : kept);
  return Plan{from, {}, ship_from};
}

Result<> LogShipper::Attach(LogSource& source, WallTime wall, WorkPool* packers) {
  packers_ = packers;
  Board board = yard_.board.Get();
  if (yard_.transmitter.Broken(board.log_run)) EndRun();
  const std::optional<Ledger::Log>& log = board.ledger.log;
  layout_ = source.layout();
  if (std::exchange(life_, source.life()) != source.life()) {
    reach_ = Reach::kAnchor;
    proves_by_slot_ = false;
    readable_from_ = oldest_wal_ = 0;
  }
  // A primary that was deposed may boot again. While it can commit nothing, it is not the plant.
  const auto fork = [&](const std::string& reason, Lsn forked_by) -> Result<> {
    TRY(source.ProveInService());
    return Break(reason, wall, forked_by);
  };
  if (log && log->system_id != layout_.system_id) {
    return fork(
        fmt::format("the primary is a different database cluster: its system identifier is {}, not {}",
                    layout_.system_id, log->system_id),
        0);
  }

  const std::string history = TRY(source.History(source.timeline()));
  timelines_.spans = TRY(ParseTimelineHistory(source.timeline(), history));
  if (log) {
    const LogPoint& furthest = log->furthest;
    const Lsn left = LeftTimeline(timelines_.spans, furthest.timeline, furthest.lsn);
    if (source.flushed() < furthest.lsn) {
      return fork(
          fmt::format("the log has forked: the primary's WAL ends at {}, but WAL up to {} was shipped",
                      FormatLsn(source.flushed()), FormatLsn(furthest.lsn)),
          std::min(source.flushed(), left) + 1);
    }
    if (left < furthest.lsn) {
      return fork(fmt::format("the log has forked: the primary left timeline {} before {}, which was shipped",
                              furthest.timeline, FormatLsn(furthest.lsn)),
                  left + 1);
    }
  }

  // pg_resetwal can change their size. If the positions fit the new one too, the WAL turns out to be gone.
  const auto misfits = [&](Lsn lsn) { return lsn % layout_.segment_bytes != 0; };
  if (log && (misfits(log->proof_from) || log->sent <= layout_.segment_bytes))
    return Break("the log has a gap: the size of the primary's WAL segments has changed", wall);

  const Slot slot = TRY(source.EnsureSlot());
  slot_moved_by_ = slot.moved_by;
  // The restore made this slot before it promoted the primary, and no sender has moved it since.
  const bool rebuilt = !IsPlaced(layout_, slot) && slot.restart_lsn < timelines_.spans.back().begin;
  if (const auto handover = Handover::In(history);
      handover && rebuilt && !log && board.ledger.last_break.empty()) {
    spdlog::info("the primary was rebuilt from the mirrors' WAL, so they need no base copy");
    yard_.board.With([&](Board& b) { handover->ApplyTo(b.ledger); });
    board.ledger.log = handover->log;
  }
  const Plan& plan = plan_ = TRY(MakePlan(source, log, slot));
  if (const auto unkept = owed_.NoteSlots(layout_, slot, source.repair_slot(), plan.backfill)) {
    const Lsn until = std::min(unkept->upper(), layout_.SegmentStart(slot.restart_lsn));
    oldest_wal_ =
        TRY(OldestWal(source, layout_.SegmentStart(unkept->lower()) - layout_.segment_bytes, until));
    owed_.NoteOldestWal(oldest_wal_);
  }
  const Lsn read_from = std::min(plan.from, layout_.SegmentStart(slot.restart_lsn));
  timelines_.histories.clear();
  for (const TimelineSpan& span : timelines_.spans) {
    if (span.end > std::max(span.begin, read_from))
      timelines_.histories[span.timeline] = TRY(source.History(span.timeline));
  }
  if (writer_ && (!last_cut_ || last_cut_->lsn != plan.ship_from)) EndRun();
  if (!writer_) {
    writer_.emplace(yard_.board.With([&](Board& b) { return b.log_start = plan.ship_from, b.log_run; }),
                    yard_.transmitter.limits(), yard_.signer);
    overlap_end_ = source.flushed();
  }
  cutter_.emplace(layout_, plan.from, plan.previous, plan.ship_from);
  if (yard_.overflow) cutter_->HoldOnDisk(*yard_.overflow, overflow_from_);
  checker_.emplace(layout_, plan.from, plan.previous);
  cutter_->Learn(plan.earlier);
  checker_->Learn(plan.earlier);
  if (log && reach_ == Reach::kLastSegment) cutter_->Learn(log->furthest.anchor.earlier);
  timeline_ = SpanHolding(timelines_.spans, plan.from).timeline;

  yard_.board.With([&](Board& b) {
    b.timeline = source.timeline();
    b.history = history;
    b.reconnections.emplace(b.copy.bytes, plan.ship_from);
    // With an empty disk, only a slot that a sender has placed shows that all before it was sent.
    if (!log && (b.ledger.skipped_to != 0 || !b.ledger.last_break.empty() || !IsPlaced(layout_, slot)))
      b.ledger.skipped_to = plan.ship_from;
  });
  spdlog::info("shipping WAL from {} in run {}", FormatLsn(plan.ship_from), FormatRun(writer_->run()));
  return Stream(source);
}

Result<> LogShipper::Stream(LogSource& source) {
  const WalRequest request = WalRequest::For(layout_, timelines_, cutter_->received());
  stream_end_ = request.end;
  return source.StartStreaming(request.timeline, request.start);
}

// Runs before the cutter sees the same bytes, so nothing is added to a run until its end has been confirmed.
Result<> LogShipper::Check(ByteView wal, WallTime wall) {
  while (!checks_.empty() && !wal.empty()) {
    const LogPoint check = checks_.front();
    const size_t size = std::min<uint64_t>(wal.size(), check.lsn - checker_->position());
    checker_->Add(wal.first(size));
    wal = wal.subspan(size);
    if (checker_->position() < check.lsn) break;
    const Kinship kinship = Compare(checker_->point(timeline_), check);
    if (kinship == Kinship::kDiffers) {
      return Break(fmt::format("the log has forked: the primary's WAL before {} is not what was shipped",
                               FormatLsn(check.lsn)),
                   wall, check.lsn);
    }
    if (kinship == Kinship::kUnproven && leftovers_) {
      reissue_failed_ = true;
      return Fail(Error{"more WAL must be read again to prove the log", {}, kRetry});
    }
    if (kinship == Kinship::kUnproven && life_ != 0 && !std::exchange(proves_by_slot_, true))
      return Fail(Error{"the WAL must be read again from the slot to prove the log", {}, kRetry});
    if (kinship == Kinship::kUnproven) {
      return Break(fmt::format("the log has a gap: no commit is left before {} to prove it the same WAL",
                               FormatLsn(check.lsn)),
                   wall);
    }
    checks_.pop_front();
  }
  return {};
}

Result<StreamEvent> LogShipper::Read(LogSource& source, Instant deadline) {
  if (waiting_ && !HasRoom()) return source.Pause(deadline);
  if (waiting_.exchange(false)) TRY(Stream(source));
  return source.Read(deadline);
}

Result<> LogShipper::Take(LogSource& source, const StreamEvent& event, Instant now, WallTime wall) {
  if (IsSpareRun(writer_->run())) TakeOver();
  if (yard_.transmitter.Broken(writer_->run())) {
    return Fail("the spool lost WAL that was not yet safe, so it is read from the primary again",
                "check the disk");
  }
  if (event.kind == StreamEvent::Kind::kData) TRY(TakeWal(source, event, now, wall));
  if (leftovers_ && checks_.empty()) TRY(Reissue(source, event.server_end, now, wall));
  const bool idle = event.kind == StreamEvent::Kind::kIdle;
  const bool due = napped_ ? idle && now >= gather_until_ : now >= CutDue();
  lag_.Note(event.server_end, cutter_->cut_to(), now);
  TRY(CutFrames(due, idle ? 1 : 0, now, wall));
  napped_ = napped_ && !due;
  lag_.Note(event.server_end, cutter_->cut_to(), now);
  if (streaming()) Publish(source, event.server_end);
  if (checks_.empty()) {
    reach_ = Reach::kAnchor;
    proves_by_slot_ = false;
    TRY(MoveSlot(source, event.server_end, now));
  }
  return {};
}

Result<> LogShipper::TakeWal(LogSource& source, const StreamEvent& event, Instant now, WallTime wall) {
  for (Lsn from = cutter_->received(); from < std::min(event.start + event.bytes.size(), stream_end_);
       from = cutter_->received()) {
    const TimelineSpan span = SpanHolding(timelines_.spans, from);
    if (span.timeline != timeline_) {
      if (leftovers_ && checks_.empty()) TRY(Reissue(source, event.server_end, now, wall));
      TRY(CutFrames(true, SIZE_MAX, now, wall));
      if (waiting_) return {};  // The rest is read again.
      if (cutter_->Unshipped())
        return Break(fmt::format("timeline {} ends inside a record", timeline_), wall);
      timeline_ = span.timeline;
    }
    const ByteView rest = event.bytes.subspan(from - event.start);
    const ByteView wal = rest.first(std::min<uint64_t>(rest.size(), std::min(span.end, stream_end_) - from));
    TRY(Check(wal, wall));
    const int major = yard_.board.With([](const Board& board) { return board.major_version; });
    Result<> added = cutter_->Add(timeline_, wal, [&](const WalRecord& record) {
      // Nearly all records are changes to tables and indexes.
      if (record.rmid > pg::kRmDbaseId) return;
      yard_.NoteRecord(record, RedoPoint(layout_, record, from, wal));
      if (auto commit = ScopeOfCommit(layout_, major, record, from, wal))
        yard_.board.With([&](Board& board) { board.NoteCatalogCommit(std::move(*commit)); });
    });
    if (!added && added.error().code == Overflow::kFailed) return DropCutter(), added;
    if (!added) return Fail(Error{added.error().message, added.error().hint, kWalDamaged});
  }
  gather_until_ = cutter_->received() < event.server_end ? now + kLongestPause : now;
  return cutter_->received() == stream_end_ ? Stream(source) : Result<>();
}

// A spare that comes to work goes on over the same connection, in a new run.
void LogShipper::TakeOver() {
  if (yard_.board.With([](const Board& board) { return board.spare; }) || !streaming() || !last_cut_) return;
  const Board board = yard_.board.Get();
  if (board.ledger.log->furthest.lsn != last_cut_->lsn) return;
  leftovers_ = Leftovers::Find(yard_, board.log_run, Interval(board.ledger.log->sent, last_cut_->lsn));
  if (!leftovers_) return;
  yard_.transmitter.Break(Lane::kLog, board.log_run);
  EndRun();
  writer_.emplace(yard_.board.Get().log_run, yard_.transmitter.limits(), yard_.signer);
}

Result<> LogShipper::Reissue(const LogSource& source, Lsn server_end, Instant now, WallTime wall) {
  const Leftovers leftovers = *std::exchange(leftovers_, std::nullopt);
  spdlog::info("run {} begins with the frames from {}", FormatRun(writer_->run()),
               FormatLsn(leftovers.start));
  yard_.board.With([&](Board& board) { board.log_start = leftovers.start; });
  Publish(source, server_end);
  if (auto reissued = leftovers.Reissue(yard_, *writer_, now, wall); !reissued) {
    reissue_failed_ = true;
    yard_.transmitter.Break(Lane::kLog, writer_->run());
    reissued.error().code = kRetry;
    return reissued;
  }
  overlap_end_ = std::max(server_end, cutter_->received());
  NoteCut(now, wall);
  last_cut_->timeline = yard_.board.Get().ledger.log->furthest.timeline;  // The stream may have left it.
  return {};
}

Instant LogShipper::deadline() const {
  if (waiting_) return Instant::max();
  return cutter_ && cutter_->Full(*writer_) ? cut_at_ : CutDue();
}

Instant LogShipper::CutDue() const {
  if (napped_) return gather_until_;
  return cutter_ && cutter_->Ready() ? std::max(cuts_.next(), gather_until_) : Instant::max();
}

std::optional<Instant> LogShipper::BeginNap(Instant now) {
  if (napped_ || cut_full_ || waiting_ || !checks_.empty() || !cutter_->Ready() || cutter_->Full(*writer_) ||
      gather_until_ > now || cuts_.next() < now + kShortestNap)
    return std::nullopt;
  napped_ = true;
  return cuts_.next();
}

Result<> LogShipper::CutFrames(bool everything, size_t waits, Instant now, WallTime wall) {
  while (!waiting_ && (cutter_->Full(*writer_) || (everything && cutter_->Ready()))) {
    cutter_->turns().NoteOldest(lag_.WrittenAt(cutter_->cut_to()), yard_.transmitter.historians(), now);
    if (packers_) cutter_->PackAhead(*writer_, *packers_);
    if (cutter_->Packing() && waits-- == 0) break;
    if (yard_.transmitter.progress(Lane::kLog).queued > yard_.quota / 2 || !yard_.frame_fits()) {
      waiting_ = true;
      break;
    }
    cut_full_ = cutter_->Full(*writer_);
    FrameNotes notes;
    if (!last_cut_ || last_cut_->timeline != timeline_) notes.history = timelines_.histories.at(timeline_);
    // A mirror skips the frames whose WAL it has from an earlier run, and their notes with them.
    const bool first_news =
        !last_cut_ || (last_cut_->lsn <= overlap_end_ && cutter_->received() > overlap_end_);
    yard_.board.With([&](const Board& board) {
      const bool news = first_news || board.inventory != noted_inventory_;
      if (!news && now - noted_at_ < note_interval_) return;
      note_interval_ = news ? kFirstInventoryInterval : std::min(2 * note_interval_, kInventoryInterval);
      notes.inventory = noted_inventory_ = board.inventory;
      noted_crc_ = Crc32c(AsBytes(noted_inventory_));
      noted_at_ = now;
    });
    yard_.board.With([&](Board& board) {
      if (!notes.inventory.empty() || board.rights_pieces.empty() || !last_cut_ ||
          last_cut_->lsn < overlap_end_)
        return;
      notes.rights = std::move(board.rights_pieces.front());
      board.rights_pieces.pop_front();
    });
    const Result<Frame> frame = cutter_->Cut(*writer_, notes, wall);
    if (!frame && frame.error().code == Overflow::kFailed) DropCutter();
    if (!frame) return Fail(frame.error());
    if (auto shipped = yard_.Ship(*frame, now); !shipped) {
      yard_.transmitter.Break(Lane::kLog, writer_->run());
      DropCutter();
      return shipped;
    }
    NoteCut(now, wall);
  }
  return {};
}

void LogShipper::NoteCut(Instant now, WallTime wall) {
  const LogHasher& hasher = cutter_->hasher();
  cut_at_ = now;
  cuts_.Spend(now, std::max(least_interval_, yard_.transmitter.frame_interval()));
  if (!last_cut_) owed_.NoteRun(writer_->run());
  last_cut_ = hasher.point(timeline_);
  if (!hasher.anchor_segment()) anchorless_until_ = last_cut_->lsn;
  const Lsn proof_from = ProofStart(layout_, hasher);
  if (proofs_.empty() || proofs_.back().second != proof_from)
    proofs_.emplace_back(last_cut_->lsn, proof_from);
  yard_.board.With([&](Board& board) {
    // Receivers keep no room for a run that is older than the last fork, and the clock may have gone back.
    board.ledger.last_fork_time = std::min(board.ledger.last_fork_time, wall);
    auto& log = board.ledger.log;
    if (!log) log = {layout_.system_id, board.log_start};
    if (last_cut_->lsn <= log->furthest.lsn) return;
    log->furthest = *last_cut_;
    log->furthest_run = writer_->run();
  });
}

void LogShipper::Publish(const LogSource& source, Lsn server_end) {
  const Instant heard = source.heard();
  yard_.board.With([&](Board& board) {
    if (!board.plant) news_.Notify();
    Beacon::Plant& plant = board.plant.emplace(Beacon::Plant{});
    plant.system_id = layout_.system_id;
    plant.flushed = std::max(server_end, cutter_->received());
    plant.committed = cutter_->received() >= server_end ? cutter_->record_end() : server_end;
    plant.cut = board.ledger.log ? board.ledger.log->furthest : LogPoint{0, board.log_start};
    // Until it is compared, the rest may be another history. Until it is cut again, it is another run's.
    if (!checks_.empty() || (last_cut_ && last_cut_->lsn < plant.cut.lsn)) plant.cut = *last_cut_;
    plant.life = source.life();
    plant.inventory = last_cut_ ? noted_crc_ : 0;
    board.plant_heard = heard;
    board.plant_origin = source.clock_origin();
  });
}

Result<> LogShipper::MoveSlot(LogSource& source, Lsn server_end, Instant now) {
  const uint64_t limit = yard_.board.With([&](Board& board) {
    if (board.log_durable == 0) return board.slot_limit_bytes;
    Lsn& proof_from = board.ledger.log->proof_from;
    for (; !proofs_.empty() && proofs_.front().first <= board.log_durable; proofs_.pop_front())
      proof_from = proofs_.front().second;
    if (sent_.empty() || sent_.back().lsn != board.log_durable)
      sent_.push_back({now, board.log_durable, proof_from});
    return board.slot_limit_bytes;
  });
  Lsn keep = 0;
  for (; !sent_.empty() && now - sent_.front().at >= kSlotMargin; sent_.pop_front()) {
    const Sent& sent = sent_.front();
    // One huge transaction must not cost the slot. PlanFromSlot() then stands in for the anchor.
    const bool crowded = limit > 0 && server_end > sent.proof_from + limit / 4 * 3;
    const RunId mover =
        crowded || (slot_moved_by_ != 0 && sent.lsn <= anchorless_until_) ? writer_->run() : 0;
    if (mover != slot_moved_by_) TRY(source.NoteMover(mover));
    slot_moved_by_ = mover;
    keep = std::max(keep, crowded ? DigestStart(layout_, sent.lsn) : sent.proof_from);
    owed_.NoteSent(sent.lsn, keep);
  }
  if (!owed_.AwaitsRelease()) return {};
  source.KeepForRepair(owed_.Release(server_end, source.repair_slot(), now));
  source.Keep(keep);
  return {};
}

Error LogShipper::Detach(Error error, Instant now, WallTime wall) {
  // The last records before a shutdown must not wait for the primary to come back.
  if (cutter_ && !yard_.transmitter.Broken(writer_->run()))
    std::ignore = CutFrames(true, SIZE_MAX, now, wall);
  // WAL that is only read for its digest can be done without.
  const bool leading_up = cutter_ && cutter_->received() < plan_.ship_from;
  cutter_.reset();
  lag_.Clear();
  waiting_ = napped_ = false;
  const auto log = yard_.board.With([](Board& board) { return board.plant.reset(), board.ledger.log; });
  if (error.code != kWalRemoved && !(error.code == kWalDamaged && leading_up)) return error;
  if (!log) {
    if (leading_up) readable_from_ = std::max(readable_from_, plan_.ship_from);
    return error;
  }

  // A slot that is lost in mid-stream may have left all that we need, so only a failed comparison counts.
  if (checks_.empty()) return error;
  if (reach_ != Reach::kLastSegment) {
    reach_ = static_cast<Reach>(static_cast<int>(reach_) + 1);
    if (reach_ == Reach::kLastDigest && plan_.from >= DigestStart(layout_, log->furthest.lsn))
      reach_ = Reach::kLastSegment;
    return {error.message, {}, kRetry};
  }
  if (error.code == kWalDamaged) {
    reach_ = Reach::kAnchor;  // A sound copy may be put in its place.
    return error;
  }
  return Break(fmt::format("the log has a gap: the primary no longer has the WAL around {}",
                           FormatLsn(log->furthest.lsn)),
               wall)
      .value();
}

}  // namespace pgdiode
