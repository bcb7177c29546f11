#include "pagestore/take_in.h"

#include <fcntl.h>

#include "base/fd.h"
#include "pagestore/checker.h"
#include "pagestore/control_file.h"
#include "pagestore/page_map_file.h"
#include "pagestore/seals.h"
#include "pagestore/slice_reader.h"
#include "pagestore/stamps.h"

namespace pgdiode {
namespace {

Path MarkOf(const Path& pgdata) { return pgdata.string() + ".kept"; }

// Only two bytes of each page change, so a torn write does no harm.
Result<> AddChecksums(const Path& pgdata, const Slice& slice, MutableBytes pages) {
  const uint32_t first_block = FileName::Of(slice.path).segment * kPagesPerSegment + slice.first_page;
  bool changed = false;
  for (uint32_t i = 0; i < pages.size() / kPageBytes; ++i)
    changed |= SetChecksum(pages.subspan(i * kPageBytes, kPageBytes), first_block + i);
  if (!changed) return {};
  return TRY(RealDisk().Open(pgdata / slice.path, Disk::Mode::kWrite))
      ->Write(slice.first_page * kPageBytes, pages);
}

// The disk works on many files at once, where a sync of each as it is done would wait for one after another.
Result<> WriteBack(const Path& file, bool wait) {
  const Fd fd(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd || (wait && fsync(fd.get()) != 0))
    return FailErrno("cannot sync " + file.string(), "check the disk");
  if (!wait) sync_file_range(fd.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return {};
}

Result<> RemoveHiddenSegments(const Path& pgdata) {
  std::map<std::string, uint64_t> sizes;
  for (const auto& [path, stamp] : TRY(ReadStamps(pgdata))) sizes[path] = stamp.bytes;
  for (const std::string& path : HiddenSegments(sizes)) {
    TRY(RealDisk().Remove(pgdata / path));
    TRY(RealDisk().SyncDirectory((pgdata / path).parent_path()));
  }
  return {};
}

// No map is believed, and an earlier attempt may have mended them. A sum beyond the file's end is of an
// earlier pass of the copy.
Result<> CheckSum(const Slice& slice, const PieceSums& sums) {
  const FileName name = FileName::Of(slice.path);
  if (slice.bytes.empty() || (name.has_pages() && name.kind != FileName::kPages)) return {};
  const uint32_t index = slice.first_page / Slice::kPages;
  const std::optional<uint32_t> sum = sums.Find(std::string(slice.path), index);
  if (!sum || *sum == Crc32c(slice.bytes)) return {};
  return FailDamaged(fmt::format("MiB {} of {} has changed on this disk", index, slice.path));
}

void LearnVisible(Manifest& manifest, std::string_view path, const std::vector<PieceMap>& pieces) {
  PagedArray<PageTag>& known = manifest.Edit(path).tags;
  std::vector<PageTag> tags = known.ToVector();
  for (size_t page = 0; page < std::min(tags.size(), pieces.size() * kPagesPerPiece); ++page) {
    if (pieces[page / kPagesPerPiece][page % kPagesPerPiece]) tags[page] &= ~kNotAllVisible;
  }
  known.Write(manifest.blocks(), 0, tags);
}

Result<> LearnPrepared(const Path& pgdata, PreparedTransactions& prepared) {
  const Path directory = pgdata / kPreparedDirectory;
  for (const std::string& name : TRY(RealDisk().List(directory))) {
    if (name.find_first_not_of("0123456789ABCDEF") != std::string::npos) continue;
    if (!prepared.Learn(AsBytes(TRY(RealDisk().ReadFile(directory / name, UINT32_MAX)))))
      return FailDamaged(fmt::format("{}/{} fails its checksum", kPreparedDirectory, name));
  }
  return {};
}

}  // namespace

std::vector<std::string> HiddenSegments(const std::map<std::string, uint64_t>& sizes) {
  const auto is_full = [&](const std::string& path) {
    const auto found = sizes.find(path);
    return found != sizes.end() && found->second >= uint64_t{kPagesPerSegment} * kPageBytes;
  };
  std::vector<std::string> hidden;
  for (const auto& [path, size] : sizes) {
    const FileName name = FileName::Of(path);
    if (!name.has_pages()) continue;
    uint32_t full = 0;
    while (full < name.segment && is_full(SegmentOfFork(name.fork, full))) ++full;
    if (full < name.segment) hidden.push_back(path);
  }
  return hidden;
}

Result<> TakeIn(const Path& pgdata, const OnBytes& progress, const std::stop_token& stop, KnownTags known,
                const PieceSums& sums, const VisiblePages& visible) {
  const ControlFile control = TRY(ReadControlFile(pgdata));
  const Provenance provenance = control.unstarted_copy ? Provenance::kPlant : Provenance::kInherited;
  Manifest manifest({.system_id = control.system_id,
                     .position = control.redo,
                     .unproven = provenance == Provenance::kInherited,
                     .full_page_writes = control.full_page_writes,
                     .commit_times_from = control.keeps_commit_times ? std::optional<Lsn>(0) : std::nullopt,
                     .map_only_after = visible.empty() ? 0 : control.redo});
  PageMapFile page_map(RealDisk(), pgdata);
  TRY(page_map.Create(manifest));
  TRY(LearnPrepared(pgdata, manifest.prepared()));
  if (control.unstarted_copy) TRY(RemoveHiddenSegments(pgdata));
  const FileStamps files = TRY(ReadStamps(pgdata));
  std::vector<std::string_view> paths;
  uint64_t total = 0;
  for (const auto& [path, stamp] : files) {
    // Replay would not write to what is left of those.
    if (!control.keeps_commit_times && path.starts_with(kCommitTimes)) continue;
    paths.push_back(path);
    total += stamp.bytes;
  }
  std::ranges::reverse(paths);
  std::stable_partition(paths.begin(), paths.end(),
                        [](std::string_view path) { return !path.ends_with("_vm"); });

  SliceReader reader(pgdata);
  std::set<std::string> doubtful;
  uint64_t done = 0;
  for (const std::string_view path : paths) {
    const bool has_pages = FileName::Of(path).has_pages();
    const auto [tags, seals] = TRY(known.Take(path));
    const bool same_size = tags.size() * kPageBytes == files.at(std::string(path)).bytes;
    for (uint32_t page = 0; page < kPagesPerSegment; page += Slice::kPages) {
      if (stop.stop_requested()) return Fail("stopping");
      if (same_size && page < tags.size() && tags[page] != kUnlearnedTag) {
        const size_t count = std::min<size_t>(Slice::kPages, tags.size() - page);
        manifest.Edit(path).tags.Write(manifest.blocks(), page, std::span(tags).subspan(page, count));
        for (uint32_t index = page; index < std::min(page + count, seals.size()); ++index) {
          if (seals[index] != PageSeal()) SetSeal(manifest, path, index, seals[index]);
        }
        if (count < Slice::kPages) break;
        continue;
      }
      const Slice slice = TRY(reader.Read(path, page, SliceReader::From::kCache));
      TRY(CheckSum(slice, sums));
      if (has_pages && !control.has_checksums)
        TRY(AddChecksums(pgdata, slice, reader.buffer().first(slice.bytes.size())));
      if (!Learn(manifest, slice, provenance)) doubtful.emplace(path);
      // A bit that the plant set after it read the table's page comes again in the WAL.
      const auto mended =
          path.ends_with("_vm") ? MendTornPages(manifest, slice) : std::map<uint32_t, Bytes>();
      TRY(manifest.blocks().Check());
      TRY(WritePages(pgdata / path, mended));
      progress(done += slice.bytes.size(), total);
      if (!has_pages || slice.bytes.size() < Slice::kBytes) break;
    }
    if (const auto found = visible.find(path); found != visible.end())
      LearnVisible(manifest, path, found->second);
    if (!control.has_checksums) TRY(WriteBack(pgdata / path, /*wait=*/false));
    TRY(manifest.blocks().Trim());
  }
  for (const std::string_view path : paths) {
    if (!control.has_checksums) TRY(WriteBack(pgdata / path, /*wait=*/true));
  }

  const WallTime now = WallNow();
  CheckNotes notes{
      .stamps = TRY(ReadStamps(pgdata)), .settled = control.redo, .scrub_began = now, .scrub_ended = now};
  for (const std::string& path : doubtful) notes.stamps.erase(path);
  TRY(notes.Save(RealDisk(), pgdata));
  TRY(page_map.Save(manifest));
  return MarkTakenIn(pgdata);
}

Result<> TakeInFromSibling(const Path& pgdata, const ByteSource& flat_manifest) {
  Manifest manifest;
  PageMapFile page_map(RealDisk(), pgdata);
  TRY(page_map.Create(manifest));
  if (const Result<> read = ImportFlat(flat_manifest, manifest); !read)
    return read.error().code == kDamaged ? Fail("it sent no manifest of its files") : read;
  TRY(RemoveHiddenSegments(pgdata));
  TRY(CheckNotes::Discard(RealDisk(), pgdata));
  TRY(page_map.Save(manifest));
  return MarkTakenIn(pgdata);
}

bool WasTakenIn(const Path& pgdata) { return RealDisk().Exists(MarkOf(pgdata)); }

Result<> MarkTakenIn(const Path& pgdata) {
  return WasTakenIn(pgdata) ? Result<>() : RealDisk().ReplaceFile(MarkOf(pgdata), "");
}

}  // namespace pgdiode
