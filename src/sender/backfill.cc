#include "sender/backfill.h"

#include <spdlog/spdlog.h>

#include "link/spool/backfill_run.h"
#include "link/wire/unknown_hash.h"

namespace pgdiode {
namespace {

// What awaits repair cannot be evicted, so it may take only this part of the quota.
constexpr uint64_t kQuotaPerUnrepaired = 8;
// WAL that is sent again may take three times that part, up to this much. A visit lasts for seconds, so a
// small spool would otherwise leave the link idle.
constexpr uint64_t kBytesToFillTheLink = 256 << 20;
constexpr Duration kHastenInterval = 50ms;

tl::unexpected<Error> Unusable(const Error& error) {
  return Fail(Error{error.message, {}, Backfill::kUnusable});
}

}  // namespace

Backfill::Backfill(const Shipyard& yard, const WalLayout& layout, const Timelines& timelines,
                   const Interval& wal, Lsn read_from)
    : yard_(yard),
      layout_(layout),
      timelines_(timelines),
      live_from_(wal.upper()),
      writer_(BackfillRun(yard.new_run()), yard.transmitter.limits(), yard.signer),
      cutter_(layout, read_from, kUnknownHash, wal.lower()),
      timeline_(SpanHolding(timelines.spans, cutter_.received()).timeline) {
  if (yard.overflow) cutter_.HoldOnDisk(*yard.overflow, 0);
  yard.board.With([&](Board& board) { board.backfill_run = writer_.run(); });
  spdlog::info("shipping earlier WAL from {} to {} in run {}, beside the live log", FormatLsn(wal.lower()),
               FormatLsn(wal.upper()), FormatRun(writer_.run()));
}

Backfill::~Backfill() {
  yard_.board.With([](Board& board) { board.backfill_run = 0; });
}

// The live log's digest begins a segment before its first frame, so a commit there is proof too.
bool Backfill::AllCut() const {
  const LogHasher& hasher = cutter_.hasher();
  return hasher.position() >= live_from_ &&
         (hasher.point(timeline_).anchor.here ||
          hasher.anchor_segment() >= layout_.SegmentStart(live_from_) - layout_.segment_bytes);
}

bool Backfill::WantsWal() const {
  const FrameLimits& limits = yard_.transmitter.limits();
  const uint64_t part = yard_.quota / kQuotaPerUnrepaired;
  const uint64_t bytes = again_ ? std::clamp(kBytesToFillTheLink, part, 3 * part) : part;
  const uint64_t most = bytes / (uint64_t{limits.segment_symbols} * limits.symbol_size);
  // The newest segment is still being written, so there must be room for one more.
  return !AllCut() && unrepaired_.size() <= std::max<uint64_t>(most, 1) && yard_.frame_fits();
}

Result<> Backfill::Stream(LogSource& source) {
  const WalRequest request = WalRequest::For(layout_, timelines_, cutter_.received());
  stream_end_ = request.end;
  return source.StreamBehindSlot(request.timeline, request.start);
}

Result<> Backfill::Take(LogSource& source, const StreamEvent& event, Instant now, WallTime wall) {
  const Lsn end = std::min(event.start + event.bytes.size(), stream_end_);
  for (Lsn from = cutter_.received(); !event.bytes.empty() && from < end; from = cutter_.received()) {
    const TimelineSpan span = SpanHolding(timelines_.spans, from);
    if (span.timeline != timeline_) {
      TRY(CutFrames(true, now, wall));
      if (cutter_.Ready() || AllCut()) return Stream(source);  // The rest is read again.
      if (cutter_.Unshipped()) return Unusable({fmt::format("timeline {} ends inside a record", timeline_)});
      timeline_ = span.timeline;
    }
    const ByteView wal = event.bytes.subspan(from - event.start, std::min(span.end, end) - from);
    if (auto added = cutter_.Add(timeline_, wal); !added) return Unusable(added.error());
  }
  TRY(CutFrames(cutter_.received() >= std::min(live_from_, event.server_end), now, wall));
  return cutter_.received() == stream_end_ ? Stream(source) : Result<>();
}

Result<> Backfill::CutFrames(bool everything, Instant now, WallTime wall) {
  while ((cutter_.Full(writer_) || (everything && cutter_.Ready())) && WantsWal()) {
    FrameNotes notes;
    if (std::exchange(noted_timeline_, timeline_) != timeline_)
      notes.history = timelines_.histories.at(timeline_);
    yard_.board.With([&](const Board& board) {
      if (board.inventory != noted_inventory_) notes.inventory = noted_inventory_ = board.inventory;
    });
    const Result<Frame> frame = cutter_.Cut(writer_, notes, wall);
    if (!frame) return Unusable(frame.error());
    TRY(yard_.Ship(*frame, now));
    const SegmentId id = frame->header().place.segment;
    if (unrepaired_.empty() || unrepaired_.back().id != id) unrepaired_.push_back({id});
    unrepaired_.back().resume_from = ProofStart(layout_, cutter_.hasher());
  }
  return {};
}

bool Backfill::HasCrossed(const Transmitter& transmitter, const SegmentId& id, bool again, Instant now) {
  return again ? transmitter.Visited(id) : transmitter.Repaired(id, now);
}

bool Backfill::Settle(bool again, Instant now) {
  again_ = again;
  live_from_ = yard_.board.With([](const Board& board) { return board.ledger.backfill->upper(); });
  const size_t unfinished = AllCut() ? 0 : 1;
  if (again && now >= hasten_at_) {
    for (size_t i = 0; i + unfinished < unrepaired_.size(); ++i)
      yard_.transmitter.HastenFirstVisit(unrepaired_[i].id);
    hasten_at_ = now + kHastenInterval;
  }
  Lsn from = 0;
  for (; unrepaired_.size() > unfinished && HasCrossed(yard_.transmitter, unrepaired_.front().id, again, now);
       unrepaired_.pop_front()) {
    from = std::min(unrepaired_.front().resume_from,
                    layout_.SegmentStart(live_from_) - 2 * layout_.segment_bytes) +
           layout_.segment_bytes;
  }
  return yard_.board.With([&](Board& board) {
    std::optional<Interval>& wal = board.ledger.backfill;
    wal = Interval(std::max(wal->lower(), from), wal->upper());
    if (AllCut() && unrepaired_.empty() && wal->upper() == live_from_) wal.reset();
    return !wal;
  });
}

}  // namespace pgdiode
