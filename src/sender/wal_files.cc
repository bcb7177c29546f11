#include "sender/wal_files.h"

#include <bit>
#include <charconv>

#include "postgres/client/timeline_history.h"
#include "sender/log_cutter.h"

namespace pgdiode {
namespace {

constexpr size_t kSegmentNameSize = 24;
constexpr size_t kPiece = 1 << 20;

std::string HistoryName(Timeline timeline) { return fmt::format("{:08X}.history", timeline); }

// Zeros follow a segment switch, unless the plant crashed as it wrote them over an older file's pages. Rot
// there harms no replay, but the digest would contradict the plant's.
bool IsSoundTail(const WalLayout& layout, ByteView segment, size_t from) {
  for (size_t page = segment.size() - layout.page_bytes; page >= from; page -= layout.page_bytes) {
    if (std::ranges::equal(segment.subspan(page, sizeof PageHeader::magic),
                           segment.first(sizeof PageHeader::magic)))
      return true;
  }
  return std::ranges::none_of(segment.subspan(from), std::identity());
}

struct WalDirectory {
  Disk& disk;
  Path directory;
  WalLayout layout;
  std::vector<TimelineSpan> spans;

  // The segment in which a timeline begins has all its bytes under the new timeline's name.
  Path PathOf(Lsn start) const {
    return directory / layout.FileName(SpanHolding(spans, start + layout.segment_bytes - 1).timeline, start);
  }

  Result<std::string> Read(Lsn start) const {
    const Path path = PathOf(start);
    if (!disk.Exists(path))
      return Fail(path.string() + " is missing", "the range's WAL files are needed, and the one before them");
    std::string segment = TRY(disk.ReadFile(path, layout.segment_bytes));
    if (segment.size() != layout.segment_bytes)
      return Fail(path.string() + " is cut short", "copy it again, uncompressed");
    return segment;
  }

  // The last segment before `start` that holds a commit, or else the first of those that lead up to it.
  Result<Lsn> AnchorSegment(Lsn start) const {
    for (Lsn at = start - layout.segment_bytes;; at -= layout.segment_bytes) {
      LogHasher hasher(layout, at, {});
      hasher.Add(AsBytes(TRY(Read(at))));
      if (hasher.point(0).anchor.here || at == 0 || !disk.Exists(PathOf(at - layout.segment_bytes)))
        return at;
    }
  }
};

Result<WalDirectory> Survey(Disk& disk, const Path& directory) {
  std::optional<WalLayout> layout;
  Timeline newest = 1;
  for (const std::string& name : TRY(disk.List(directory))) {
    Timeline timeline = 0;
    std::from_chars(name.data(), name.data() + std::min<size_t>(name.size(), 8), timeline, 16);
    if (name == HistoryName(timeline)) newest = std::max(newest, timeline);
    if (layout || name.size() != kSegmentNameSize ||
        name.find_first_not_of("0123456789ABCDEF") != std::string::npos)
      continue;
    std::array<uint8_t, sizeof(WalLayout)> fields{};
    TRY(TRY(disk.Open(directory / name, Disk::Mode::kRead))->Read(offsetof(PageHeader, layout), fields));
    const auto found = std::bit_cast<WalLayout>(fields);
    if (std::has_single_bit(found.segment_bytes) && std::has_single_bit(found.page_bytes) &&
        found.page_bytes <= 1 << 16 && found.segment_bytes >= 1 << 20) {
      layout = found;
    }
  }
  if (!layout)
    return Fail(directory.string() + " holds no WAL segments", "give a directory of uncompressed WAL files");
  const std::string history = newest == 1 ? "" : TRY(disk.ReadFile(directory / HistoryName(newest)));
  return WalDirectory{disk, directory, *layout, TRY(ParseTimelineHistory(newest, history))};
}

}  // namespace

Result<> FrameWalFiles(Disk& disk, const Path& directory, const Interval& range, RunWriter writer,
                       WallTime time, const std::function<Result<>(const Frame&)>& emit) {
  const WalDirectory wal = TRY(Survey(disk, directory));
  const WalLayout& layout = wal.layout;
  const Lsn start = layout.SegmentStart(range.lower());
  if (start < 2 * Lsn{layout.segment_bytes}) return Fail("pgdiode never ships a cluster's first WAL segment");
  LogCutter cutter(layout, TRY(wal.AnchorSegment(start)), {}, start);
  Timeline noted = 0;
  std::string segment;
  while (cutter.record_end() < range.upper()) {
    const Lsn at = cutter.received();
    const TimelineSpan span = SpanHolding(wal.spans, at);
    const Lsn segment_end = layout.SegmentStart(at) + layout.segment_bytes;
    if (at % layout.segment_bytes == 0) segment = TRY(wal.Read(at));
    // Past the range, go gently: only the record that spans its end is wanted, and the WAL may end soon
    // after.
    const Lsn goal = at < range.upper() ? std::min(range.upper(), at + kPiece) : at + 8 - at % 8;
    std::optional<Lsn> tail;
    const auto note_switch = [&](const WalRecord& record) {
      if (RecordHeader{.info = record.info, .rmid = record.rmid}.SwitchesSegment())
        ForEachPart(layout, record, [&](Lsn part, size_t size) { tail = part + size; });
    };
    TRY(cutter.Add(
        span.timeline,
        AsBytes(segment).subspan(at % layout.segment_bytes, std::min({goal, segment_end, span.end}) - at),
        note_switch));
    if (const Lsn first = layout.SegmentStart(at);
        tail && !IsSoundTail(layout, AsBytes(segment), *tail - first)) {
      return Fail(fmt::format("{} is damaged after its last record", wal.PathOf(first).string()),
                  "put a sound copy in its place");
    }

    const bool last = cutter.received() == span.end || cutter.record_end() >= range.upper();
    while (cutter.Full(writer) || (last && cutter.Ready())) {
      FrameNotes notes;
      if (std::exchange(noted, span.timeline) != span.timeline && span.timeline > 1) {
        notes.history = TRY(disk.ReadFile(directory / HistoryName(span.timeline)));
      }
      TRY(emit(TRY(cutter.Cut(writer, notes, time))));
    }
    if (cutter.received() == span.end && cutter.Unshipped())
      return Fail(fmt::format("timeline {} ends inside a record", span.timeline));
  }
  return {};
}

}  // namespace pgdiode
