#include "pagestore/page_map_file.h"

#include <spdlog/spdlog.h>

#include "pagestore/control_file.h"
#include "pagestore/flat_manifest.h"

namespace pgdiode {
namespace {

constexpr uint64_t kLeastGrowthBytes = 1 << 20;  // Of the catalog, before it is written afresh.
constexpr uint8_t kMaxDepth = 3;                 // Each level has 1/455 of the bytes of the one below.

// Nothing if the array ends sooner.
std::optional<Bytes> ReadPart(const PagedBytes& array, size_t offset, size_t size) {
  if (offset + size > array.size()) return std::nullopt;
  Bytes part(size);
  array.Read(offset, part);
  return part;
}

// No array is longer than the file.
std::optional<PagedBytes> ParseRoot(BlockCache& blocks, ByteView root, uint64_t file_bytes) {
  ByteReader head(root);
  const uint8_t depth = head.U8();
  Bytes places(head.rest().begin(), head.rest().end());
  for (uint8_t level = 0; level <= kMaxDepth; ++level) {
    ByteReader in(places);
    std::optional<PagedBytes> array = PagedBytes::Parse(blocks, in);
    if (!array || array->size() > file_bytes) break;
    if (level == depth) return array;
    blocks.file()->ProtectUsedBlocks();  // Nothing retains this level, but the root leads through it.
    places = PagedArray<uint8_t>(*array).ToVector();
  }
  return std::nullopt;
}

}  // namespace

Result<Manifest> PageMapFile::Load(BlockCache::Ptr blocks) {
  Manifest manifest({}, std::move(blocks));
  // It goes before the page map is first used, so a page map beside it is never newer.
  if (disk_.Exists(OldPath())) {
    TRY(Create(manifest));
    TRY(ReadManifestFile(disk_, OldPath(), manifest));
    TRY(Save(manifest));
    return manifest;
  }
  if (!Exists()) return FailDamaged(path_.filename().string() + " is missing, so nothing can be checked");
  const std::shared_ptr<File> file = TRY(disk_.Open(path_, Disk::Mode::kWrite));
  BlockCache& cache = manifest.blocks();
  cache.Attach({file, path_});
  const Bytes root = TRY(cache.file()->ReadRoot());
  std::optional<PagedBytes> catalog = ParseRoot(cache, root, TRY(file->Size()));
  size_t at = 0;
  do {
    const std::optional<Bytes> size = catalog ? ReadPart(*catalog, at, sizeof(uint32_t)) : std::nullopt;
    const auto batch = size ? ReadPart(*catalog, at + size->size(), ByteReader(*size).U32()) : std::nullopt;
    TRY(cache.Check());
    if (!batch || !manifest.Merge(*batch)) return FailDamaged(path_.filename().string() + " is malformed");
    if (at == 0) first_batch_bytes_ = batch->size();
    at += sizeof(uint32_t) + batch->size();
  } while (at < catalog->size());
  catalog_ = std::move(*catalog);
  cache.file()->ProtectUsedBlocks();
  is_draft_ = false;
  return manifest;
}

Result<> PageMapFile::Create(Manifest& manifest) {
  TRY(disk_.Remove(DraftPath()));
  manifest.blocks().Attach({TRY(disk_.Open(DraftPath(), Disk::Mode::kWrite)), path_});
  catalog_ = {};
  is_draft_ = true;
  return {};
}

Result<> PageMapFile::Save(Manifest& manifest) {
  if (!is_draft_ && !disk_.Exists(path_)) return FailDamaged(path_.filename().string() + " is missing");
  BlockCache& cache = manifest.blocks();
  TRY(cache.Flush());
  const bool afresh = catalog_.size() == 0 || catalog_.size() > 2 * first_batch_bytes_ + kLeastGrowthBytes;
  Bytes batch;
  ByteWriter(batch).Sized(afresh ? manifest.EncodeWhole() : manifest.EncodeChanges());

  // Each further level holds the places of the blocks of the one before, until those fit in the root.
  std::vector<PagedBytes> levels = {afresh ? PagedBytes() : catalog_};
  levels[0].Write(cache, levels[0].size(), batch);
  Bytes root;
  for (;; levels.emplace_back().Write(cache, 0, ByteView(root).subspan(1))) {
    TRY(cache.Check());
    TRY(cache.Flush());
    root = {static_cast<uint8_t>(levels.size() - 1)};
    ByteWriter out(root);
    levels.back().Encode(out);
    if (root.size() <= BlockFile::kMaxRootBytes) break;
  }
  TRY(cache.file()->Commit(root));

  // A restore may have put another file under the name, and each standby opens the file by that name.
  if (!is_draft_ && !TRY(cache.file()->SharesRootWith(*TRY(disk_.Open(path_, Disk::Mode::kRead))))) {
    spdlog::warn("{} was replaced while the mirror ran, so the mirror writes it again", path_.string());
    TRY(disk_.Remove(DraftPath()));
    TRY(cache.file()->MoveTo(TRY(disk_.Open(DraftPath(), Disk::Mode::kWrite))));
    is_draft_ = true;
  }
  if (is_draft_) {
    if (disk_.Exists(DraftPath())) TRY(disk_.Rename(DraftPath(), path_));
    TRY(disk_.SyncDirectory(path_.parent_path()));
    TRY(disk_.Remove(OldPath()));
    TRY(disk_.SyncDirectory(path_.parent_path()));
    is_draft_ = false;
  }
  catalog_ = std::move(levels[0]);
  if (afresh) first_batch_bytes_ = batch.size();
  manifest.ForgetChanges();
  return {};
}

}  // namespace pgdiode
