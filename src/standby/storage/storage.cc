#include "standby/storage/storage.h"

#include <spdlog/spdlog.h>

#include "base/sweep.h"
#include "pagestore/control_file.h"
#include "pagestore/stand_in_header.h"
#include "pagestore/waypoint_board.h"
#include "pgformat/native.h"
#include "pgformat/record_scanner.h"
#include "standby/process/pgdata.h"

namespace pgdiode {
namespace {

constexpr Duration kTidyInterval = 250ms;
constexpr Duration kPatienceForOldWal = 2s;
constexpr Lsn kStepBytes = 1 << 20;  // The smallest segment.

// A segment would be replayed with nothing to hold it back, and any file might be damaged or half made.
Result<> Empty(const Path& pg_wal) {
  Disk& disk = RealDisk();
  TRY(disk.MakeDirectories(pg_wal));
  static const std::regex wal_file(R"(0[0-9A-F]{7}(\.history|[0-9A-F]{16})(\..+)?)");
  for (const Path& directory : {pg_wal, pg_wal / "archive_status"}) TRY(Sweep(disk, directory, wal_file));
  return {};
}

// The server aims at the last of an unbroken row of these, so an abandoned timeline gets an empty one.
Result<> WriteHistories(const Path& pg_wal, WalFeed& feed) {
  const Timeline newest = feed.end().timeline;
  for (Timeline timeline = 2; timeline <= newest && !feed.History(newest).empty(); ++timeline)
    TRY(RealDisk().ReplaceFile(pg_wal / fmt::format("{:08X}.history", timeline), feed.History(timeline)));
  return {};
}

// Sessions may still have them open, so removing them is not enough.
void FreeDropped(const Path& pg_wal) {
  for (const std::string& name : RealDisk().List(pg_wal).value_or(std::vector<std::string>())) {
    const Path file = pg_wal / name;
    if (name.starts_with(StandbyBoard::kDropped) && truncate(file.c_str(), 0) == 0)
      std::ignore = RealDisk().Remove(file);
  }
}

}  // namespace

Storage::Storage(Path pgdata, const WalLayout& layout, WalFeed& feed, WalMemory memory)
    : pgdata_(std::move(pgdata)),
      layout_(layout),
      feed_(feed),
      board_(memory.board()),
      descriptors_(memory.descriptors()),
      given_before_(EndOfStandby(pgdata_)),
      memory_(std::move(memory)),
      noted_(given_before_),
      write_back_(pgdata_, board_.page_writes) {}

Result<std::unique_ptr<Storage>> Storage::Open(const Path& pgdata, const WalLayout& layout, WalFeed& feed,
                                               const std::stop_token& stop) {
  TRY(Empty(pgdata / "pg_wal"));
  std::unique_ptr<Storage> storage(new Storage(pgdata, layout, feed, TRY(WalMemory::Make(layout))));
  TRY(storage->ProvideCheckpoint(stop));
  TRY(WriteHistories(pgdata / "pg_wal", feed));
  Storage* self = storage.get();
  self->answerer_ = StartThread("standby-sync", [self](const std::stop_token& end) { self->Answer(end); });
  self->tidier_ = StartThread("standby-tidy", [self](const std::stop_token& end) {
    while (Sleep(kTidyInterval, end)) self->Tidy();
  });
  self->chores_.Every("standby-drops", 1s, [pgdata] { FreeDropped(pgdata / "pg_wal"); });
  return storage;
}

Storage::~Storage() {
  tidier_ = {};
  Tidy();
}

// The server replays nothing before it has read its checkpoint's record. If that is not in pg_wal, it streams
// from the redo point until the record comes, which can be many gigabytes later.
Result<> Storage::ProvideCheckpoint(const std::stop_token& stop) {
  const Lsn checkpoint = ParseLsn(ReadLabelField(pgdata_, "CHECKPOINT LOCATION"))
                             .value_or(ReadControlField(pgdata_, ControlField::kCheckpoint));
  const Lsn redo = TRY(ReadControlFile(pgdata_)).redo;
  const bool has_stand_in =
      RealDisk().Exists(pgdata_ / kStandInPath) || RealDisk().Exists(pgdata_ / kWaypointPath);
  if (!has_stand_in && layout_.SegmentStart(checkpoint) <= redo) return {};
  const Lsn after_checkpoint = TRY(ProvideRecord(checkpoint, stop));
  // Replay skips to a stand-in at its first record, and must not have begun to stream by then.
  if (has_stand_in) TRY(ProvideRecord(redo < checkpoint ? redo : after_checkpoint, stop));
  return {};
}

// Returns where the next record starts. Either position may be that of a page's header.
Result<Lsn> Storage::ProvideRecord(Lsn start, const std::stop_token& stop) {
  if (start % layout_.page_bytes == 0) start += PageHeaderBytes(layout_, start);
  const auto fetch = [&](Lsn from, Lsn until) { return Fetch(from, until, Instant::max(), stop); };
  const WalFeed::Chunk length = TRY(fetch(start, start + sizeof(uint32_t)));
  Lsn end = start;
  ForEachPart(layout_, {.start = start, .total_length = LoadNative<uint32_t>(length.bytes, 0)},
              [&](Lsn at, size_t size) { end = at + size; });
  const auto provide = [&](Lsn from, Lsn until) -> Result<> {
    const Path path = pgdata_ / "pg_wal" / layout_.FileName(length.timeline, from);
    provided_.With([&](std::vector<Path>& provided) { provided.push_back(path); });
    return PutOnDisk(path, from, TRY(fetch(from, std::min(until, end))).bytes);
  };
  // The server also checks the first page of each segment that it opens.
  TRY(provide(layout_.SegmentStart(start), layout_.SegmentStart(start) + layout_.page_bytes));
  for (Lsn at = start - start % layout_.page_bytes; at < end;) {
    const Lsn from = std::exchange(at, at - at % kStepBytes + kStepBytes);
    TRY(provide(from, at));
  }
  return (end + sizeof(Lsn) - 1) / sizeof(Lsn) * sizeof(Lsn);
}

// It has the timeline of its first byte.
Result<WalFeed::Chunk> Storage::Fetch(Lsn from, Lsn until, Instant deadline, const std::stop_token& stop) {
  WalFeed::Chunk whole{.start = from};
  while (whole.bytes.size() < until - from) {
    if (stop.stop_requested() || Now() > deadline)
      return Fail("the WAL at " + FormatLsn(from) + " has not come");
    const auto chunk = TRY(feed_.Read(from + whole.bytes.size(), Now() + 100ms, stop));
    if (!chunk) continue;
    if (whole.bytes.empty()) whole.timeline = chunk->timeline;
    ByteWriter(whole.bytes).Raw(chunk->bytes);
  }
  whole.bytes.resize(until - from);
  return whole;
}

Result<> Storage::PutOnDisk(const Path& path, Lsn at, ByteView bytes) const {
  TRY(TRY(RealDisk().Open(path, Disk::Mode::kWrite))->Write(at % layout_.segment_bytes, bytes));
  if (truncate(path.c_str(), layout_.segment_bytes) != 0) return FailErrno("cannot write " + path.string());
  return {};
}

// A restartpoint reads the records of prepared transactions again. It removes the file once it is past.
Result<> Storage::Restore(Timeline timeline, uint64_t number, const std::stop_token& stop) {
  const Lsn start = (number >> 32 << 32) + (number & UINT32_MAX) * layout_.segment_bytes;
  const Path scratch = pgdata_ / "pg_wal/pgdiode.next";
  for (Lsn at = start; at < start + layout_.segment_bytes; at += kStepBytes)
    TRY(PutOnDisk(scratch, at, TRY(Fetch(at, at + kStepBytes, Now() + kPatienceForOldWal, stop)).bytes));
  return RealDisk().Rename(scratch, pgdata_ / "pg_wal" / layout_.FileName(timeline, start));
}

void Storage::Expect(Timeline timeline, Lsn from, Lsn until) {
  for (const Path& path : provided_.With([](auto& provided) { return std::exchange(provided, {}); }))
    std::ignore = RealDisk().Remove(path);
  given_ = std::max<Lsn>(given_, until);
  // A stream begins with a segment, and goes on without a gap.
  for (Lsn at = layout_.SegmentStart(from + layout_.segment_bytes - 1); at < until;
       at += layout_.segment_bytes) {
    memory_.With([&](WalMemory& memory) {
      memory.Release(replayed_, Now());
      memory.Place(timeline, at);
    });
  }
}

void Storage::Answer(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] {
    ++board_.asked;
    AnnounceChange(board_.asked);
  });
  while (!stop.stop_requested()) {
    const uint32_t asked = board_.asked;
    if (stop.stop_requested()) return;
    if (asked == board_.answered) {
      AwaitChange(board_.asked, asked, 999);
      continue;
    }
    if (const Timeline timeline = board_.wanted.timeline.exchange(0); timeline != 0) {
      if (const Result<> restored = Restore(timeline, board_.wanted.number, stop); !restored)
        spdlog::warn("cannot give the standby an earlier WAL segment: {}", restored.error().Text());
    }
    // Others report these two failures.
    const uint64_t pieces = write_back_.pieces_begun();
    board_.failing = !feed_.Sync() || !write_back_.AwaitPieces(pieces, stop);
    if (board_.failing) {
      Sleep(100ms, stop);
      continue;
    }
    board_.answered = asked;
    AnnounceChange(board_.answered);
  }
}

void Storage::Tidy() {
  memory_.With([&](WalMemory& memory) { memory.Release(replayed_, Now()); });
  if (const Lsn given = given_; given > noted_ && NoteGiven(pgdata_, given)) noted_ = given;
}

}  // namespace pgdiode
