#include "ops/commission/wal_sample.h"

#include <bit>

#include "codec/packing/pack_wal.h"
#include "pgformat/commit_record.h"
#include "primary/backup/archived_file.h"

namespace pgdiode {
namespace {

constexpr uint64_t kFrameIntervalUs = 1000;  // Commits that are closer than this share a frame.
constexpr size_t kMostFrameWal = 1 << 20;
constexpr size_t kLongestCommit = 1 << 20;

struct Segment {
  std::string name;
  PageHeader header;
};

// Nothing for any other file, such as one that has been renamed to be written again.
Result<std::optional<Segment>> ReadSegmentHeader(Disk& disk, const Path& directory, const std::string& name) {
  constexpr size_t kNameSize = 24;
  if (name.size() != kNameSize || name.find_first_not_of("0123456789ABCDEF") != std::string::npos)
    return std::nullopt;
  const std::string bytes = TRY(ReadArchived(disk, directory / name, sizeof(PageHeader)));
  if (bytes.size() < sizeof(PageHeader)) return std::nullopt;
  const auto header = LoadNative<PageHeader>(AsBytes(bytes), 0);
  const WalLayout& layout = header.layout;
  const bool sound = std::has_single_bit(layout.segment_bytes) && layout.segment_bytes >= 1 << 20 &&
                     layout.segment_bytes <= 1 << 30 && std::has_single_bit(layout.page_bytes) &&
                     layout.page_bytes >= 1 << 10 && layout.page_bytes <= 1 << 16 &&
                     header.address % layout.segment_bytes == 0;
  // The name's timeline can be later than the first page's.
  if (!sound || layout.FileName(0, header.address).substr(8) != name.substr(8)) return std::nullopt;
  return Segment{name, header};
}

// The newest segments that follow each other, the oldest first.
Result<std::vector<Segment>> NewestSegments(Disk& disk, const Path& directory) {
  std::vector<std::string> names = TRY(disk.List(directory));
  std::ranges::sort(names, std::greater());
  std::vector<Segment> found;
  for (const std::string& name : names) {
    const auto segment = TRY(ReadSegmentHeader(disk, directory, ArchivedName(name)));
    if (!segment) continue;
    if (!found.empty()) {
      const PageHeader& next = found.back().header;
      if (segment->header.address >= next.address) continue;  // Of an earlier timeline.
      if (segment->header.layout != next.layout ||
          segment->header.address + next.layout.segment_bytes != next.address)
        break;
    }
    found.push_back(*segment);
    if (found.size() * segment->header.layout.segment_bytes >= WalSample::kMostBytes) break;
  }
  std::ranges::reverse(found);
  return found;
}

struct Commit {
  Lsn end = 0;
  uint64_t time = 0;           // In microseconds.
  uint64_t padding_bytes = 0;  // Before it.
};

// As far as `wal` is whole. The newest segment ends in zeros, or in what it held before.
std::vector<Commit> FindCommits(const PageHeader& first, ByteView wal) {
  std::vector<Commit> commits;
  RecordScanner scanner(first.layout, first.address);
  scanner.Gather(kLongestCommit);
  uint64_t padding_bytes = 0;
  (void)scanner.Feed(wal, [&](const WalRecord& record) {
    const RecordHeader header{.info = record.info, .rmid = record.rmid};
    if (header.SwitchesSegment()) padding_bytes += record.end - record.start - record.total_length;
    DecodedRecord decoded;
    if (!header.Commits() || !decoded.Decode(scanner.bytes(), {}) ||
        decoded.main_data().size() < sizeof(uint64_t))
      return;
    const auto time = LoadNative<uint64_t>(decoded.main_data(), 0);
    if (commits.empty() || time >= commits.back().time + kFrameIntervalUs)
      commits.push_back({record.end, time, padding_bytes});
  });
  return commits;
}

}  // namespace

Result<WalSample> SampleWal(Disk& disk, const Path& directory) {
  const std::vector<Segment> segments = TRY(NewestSegments(disk, directory));
  if (segments.empty())
    return Fail(directory.string() + " holds no WAL segments", "give the plant's pg_wal, or its WAL archive");
  const PageHeader& first = segments.front().header;
  std::string wal;
  for (const Segment& segment : segments)
    wal += TRY(ReadArchived(disk, directory / segment.name, first.layout.segment_bytes));
  const std::vector<Commit> commits = FindCommits(first, AsBytes(wal));
  if (commits.size() < 2) {
    return Fail(fmt::format("the newest WAL in {} has too few commits to go by", directory.string()),
                "try again once the plant has written for some minutes");
  }
  const uint64_t padding_bytes = commits.back().padding_bytes - commits.front().padding_bytes;
  WalSample sample{.bytes = commits.back().end - commits.front().end - padding_bytes,
                   .padding_bytes = padding_bytes,
                   .span = FromSeconds(static_cast<double>(commits.back().time - commits.front().time) / 1e6),
                   .frames = commits.size() - 1};
  Lsn at = commits.front().end;
  for (const Commit& commit : commits) {
    while (at < commit.end) {
      const Lsn limit = at + kMostFrameWal;
      const Lsn end = std::min(commit.end, limit - limit % first.layout.page_bytes);
      sample.packed_bytes +=
          PackWal(first.layout, at, AsBytes(wal).subspan(at - first.address, end - at)).size();
      at = end;
    }
  }
  return sample;
}

}  // namespace pgdiode
