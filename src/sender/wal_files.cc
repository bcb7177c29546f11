#include "sender/wal_files.h"

#include <bit>

#include "link/wire/unknown_hash.h"
#include "pgformat/native.h"
#include "primary/backup/archived_file.h"
#include "primary/timeline_history.h"
#include "sender/log_cutter.h"

namespace pgdiode {
namespace {

constexpr size_t kSegmentNameSize = 24;
constexpr size_t kPiece = 1 << 20;
constexpr size_t kMaxHistoryBytes = 1 << 20;
constexpr const char* kOtherServer =
    "another server, such as a restored backup, may have written there. Give the plant's own files";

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
  std::string segment;             // That Feed() is in.
  std::map<Lsn, LogPoint> proven;  // By the start of each segment, how far the proof has read it.

  // The segment in which a timeline begins has all its bytes under the new timeline's name.
  Path PathOf(Lsn start) const {
    return directory / layout.FileName(SpanHolding(spans, start + layout.segment_bytes - 1).timeline, start);
  }

  Result<std::string> Read(Lsn start) const {
    const Path path = PathOf(start);
    if (!FindArchived(disk, path))
      return Fail(path.string() + " is missing",
                  "the range's WAL files are needed, the one before them, and those up to the next WAL in "
                  "the sender's spool");
    std::string bytes = TRY(ReadArchived(disk, path, layout.segment_bytes));
    if (bytes.size() != layout.segment_bytes) return Fail(path.string() + " is cut short", "copy it again");
    if (const auto read = proven.find(start); read != proven.end()) {
      Sha256 hash;
      hash.Add(AsBytes(bytes).first(read->second.lsn - start));
      if (LogDigest::HashOf(hash) != read->second.digest.current)
        return Fail(path.string() + " changed while it was being read", kOtherServer);
    }
    return bytes;
  }

  // The last segment before `start` that holds a commit, or else the first of those that lead up to it.
  Result<Lsn> AnchorSegment(Lsn start) const {
    for (Lsn at = start - layout.segment_bytes;; at -= layout.segment_bytes) {
      LogHasher hasher(layout, at, {});
      hasher.Add(AsBytes(TRY(Read(at))));
      if (hasher.point(0).anchor.here || at == 0 || !FindArchived(disk, PathOf(at - layout.segment_bytes)))
        return at;
    }
  }

  // Gives the cutter what comes next, up to `goal` or the end of a segment or a timeline.
  Result<> Feed(LogCutter& cutter, Lsn goal) {
    const Lsn at = cutter.received();
    const TimelineSpan span = SpanHolding(spans, at);
    const Lsn first = layout.SegmentStart(at);
    if (at == first) segment = TRY(Read(at));
    std::optional<Lsn> tail;
    const auto note_switch = [&](const WalRecord& record) {
      if (RecordHeader{.info = record.info, .rmid = record.rmid}.SwitchesSegment())
        ForEachPart(layout, record, [&](Lsn part, size_t size) { tail = part + size; });
    };
    const Lsn end = std::min({goal, first + layout.segment_bytes, span.end});
    TRY(cutter.Add(span.timeline, AsBytes(segment).subspan(at - first, end - at), note_switch));
    if (tail && !IsSoundTail(layout, AsBytes(segment), *tail - first)) {
      return Fail(fmt::format("{} is damaged after its last record", PathOf(first).string()),
                  "put a sound copy in its place");
    }
    return {};
  }
};

Result<WalDirectory> Survey(Disk& disk, const Path& directory, const ShippedLog& shipped, Lsn end) {
  std::optional<WalLayout> layout;
  std::optional<Error> unread;
  std::vector<std::string> names = TRY(disk.List(directory));
  std::ranges::sort(names, std::greater());
  for (const std::string& file : names) {
    const std::string name = ArchivedName(file);
    if (name.size() != kSegmentNameSize || name.find_first_not_of("0123456789ABCDEF") != std::string::npos)
      continue;
    // The archiver may be writing it.
    const auto header = ReadArchived(disk, directory / name, sizeof(PageHeader));
    if (!header) unread = header.error();
    if (!header || header->size() < sizeof(PageHeader)) continue;
    const auto found = LoadNative<WalLayout>(AsBytes(*header), offsetof(PageHeader, layout));
    if (std::has_single_bit(found.segment_bytes) && std::has_single_bit(found.page_bytes) &&
        found.page_bytes <= 1 << 16 && found.segment_bytes >= 1 << 20 &&
        found.system_id == shipped.system_id) {
      layout = found;
      break;
    }
  }
  if (!layout && unread) return Fail(*unread);
  if (!layout) {
    return Fail(directory.string() + " holds no WAL segments of this plant",
                "give its WAL archive, or its pg_wal");
  }
  Timeline timeline = shipped.timeline;
  // The archive may be that of a primary from before the last failover.
  if (!FindArchived(disk, directory / HistoryName(timeline))) {
    if (const auto next = TRY(shipped.point_from(end))) timeline = next->timeline;
  }
  const std::string history =
      timeline == 1 ? "" : TRY(ReadArchived(disk, directory / HistoryName(timeline), kMaxHistoryBytes));
  return WalDirectory{disk, directory, *layout, TRY(ParseTimelineHistory(timeline, history))};
}

// The last point that was shipped in the segment that `from` is in or ends, if the sender has that segment up
// to `end` or to its own. Otherwise the next.
Result<std::optional<LogPoint>> TellingPoint(const WalLayout& layout, const ShippedLog& shipped, Lsn from,
                                             Lsn end) {
  const Lsn segment_end = layout.SegmentStart(from - 1) + layout.segment_bytes;
  const auto last = TRY(shipped.point_from(std::min(segment_end, end)));
  return last && last->lsn <= segment_end ? last : shipped.point_from(from);
}

// The remembered points beyond `start` that are known to be of the plant's present history. A fork leaves
// that true only of an earlier timeline, as far as the plant followed it.
std::vector<LogPoint> RememberedAfter(Lsn start, const WalDirectory& wal, const ShippedLog& shipped) {
  std::vector<LogPoint> points;
  for (const auto& [point, before_fork] : shipped.remembered) {
    if (point.lsn <= start) continue;
    if (!before_fork || (point.timeline < shipped.timeline &&
                         SpanHolding(wal.spans, point.lsn - 1).timeline == point.timeline))
      points.push_back(point);
  }
  return points;
}

// Reads from `from` on, record by record, until the WAL is proven to be that which was shipped at or after
// the range's end. That says nothing of a file further back, which another server may have replaced, so
// whatever was shipped of the range is compared too.
Result<> ProveShipped(WalDirectory& wal, Lsn from, const Interval& range, const ShippedLog& shipped) {
  const Lsn end = range.upper();
  LogCutter reader(wal.layout, from, {}, UINT64_MAX);
  const auto differs = [&](const LogPoint& point) {
    return Fail(fmt::format("the WAL in {} is not what the sender shipped before {}", wal.directory.string(),
                            FormatLsn(point.lsn)),
                kOtherServer);
  };
  const auto here = [&] {
    return reader.hasher().point(SpanHolding(wal.spans, reader.received() - 1).timeline);
  };
  Intervals unchecked(range);
  // A digest covers its own segment so far, and the one before if the sender has read that.
  const auto note_checked = [&](const LogPoint& point) {
    const Lsn earlier = point.digest.previous == kUnknownHash ? 0 : wal.layout.segment_bytes;
    unchecked -= Interval(wal.layout.SegmentStart(point.lsn - 1) - earlier, point.lsn);
  };
  const std::vector<LogPoint> remembered = RememberedAfter(range.lower(), wal, shipped);
  auto due = remembered.begin();
  const auto read_to = [&](Lsn goal) -> Result<LogPoint> {
    while (reader.received() < goal) {
      TRY(wal.Feed(reader, due == remembered.end() ? goal : std::min(goal, due->lsn)));
      wal.proven[wal.layout.SegmentStart(reader.received() - 1)] = reader.hasher().point(0);
      if (due == remembered.end() || due->lsn != reader.received()) continue;
      if (Compare(here(), *due) == Kinship::kDiffers) return differs(*due);
      note_checked(*due++);
    }
    return here();
  };
  for (Lsn next = range.lower() + 1; next < end;) {
    const auto point = TRY(TellingPoint(wal.layout, shipped, next, end));
    if (!point || point->lsn >= end) break;
    if (Compare(TRY(read_to(point->lsn)), *point) == Kinship::kDiffers) return differs(*point);
    note_checked(*point);
    next = point->lsn + 1;
  }
  for (Lsn next = end; const auto point = TRY(shipped.point_from(next)); next = point->lsn + 1) {
    Kinship kinship = Kinship::kUnproven;
    // The point's own segment may not have been archived yet.
    if (const Lsn first = wal.layout.SegmentStart(point->lsn - 1); first >= next)
      kinship = CompareAcross(TRY(read_to(first)), *point);
    if (kinship == Kinship::kUnproven) kinship = Compare(TRY(read_to(point->lsn)), *point);
    if (kinship == Kinship::kDiffers) return differs(*point);
    note_checked(*point);
    if (kinship == Kinship::kUnproven) continue;
    if (unchecked.empty() || shipped.trusts_files) return {};
    return Fail(
        fmt::format(
            "the sender has no digest of {}, so it cannot tell whether another server has overwritten it",
            wal.PathOf(wal.layout.SegmentStart(unchecked.begin()->lower())).string()),
        "give the running primary's pg_wal. Or, if the archive_command refuses to overwrite a file, add "
        "--trust-archive");
  }
  return Fail(
      fmt::format("the sender has shipped nothing from {} on that proves these files to be the plant's",
                  FormatLsn(end)),
      "export once it has shipped a commit from there on, or give an earlier --to");
}

}  // namespace

Result<> FrameWalFiles(Disk& disk, const Path& directory, const Interval& range, const ShippedLog& shipped,
                       RunWriter writer, WallTime time, const std::function<Result<>(const Frame&)>& emit) {
  WalDirectory wal = TRY(Survey(disk, directory, shipped, range.upper()));
  const WalLayout& layout = wal.layout;
  const Lsn start = layout.SegmentStart(range.lower());
  if (start < 2 * Lsn{layout.segment_bytes}) return Fail("pgdiode never ships a cluster's first WAL segment");
  const Lsn from = TRY(wal.AnchorSegment(start));
  // First, since even a draft that is cut short can be imported.
  TRY(ProveShipped(wal, from, Interval(start, range.upper()), shipped));
  LogCutter cutter(layout, from, {}, start);
  Timeline noted = 0;
  while (cutter.record_end() < range.upper()) {
    const Lsn at = cutter.received();
    const TimelineSpan span = SpanHolding(wal.spans, at);
    // Past the range, go gently: only the record that spans its end is wanted, and the WAL may end soon
    // after.
    TRY(wal.Feed(cutter, at < range.upper() ? std::min(range.upper(), at + kPiece) : at + 8 - at % 8));

    const bool last = cutter.received() == span.end || cutter.record_end() >= range.upper();
    while (cutter.Full(writer) || (last && cutter.Ready())) {
      FrameNotes notes;
      if (std::exchange(noted, span.timeline) != span.timeline && span.timeline > 1) {
        notes.history = TRY(ReadArchived(disk, directory / HistoryName(span.timeline), kMaxHistoryBytes));
      }
      TRY(emit(TRY(cutter.Cut(writer, notes, time))));
    }
    if (cutter.received() == span.end && cutter.Unshipped())
      return Fail(fmt::format("timeline {} ends inside a record", span.timeline));
  }
  return {};
}

}  // namespace pgdiode
