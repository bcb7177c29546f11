#include "sender/backfill.h"

#include <spdlog/spdlog.h>

#include "link/spool/backfill_run.h"
#include "link/wire/unknown_hash.h"
#include "sender/reissue.h"

namespace pgdiode {
namespace {

constexpr Duration kLookInterval = 50ms;
// A shutdown of the plant waits for a stream, and then refuses the next. Each new one also checks that the
// plant has a WAL sender left.
constexpr Duration kLongestStream = 2s;
constexpr Duration kLongestIdle = 3s;  // Of the connection.
// A slot that overflows has left the run behind, and may do so with each new beginning.
constexpr Duration kRestAfterOverflow = 5s;

// Error::code of a fault in the WAL itself, which another try would meet again.
constexpr const char* kUnusable = "unusable WAL";

tl::unexpected<Error> Unusable(const Error& error) {
  return Fail(error.code == Overflow::kFailed ? error : Error{error.message, {}, kUnusable});
}

bool IsLoss(const Error& error) {
  return error.code == kWalRemoved || error.code == kWalDamaged || error.code == kUnusable;
}

}  // namespace

Result<Instant> Backfill::Step(const Connect& connect, Instant now, WallTime wall) {
  const std::optional<Round> round = owed_.NextRound(run_ && run_->reached_end);
  if (run_ && (!round || round->id != run_->round)) EndRun();
  if (run_ &&
      run_->position() + round->layout.segment_bytes < round->layout.SegmentStart(round->wal.lower())) {
    EndRun();
    begin_at_ = now + kRestAfterOverflow;
  }
  if (!round || now < begin_at_) {
    source_.reset();
    failing_ = false;
    return Instant::max();
  }
  if (!run_) BeginRun(*round);

  const Result<bool> busy =
      run_->cutter ? ReadPlant(connect, *round, now, wall) : SignSpooled(*round, now, wall);
  if (!busy && !IsLoss(busy.error())) {
    source_.reset();
    streaming_ = false;
    failing_ = true;
    // If only the connection has failed, the run goes on over the next.
    if (!run_->cutter || !run_->sound) EndRun();
    return Fail(busy.error());
  }
  if (!busy) {
    const WalLayout& layout = round->layout;
    const Lsn next_segment = layout.SegmentStart(run_->position()) + layout.segment_bytes;
    run_->lost_until = run_->cutter ? next_segment : std::min(next_segment, round->kept_from);
    streaming_ = false;
    spdlog::warn("some earlier WAL before {} cannot be shipped, so a mirror that waits for it will halt: {}",
                 FormatLsn(*run_->lost_until), busy.error().message);
  }
  Settle(*round, now);
  return busy.value_or(true) || !run_ ? now : now + kLookInterval;
}

void Backfill::BeginRun(const Round& round) {
  Run& run = run_.emplace(
      Run{round.id, RunWriter(BackfillRun(yard_.new_run()), yard_.transmitter.limits(), yard_.signer)});
  run.spooled_in = round.spooled_in;
  run.next = round.wal.lower();
  if (run.spooled_in == 0) {
    // The segment before only feeds the digest, if the primary has it.
    run.next = std::max(round.layout.SegmentStart(run.next), round.readable_from);
    const Lsn read_from = std::max(round.readable_from, run.next - round.layout.segment_bytes);
    run.cutter.emplace(round.layout, read_from, kUnknownHash, run.next);
    run.cutter->HoldOnDisk(overflow_, 0);
  }
  yard_.board.With([&](Board& board) { board.backfill_run = run.writer.run(); });
  spdlog::info("shipping earlier WAL from {} to {} in run {}, beside the live log", FormatLsn(run.next),
               FormatLsn(round.wal.upper()), FormatRun(run.writer.run()));
}

void Backfill::EndRun() {
  run_.reset();
  streaming_ = false;
  if (source_ && !source_->Stop()) source_.reset();
  yard_.board.With([](Board& board) { board.backfill_run = 0; });
}

// The live log's digest begins a segment before its first frame, so a commit there is proof too.
bool Backfill::ReachesEnd(const Round& round) const {
  if (!run_->cutter) return run_->next >= round.wal.upper();
  const LogHasher& hasher = run_->cutter->hasher();
  return hasher.position() >= round.wal.upper() &&
         (hasher.point(run_->timeline).anchor.here ||
          hasher.anchor_segment() >=
              round.layout.SegmentStart(round.wal.upper()) - round.layout.segment_bytes);
}

bool Backfill::AllCut(const Round& round) const {
  if (run_->lost_until) return !run_->cutter || !run_->sound || !run_->cutter->Ready() || ReachesEnd(round);
  return run_->spool_ends || ReachesEnd(round);
}

bool Backfill::HasRoom(const Round& round) const {
  const FrameLimits& limits = yard_.transmitter.limits();
  const uint64_t most = round.window / (uint64_t{limits.segment_symbols} * limits.symbol_size);
  // The newest segment is still being written, so there must be room for one more.
  return !AllCut(round) && run_->uncrossed.size() <= std::max<uint64_t>(most, 1) && yard_.frame_fits();
}

// Enters in the ledger what has crossed, and ends the run once that is all.
void Backfill::Settle(const Round& round, Instant now) {
  std::deque<Uncrossed>& uncrossed = run_->uncrossed;
  run_->reached_end = ReachesEnd(round);
  const size_t unfinished = AllCut(round) ? 0 : 1;
  if (round.urgent && now >= hasten_at_) {
    for (size_t i = 0; i + unfinished < uncrossed.size(); ++i)
      yard_.transmitter.HastenFirstVisit(uncrossed[i].id);
    hasten_at_ = now + kLookInterval;
  }
  for (; uncrossed.size() > unfinished && owed_.HasCrossed(uncrossed.front().id); uncrossed.pop_front())
    owed_.NoteProgress(round, std::min(uncrossed.front().stop, round.wal.upper() - 1),
                       uncrossed.front().resume_from);
  if (unfinished > 0 || !uncrossed.empty()) return;

  if (run_->reached_end) {
    if (!owed_.NoteEnd(round)) return;
    spdlog::info("the earlier WAL has been shipped");
  } else if (run_->lost_until) {
    owed_.NoteLoss(round, *run_->lost_until, run_->cutter.has_value());
  } else {
    owed_.NoteProgress(round, run_->next, std::min(run_->next, round.kept_from));
  }
  EndRun();
}

Result<> Backfill::Ship(const Frame& frame, Lsn resume_from, Instant now) {
  TRY(yard_.Ship(frame, now));
  failing_ = false;
  const SegmentId id = frame.header().place.segment;
  if (run_->uncrossed.empty() || run_->uncrossed.back().id != id) run_->uncrossed.emplace_back();
  run_->uncrossed.back() = {id, frame.header().end, resume_from};
  return {};
}

// It goes on a little into what the slot keeps, so that the next run overlaps this one.
Result<bool> Backfill::SignSpooled(const Round& round, Instant now, WallTime wall) {
  TRY(Rest(now));
  if (!HasRoom(round)) return false;
  Run& run = *run_;
  const auto frame = TRY(yard_.spool.Read(run.spooled_in, run.next, run.cursor));
  run.cursor.CloseFile();
  run.spool_ends = !frame || run.next >= round.kept_from + round.layout.segment_bytes;
  if (run.spool_ends) return true;
  const Result<Frame> again = SignAgain(yard_, *frame, run.writer, wall);
  if (!again && run.next >= round.kept_from) return run.spool_ends = true;
  if (!again) return Unusable(again.error());
  run.next = frame->header().end;
  TRY(Ship(*again, std::min(run.next, round.kept_from - 1), now));
  return true;
}

Result<bool> Backfill::ReadPlant(const Connect& connect, const Round& round, Instant now, WallTime wall) {
  const LogCutter& cutter = *run_->cutter;
  const bool no_more = run_->lost_until || cutter.received() >= round.shipped;
  const bool timeline_ends =
      run_->timeline != 0 && SpanHolding(run_->timelines.spans, cutter.received()).timeline != run_->timeline;
  const bool everything = no_more || timeline_ends || cutter.received() >= round.wal.upper();
  TRY(CutFrames(everything, round, now, wall));
  if (no_more || !HasRoom(round)) {
    TRY(Rest(now));
    return false;
  }
  if (!streaming_ || now >= stream_until_ || cutter.received() == stream_end_) TRY(Stream(connect, round));
  read_at_ = now;
  const StreamEvent event = TRY(source_->Read());
  TRY(Take(event, round, now, wall));
  return !event.bytes.empty();
}

Result<> Backfill::Stream(const Connect& connect, const Round& round) {
  Run& run = *run_;
  if (!source_ || source_->life() != round.life) source_ = TRY(connect());
  if (source_->life() != round.life) return Fail("the primary has restarted");
  if (run.timeline == 0) {
    const Timeline newest = source_->timeline();
    const std::vector<TimelineSpan> spans = TRY(ParseTimelineHistory(newest, TRY(source_->History(newest))));
    for (const TimelineSpan& span : spans) {
      if (span.end > std::max(span.begin, run.position()))
        run.timelines.histories[span.timeline] = TRY(source_->History(span.timeline));
    }
    run.timelines.spans = spans;
    run.timeline = SpanHolding(spans, run.position()).timeline;
  }
  const WalRequest request = WalRequest::For(round.layout, run.timelines, run.position());
  TRY(source_->Start(request.timeline, request.start));
  streaming_ = true;
  stream_end_ = request.end;
  stream_until_ = Instant::max();  // It may begin with WAL that has been read before.
  return {};
}

// While no WAL is wanted.
Result<> Backfill::Rest(Instant now) {
  if (!source_ || (streaming_ && now < stream_until_ && stream_until_ != Instant::max())) return {};
  streaming_ = false;
  if (now - read_at_ < kLongestIdle) return source_->Stop();
  source_.reset();
  return {};
}

Result<> Backfill::Take(const StreamEvent& event, const Round& round, Instant now, WallTime wall) {
  Run& run = *run_;
  LogCutter& cutter = *run.cutter;
  const Lsn end = std::min({event.start + event.bytes.size(), stream_end_, round.shipped});
  for (Lsn from = cutter.received(); !event.bytes.empty() && from < end; from = cutter.received()) {
    stream_until_ = std::min(stream_until_, now + kLongestStream);
    const TimelineSpan span = SpanHolding(run.timelines.spans, from);
    if (span.timeline != run.timeline) {
      TRY(CutFrames(true, round, now, wall));
      if (cutter.Ready() || AllCut(round)) break;
      if (cutter.Unshipped())
        return Unusable({fmt::format("timeline {} ends inside a record", run.timeline)});
      run.timeline = span.timeline;
    }
    const ByteView wal = event.bytes.subspan(from - event.start, std::min(span.end, end) - from);
    if (auto added = cutter.Add(run.timeline, wal); !added) {
      run.sound = added.error().code != Overflow::kFailed;
      return Unusable(added.error());
    }
  }
  if (cutter.received() < event.start + event.bytes.size()) streaming_ = false;  // The rest is read again.
  return {};
}

Result<> Backfill::CutFrames(bool everything, const Round& round, Instant now, WallTime wall) {
  Run& run = *run_;
  LogCutter& cutter = *run.cutter;
  while ((cutter.Full(run.writer) || (everything && cutter.Ready())) && HasRoom(round)) {
    FrameNotes notes;
    if (std::exchange(run.noted_timeline, run.timeline) != run.timeline)
      notes.history = run.timelines.histories.at(run.timeline);
    yard_.board.With([&](const Board& board) {
      if (board.inventory != run.noted_inventory) notes.inventory = run.noted_inventory = board.inventory;
    });
    run.sound = false;
    const Result<Frame> frame = cutter.Cut(run.writer, notes, wall);
    if (!frame) return Unusable(frame.error());
    const Lsn segment = round.layout.segment_bytes;
    const Lsn proof_from = std::min(ProofStart(round.layout, cutter.hasher()),
                                    round.layout.SegmentStart(round.wal.upper()) - 2 * segment);
    TRY(Ship(*frame, proof_from + segment, now));
    run.sound = true;
  }
  return {};
}

}  // namespace pgdiode
