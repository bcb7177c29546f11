#include "sender/log_cutter.h"

namespace pgdiode {
namespace {

// One thread packs and checks 200 to 400 MB/s. The cutter's own, which hashes and signs, keeps four busy.
constexpr size_t kMaxPackers = 4;
constexpr size_t kMaxAhead = 2 * kMaxPackers;
// Each takes up to 2.5 MB, and after a stop all historians have a backlog at once.
constexpr size_t kMaxAheadInAll = 4 * kMaxAhead;
// Packing takes up to ten times a frame's size in working space, and on a busy machine it outlasts a turn.
constexpr size_t kLargeFrameBytes = 256 << 10;
constexpr size_t kMostLarge = kMaxPackers + 2;

FrameBody Pack(const PackingTurns::Turn& turn, const FrameNotes& notes, const WalLayout& layout, Lsn start,
               ByteView wal, Effort effort) {
  static auto* const kLarge = new Turnstile(kMostLarge, 1s);  // Packers may outlive main().
  const auto pack = [&] { return FrameBody(notes, layout, start, wal, effort); };
  return turn.Take([&] { return wal.size() > kLargeFrameBytes ? kLarge->Pass(pack, turn.since) : pack(); });
}

}  // namespace

WorkPool& SharedPackers() {
  static WorkPool packers("pack", std::clamp<size_t>(std::thread::hardware_concurrency() / 2, 1, kMaxPackers),
                          kMaxAheadInAll);
  return packers;
}

LogCutter::LogCutter(const WalLayout& layout, Lsn from, const LogDigest::Hash& previous, Lsn ship_from)
    : layout_(layout), ship_from_(ship_from), scanner_(layout, from), hasher_(layout, from, previous) {
  CHECK(from <= ship_from);
}

Result<> LogCutter::Add(Timeline timeline, ByteView wal, const RecordScanner::OnRecord& on_record) {
  CHECK(timeline == timeline_ || !Unshipped());
  timeline_ = timeline;
  const Lsn at = received();
  scanner_.Prove(timeline);
  auto fed = scanner_.Feed(wal, [&](const WalRecord& record) {
    if (record.end > ship_from_) {
      record_ends_.push_back(record.end);
    } else {
      last_record_end_ = record.end;
    }
    if (on_record) on_record(record);
  });
  // The records that were complete before invalid WAL can still be cut.
  if (!fed) {
    wal = wal.first(std::max(record_end(), at) - at);
    fed.error().hint = fmt::format("nothing from there on was signed. Put a sound copy of {} in its place",
                                   layout_.FileName(timeline, received() - 1));
  }
  const size_t unshipped = std::min<uint64_t>(wal.size(), ship_from_ - std::min(ship_from_, at));
  hasher_.Add(wal.first(unshipped));
  wal = wal.subspan(unshipped);
  if (wal.empty()) return fed;
  if (overflowing() || (MayOverflow() && start() + Pending() > record_end() + kMaxHeldBytes)) {
    TRY(overflow_->Push(wal));
  } else {
    Keep(wal);
  }
  return fed;
}

void LogCutter::HoldOnDisk(Overflow overflow, Lsn from) {
  overflow_ = std::move(overflow);
  overflow_from_ = from;
}

// The padding after a switch can be as long as a segment, but its record's CRC has held.
bool LogCutter::MayOverflow() const {
  return overflow_ && record_end() >= overflow_from_ && !scanner_.in_padding();
}

// Hundreds of historians may have a backlog at once, so each keeps little more room than it has lately used.
void LogCutter::Keep(ByteView wal) {
  const size_t needed = Pending() + wal.size();
  const bool mostly_cut = taken_ > 0 && taken_ >= Pending();
  const bool too_roomy = mostly_cut && pending_.capacity() > 2 * (pending_.size() + wal.size());
  if (mostly_cut && !too_roomy)
    pending_.erase(pending_.begin(), pending_.begin() + static_cast<ptrdiff_t>(std::exchange(taken_, 0)));
  if (too_roomy || taken_ + needed > pending_.capacity()) {
    const size_t expected = last_cut_bytes_ + wal.size();
    Bytes moved;
    moved.reserve(needed <= expected ? expected : needed + needed / 2);
    ByteWriter(moved).Raw(ByteView(pending_).subspan(std::exchange(taken_, 0)));
    pending_ = std::move(moved);
  }
  ByteWriter(pending_).Raw(wal);
}

Lsn LogCutter::CuttableEnd() const {
  const Lsn end = start() + Pending();
  return end > record_end() + kMaxHeldBytes && !MayOverflow() ? end : std::min(end, record_end());
}

bool LogCutter::FullFrom(Lsn from, const RunWriter& writer) const {
  return CuttableEnd() >= from + std::max<size_t>(writer.TargetContent(), layout_.page_bytes);
}

Lsn LogCutter::ChooseEnd(Lsn from, size_t target) const {
  const Lsn next_page = from - from % layout_.page_bytes + layout_.page_bytes;
  const Lsn segment_end = layout_.SegmentStart(from) + layout_.segment_bytes;
  const Lsn limit = std::min({std::max(from + target, next_page), segment_end, CuttableEnd()});
  if (limit == segment_end && record_end() >= segment_end) return limit;
  // The scanner reports no record that began before the stream did, but it knows where that one ends.
  if (from < record_end() && record_end() <= limit) return record_end();
  const auto beyond = std::upper_bound(record_ends_.begin(), record_ends_.end(), limit);
  const bool has_record = beyond != record_ends_.begin() && *std::prev(beyond) > from;
  return has_record ? *std::prev(beyond) : limit - limit % layout_.page_bytes;
}

LogCutter::Ahead LogCutter::MarkOut(Lsn from, Lsn to, Effort effort) {
  CHECK(to > from);
  const ByteView content = Content(from, to);
  return {to, std::async(std::launch::deferred, [turn = turns_.Next(content.size()), layout = layout_, from,
                                                 effort, wal = Bytes(content.begin(), content.end())] {
            return Pack(turn, {}, layout, from, wal, effort);
          })};
}

void LogCutter::PackAhead(const RunWriter& writer, WorkPool& packers) {
  for (Lsn from = ahead_.empty() ? start() : ahead_.back().end;
       ahead_.size() < kMaxAhead && FullFrom(from, writer); from = ahead_.back().end) {
    std::shared_ptr<void> ticket = turns_.DeservesHelp() ? packers.Ticket() : nullptr;
    has_tickets_ = ticket != nullptr;
    if (!has_tickets_) break;
    ahead_.push_back(MarkOut(from, ChooseEnd(from, writer.TargetContent()), writer.effort()));
    ahead_.back().ticket = std::move(ticket);
  }
  if (ahead_.size() < 2) return;
  for (Ahead& frame : ahead_) {
    if (!std::exchange(frame.offered, true)) packers.Add([body = frame.body] { body.wait(); });
  }
}

bool LogCutter::Packing() const {
  return !ahead_.empty() && ahead_.size() < kMaxAhead && has_tickets_ &&
         ahead_.front().body.wait_for(0s) != std::future_status::ready;
}

// Marks out smaller frames in place of the next one, which ends at `end`. Those after it stay as they are.
void LogCutter::Split(Lsn end, size_t target, Effort effort) {
  auto place = ahead_.begin();
  for (Lsn from = start(); from < end;) {
    const Lsn to = std::min(end, ChooseEnd(from, target));
    place = std::next(ahead_.insert(place, MarkOut(std::exchange(from, to), to, effort)));
  }
}

Result<Frame> LogCutter::Cut(RunWriter& writer, FrameNotes notes, WallTime time) {
  while (overflowing() && Pending() < kMaxHeldBytes) Keep(TRY(overflow_->Pop()));
  if (const Anchor anchor = hasher_.NextAnchor(); !anchor.here) notes.earlier = anchor.earlier;
  Lsn end = 0;
  const auto pack_next = [&] {
    std::optional<Ahead> next;
    if (!ahead_.empty()) {
      next = std::move(ahead_.front());
      ahead_.pop_front();
    }
    end = next ? next->end : ChooseEnd(start(), writer.TargetContent());
    CHECK(end > start());
    return next ? next->body.get().With(notes)
                : Pack(turns_.Next(end - start()), notes, layout_, start(), Content(start(), end),
                       writer.effort());
  };
  FrameBody body = pack_next();
  while (!writer.Fits(body)) {
    const size_t target = std::min<size_t>(writer.TargetContent(), end - start() - 1);
    if (ChooseEnd(start(), target) >= end) {
      ahead_.clear();
      return Fail("a WAL page and the plant's inventory do not fit in one frame",
                  "raise link.max_payload_bytes, or lower link.loss_percent");
    }
    if (ahead_.empty()) {
      ahead_.push_back(MarkOut(start(), ChooseEnd(start(), target), writer.effort()));
    } else {
      Split(end, target, writer.effort());
    }
    body = pack_next();
  }

  FrameHeader header{
      .system_id = layout_.system_id, .start = start(), .end = end, .time = time, .timeline = timeline_};
  hasher_.Add(Content(start(), end));
  taken_ += last_cut_bytes_ = header.end - header.start;
  const auto uncut = std::ranges::upper_bound(record_ends_, end);
  if (uncut != record_ends_.begin()) last_record_end_ = *std::prev(uncut);
  record_ends_.erase(record_ends_.begin(), uncut);
  // No more WAL may come for long, and other historians can use this memory while it is still in the cache.
  if (!Ready() && taken_ >= Pending()) {
    const ByteView rest = ByteView(pending_).subspan(std::exchange(taken_, 0));
    pending_ = Bytes(rest.begin(), rest.end());
    record_ends_.shrink_to_fit();
  }
  if (end == record_end()) last_record_end_ = end;
  header.mark = last_record_end_;
  header.digest = hasher_.digest();
  return writer.Sign(header, body);
}

}  // namespace pgdiode
