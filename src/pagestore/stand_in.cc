#include "pagestore/stand_in.h"

#include "link/spool/state_file.h"
#include "pagestore/comparison.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

constexpr const char* kUndoPath = "pg_wal/pgdiode.undo";
constexpr const char* kNextUndoPath = "pg_wal/pgdiode.next-undo";

}  // namespace

std::optional<StandInHeader> ParseStandIn(ByteView bytes, const ControlFile& control) {
  if (bytes.size() < sizeof(StandInHeader) || control.within_copy) return std::nullopt;
  const auto header = LoadNative<StandInHeader>(bytes, 0);
  if (header.crc != Crc32c(bytes.subspan(sizeof header.crc)) ||
      (header.version != StandInHeader::kVersion && header.version != StandInHeader::kUnsyncedVersion) ||
      header.control_crc != control.crc || header.position != control.reach)
    return std::nullopt;
  return header;
}

std::optional<StandInHeader> ReadStandIn(const Path& pgdata, const ControlFile& control) {
  return ParseStandIn(AsBytes(RealDisk().ReadFile(pgdata / kStandInPath).value_or("")), control);
}

bool HasLengthAt(const Manifest& manifest, Lsn position, const std::string& path, const FileStamp& stamp) {
  const FileName name = FileName::Of(path);
  const Expectation* file = manifest.Find(path);
  if (name.kind != FileName::kPages || file == nullptr || IsUnlogged(manifest, name)) return true;
  const uint64_t pages = stamp.bytes / kPageBytes;
  const std::optional<uint32_t> later_cut = manifest.UnsettledFrom(path);
  if (!later_cut && pages > file->tags.size()) return false;
  const std::map<uint32_t, PageTag> earlier = file->undo.TagsAt(position);
  for (uint64_t index = pages; index < std::min<uint64_t>(file->tags.size(), later_cut.value_or(UINT32_MAX));
       ++index) {
    const auto changed = earlier.find(index);
    if ((changed != earlier.end() ? changed->second : file->tags[index] & ~kNotAllVisible) != kZeroTag)
      return false;
  }
  return true;
}

Result<> DraftTagUndo(const Path& pgdata, const Manifest& manifest) {
  return SaveState(RealDisk(), pgdata / kNextUndoPath, manifest.EncodeUndo());
}

Result<> KeepTagUndo(const Path& pgdata) {
  return RealDisk().Rename(pgdata / kNextUndoPath, pgdata / kUndoPath);
}

void LoadTagUndo(const Path& pgdata, Manifest& manifest) {
  for (const char* path : {kNextUndoPath, kUndoPath}) {
    if (const auto saved = LoadState(RealDisk(), pgdata / path); saved && *saved)
      manifest.RestoreUndo(**saved);
  }
}

}  // namespace pgdiode
