#include "tests/fakes/fake_plant.h"

#include <cstring>

namespace pgdiode {
namespace {

constexpr uint64_t kPagesInMessage = 16;
constexpr uint8_t kOnlineCheckpoint = 0x10;

tl::unexpected<Error> Removed(Lsn lsn) {
  return Fail(Error{"the WAL at " + FormatLsn(lsn) + " has already been removed", {}, kWalRemoved});
}

Bytes Payload(std::mt19937_64& random, size_t bytes, double noise) {
  Bytes payload(bytes);
  const auto noisy = static_cast<size_t>(static_cast<double>(bytes) * noise);
  for (size_t at = 0; at < noisy; at += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(&payload[at], &word, std::min(sizeof word, noisy - at));
  }
  return payload;
}

}  // namespace

class FakePlant::Stream final : public LogSource {
 public:
  Stream(FakePlant& plant, size_t slot)
      : server_(plant.server_),
        which_(slot),
        history_(plant.histories_.size() - 1),
        connection_(plant.connections_),
        timeline_(plant.wal().timeline()),
        flushed_(plant.flushed()),
        life_(plant.life_) {}

  const WalLayout& layout() const override { return wal().layout(); }
  Timeline timeline() const override { return timeline_; }
  Lsn flushed() const override { return flushed_; }
  uint64_t life() const override { return life_; }
  WallTime clock_origin() const override { return WallTime(24h); }
  Instant heard() const override { return heard_; }
  void Keep(Lsn lsn) override { keep_ = std::max(keep_, lsn); }
  RepairSlot::State repair_slot() const override {
    using enum RepairSlot::State;
    return !plant().has_free_slots_ ? kRefused : second_slot() ? kMade : kNone;
  }

  void KeepForRepair(std::optional<Lsn> lsn) override {
    if (!Alive() || !slot()) return;
    second_slot() = lsn ? std::optional(std::max(*lsn, second_slot().value_or(*slot()))) : std::nullopt;
  }

  Result<Slot> EnsureSlot() override {
    TRY(Alive());
    const bool created = !slot();
    if (created) slot() = plant().slots_.at(1 - which_).value_or(plant().redo_);
    if (created) plant().movers_.at(which_) = 0;
    return Slot{*slot(), created, plant().movers_.at(which_), second_slot().value_or(0)};
  }

  Result<> NoteMover(uint64_t run) override {
    TRY(Alive());
    plant().movers_.at(which_) = run;
    return {};
  }

  Result<std::string> History(Timeline timeline) override {
    TRY(Alive());
    return wal().HistoryFile(timeline);
  }

  Result<bool> HasWal(Timeline, Lsn start) override {
    TRY(Alive());
    return start >= plant().oldest_;
  }

  Result<> StartStreaming(Timeline timeline, Lsn start) override {
    TRY(Alive());
    if (!slot()) return Fail("the replication slot does not exist");
    ++plant().streams_begun_;
    plant().last_stream_start_ = start;
    return StartWithNoSlot(timeline, start);
  }

  Result<> StartWithNoSlot(Timeline timeline, Lsn start) {
    TRY(Alive());
    const auto& spans = wal().timelines();
    const auto span = std::find_if(spans.begin(), spans.end(),
                                   [&](const TimelineSpan& each) { return each.timeline == timeline; });
    if (span == spans.end() || start > std::min(span->end, wal().end())) {
      return Fail(
          fmt::format("{} on timeline {} is not in this server's history", FormatLsn(start), timeline));
    }
    if (start == span->end) return Fail(fmt::format("timeline {} ends at {}", timeline, FormatLsn(start)));
    span_ = span - spans.begin();
    position_ = start;
    return {};
  }

  Result<StreamEvent> Read(Instant deadline) override {
    TRY(Alive());
    heard_ = deadline;
    slot() = std::max(*slot(), std::min(keep_, position_));
    const StreamEvent event = TRY(ReadWithNoSlot());
    if (!event.bytes.empty() && *slot() != layout().SegmentStart(*slot()) &&
        event.start < layout().SegmentStart(*slot()))
      slot() = layout().SegmentStart(event.start);
    return event;
  }

  Result<StreamEvent> ReadWithNoSlot() {
    TRY(Alive());
    CHECK(span_.has_value());
    const Lsn timeline_end = wal().timelines()[*span_].end;
    const Lsn available = std::min(timeline_end, wal().end());
    StreamEvent event{.start = position_, .server_end = wal().end()};
    if (position_ == timeline_end) return Fail("the primary ended the stream");
    if (position_ < available) {
      if (position_ < plant().oldest_ || !HasFile()) return Removed(position_);
      const uint64_t page = layout().page_bytes;
      position_ = std::min(available, (position_ / page + kPagesInMessage) * page);
      const ByteView bytes = wal().Read(event.start, position_);
      message_.assign(bytes.begin(), bytes.end());
      event.kind = StreamEvent::Kind::kData;
      event.bytes = message_;
    }
    return event;
  }

  Result<StreamEvent> Pause(Instant deadline) override {
    TRY(Alive());
    heard_ = deadline;
    span_.reset();
    return StreamEvent{.start = position_, .server_end = wal().end()};
  }

 private:
  // A server reads the last segment of a timeline from the next one's file, and keeps only the newest.
  bool HasFile() const {
    const auto& spans = wal().timelines();
    const Lsn segment = layout().SegmentStart(position_);
    const size_t file = *span_ + (layout().SegmentStart(spans[*span_].end) == segment ? 1 : 0);
    return spans[file] == SpanHolding(spans, segment + layout().segment_bytes - 1);
  }

  Result<> Alive() const {
    if (connection_ != plant().connections_) return Fail("the server closed the connection");
    return {};
  }

  FakePlant& plant() const { return **server_; }
  std::optional<Lsn>& slot() const { return plant().slots_.at(which_); }
  std::optional<Lsn>& second_slot() const { return plant().slots_.at(2 + which_); }
  const WalHistory& wal() const { return plant().histories_[history_]; }

  std::shared_ptr<FakePlant*> server_;
  size_t which_;
  size_t history_;
  uint64_t connection_;
  Timeline timeline_;
  Lsn flushed_;
  uint64_t life_;
  std::optional<size_t> span_;  // The timeline being streamed.
  Lsn position_ = 0;
  Lsn keep_ = 0;
  Instant heard_;
  Bytes message_;
};

class FakePlant::OldWal final : public OldWalSource {
 public:
  explicit OldWal(FakePlant& plant) : stream_(plant, 0) {}

  Timeline timeline() const override { return stream_.timeline(); }
  uint64_t life() const override { return stream_.life(); }
  Result<std::string> History(Timeline timeline) override { return stream_.History(timeline); }
  Result<> Start(Timeline timeline, Lsn start) override { return stream_.StartWithNoSlot(timeline, start); }
  Result<StreamEvent> Read() override { return stream_.ReadWithNoSlot(); }
  Result<> Stop() override { return {}; }

 private:
  Stream stream_;
};

FakePlant::FakePlant(const WalLayout& layout, uint64_t seed)
    : random_(seed), histories_{WalHistory(layout)}, oldest_(wal().begin()), redo_(oldest_) {
  Commit();
}

WalHistory& FakePlant::Writable() {
  CHECK(writable());
  return histories_.back();
}

void FakePlant::Write(size_t bytes, double noise) {
  Writable().Append(WalHistory::kHeap, Payload(random_, bytes, noise));
}

Lsn FakePlant::Commit() {
  Writable().Append(WalHistory::kTransaction, Payload(random_, 10, 1));
  return flushed();
}

Lsn FakePlant::Fill(uint64_t bytes, size_t record_bytes, double noise) {
  for (const Lsn end = flushed() + bytes; flushed() < end; Commit())
    Write(1 + random_() % record_bytes, noise);
  return flushed();
}

Lsn FakePlant::Import(uint64_t bytes, double noise) {
  for (const Lsn end = flushed() + bytes; flushed() < end;) {
    std::mt19937_64 random(flushed());
    Writable().Append(WalHistory::kHeap, Payload(random, 900, noise));
  }
  return flushed();
}

void FakePlant::SwitchSegment() { Writable().SwitchSegment(); }

void FakePlant::Checkpoint(uint64_t slot_limit) {
  redo_ = wal().RecordEnd();
  Writable().Append(WalHistory::kXlog, Payload(random_, 88, 0.2), kOnlineCheckpoint);
  const auto is_lost = [&](std::optional<Lsn> slot) {
    return slot && flushed() - std::min(*slot, flushed()) > slot_limit;
  };
  if (is_lost(slots_[0])) DropSlot();
  if (is_lost(slots_[2])) slots_[2].reset();
  Lsn kept = redo_;
  for (const std::optional<Lsn>& slot : slots_) kept = std::min(kept, slot.value_or(kept));
  if (!keeps_all_wal_) oldest_ = std::max(oldest_, layout().SegmentStart(kept));
}

Result<std::unique_ptr<LogSource>> FakePlant::Connect(size_t slot) {
  if (!running_) return Fail("the server refused the connection");
  if (!server_ || *server_ != this) server_ = std::make_shared<FakePlant*>(this);
  return std::make_unique<Stream>(*this, slot);
}

Result<std::unique_ptr<OldWalSource>> FakePlant::ConnectForOldWal() {
  TRY(Connect());
  return std::make_unique<OldWal>(*this);
}

void FakePlant::DropSlot() {
  slots_ = {};
  DropConnections();
}

void FakePlant::Stop() {
  running_ = false;
  DropConnections();
}

void FakePlant::CrashInsideRecord(size_t bytes) {
  Writable().AppendUnfinished(Payload(random_, bytes, 0.5));
  crashing_ = true;
}

void FakePlant::Start() {
  DropConnections();
  ++life_;
  running_ = true;
  crashing_ = false;
  Writable().Append(WalHistory::kXlog, Payload(random_, 16, 1));  // The end of recovery, with its time.
}

void FakePlant::Failover(Lsn lsn, Lsn oldest) {
  Timeline newest = 0;
  for (const WalHistory& history : histories_) newest = std::max(newest, history.timeline());
  histories_.push_back(wal().Fork(lsn, newest + 1));
  redo_ = flushed();
  oldest_ = layout().SegmentStart(std::min(std::max(oldest, oldest_), redo_));
  slots_ = {};
  Start();
}

void FakePlant::Restore(const Image& image) {
  Resume(image, histories_.at(image.history).Fork(image.end, 0));
}

void FakePlant::RestoreAndRepeat(const Image& image) {
  WalHistory repeated = histories_.at(image.history).Fork(UINT64_MAX, 0);
  repeated.Retime(image.end, random_());
  Resume(image, std::move(repeated));
}

void FakePlant::Resume(const Image& image, WalHistory history) {
  histories_.push_back(std::move(history));
  oldest_ = image.oldest;
  redo_ = image.redo;
  slots_ = image.slots;
  movers_ = image.movers;
  Start();
}

}  // namespace pgdiode
