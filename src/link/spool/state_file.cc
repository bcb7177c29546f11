#include "link/spool/state_file.h"

#include <spdlog/spdlog.h>

namespace pgdiode {
namespace {

constexpr std::string_view kMagic = "pgdiode";
constexpr uint8_t kVersion = 1;
constexpr uint64_t kMaxStateBytes = 1 << 30;  // A mirror notes 50 bytes for each file of its standby.

Result<> WriteInPlace(Disk& disk, const Path& path, ByteView record, size_t room) {
  const auto file = TRY(disk.Open(path, Disk::Mode::kWrite));
  const uint64_t size = TRY(file->Size());
  if (size < record.size()) return Fail("the record does not fit");
  TRY(file->Write(0, record));
  if (size < room) std::ignore = file->Write(size, Bytes(room - size));  // The next save tries again.
  TRY(file->Sync());
  // The replacement that made the file may have failed at this step.
  return disk.SyncDirectory(path.has_parent_path() ? path.parent_path() : ".");
}

// A file that is new, too small or unwritable is replaced whole.
Result<> Overwrite(Disk& disk, const Path& path, Bytes record, size_t room) {
  if (disk.Exists(path) && WriteInPlace(disk, path, record, room)) return {};
  record.resize(std::max(record.size(), room));
  return disk.ReplaceFile(path, AsText(record));
}

Result<Stored<Bytes>> RecordIn(const Stored<std::string>& file, const Path& path) {
  if (!file.content) return Stored<Bytes>{};
  if (const auto content = TRY(UnwrapRecord(AsBytes(*file.content), path)))
    return Stored<Bytes>{Bytes(content->begin(), content->end())};
  spdlog::error("{} is damaged, and is treated as lost", path.string());
  return Stored<Bytes>{.damaged = true};
}

}  // namespace

Bytes WrapRecord(ByteView content) {
  Bytes record;
  ByteWriter out(record);
  out.Raw(AsBytes(kMagic));
  out.U8(kVersion);
  out.Sized(content);
  out.U32(Crc32c(record));
  return record;
}

Result<std::optional<ByteView>> UnwrapRecord(ByteView bytes, const Path& path) {
  ByteReader in(bytes);
  const ByteView magic = in.Raw(kMagic.size());
  const uint8_t version = in.U8();
  const ByteView content = in.Sized();
  const ByteView checked = bytes.first(bytes.size() - in.rest().size());
  if (in.U32() != Crc32c(checked) || !in.ok() || AsText(magic) != kMagic) return std::nullopt;
  if (version != kVersion) {
    return Fail(fmt::format("{} has format version {}, and this release reads version {}", path.string(),
                            version, kVersion),
                "run the release that wrote it, or a later one");
  }
  return content;
}

Result<std::optional<uint64_t>> FindRecordEnd(File& file, uint64_t offset) {
  std::array<uint8_t, sizeof(uint32_t)> length{};
  TRY(file.Read(offset + kMagic.size() + sizeof kVersion, length));
  const uint64_t end = offset + WrapRecord({}).size() + ByteReader(length).U32();
  return end <= TRY(file.Size()) ? std::optional(end) : std::nullopt;
}

Result<> SaveState(Disk& disk, const Path& path, ByteView content) {
  return disk.ReplaceFile(path, AsText(WrapRecord(content)));
}

Result<Stored<std::string>> LoadFile(Disk& disk, const Path& path) {
  if (!disk.Exists(path)) return Stored<std::string>{};
  return Stored<std::string>{TRY(disk.ReadFile(path, kMaxStateBytes))};
}

Result<Stored<Bytes>> LoadRecord(Disk& disk, const Path& path) {
  return RecordIn(TRY(LoadFile(disk, path)), path);
}

Result<std::optional<Bytes>> LoadState(Disk& disk, const Path& path) {
  return TRY(LoadRecord(disk, path)).content;
}

Path TwinOf(const Path& ban) { return ban.string() + ".twin"; }

// The twin comes first, so it has the new record by the time that a power cut can tear the first file.
Result<> SaveBan(Disk& disk, const Path& path, ByteView content, size_t room) {
  const Bytes record = WrapRecord(content);
  TRY(Overwrite(disk, TwinOf(path), record, room));
  return Overwrite(disk, path, record, room);
}

Result<Stored<Bytes>> LoadBan(Disk& disk, const Path& path) {
  const Result<Stored<std::string>> file = LoadFile(disk, path);
  Stored<Bytes> first = file ? TRY(RecordIn(*file, path)) : Stored<Bytes>{};
  if (first.content) return first;
  Stored<Bytes> twin = TRY(LoadRecord(disk, TwinOf(path)));
  if (!file && !twin.content) return Fail(file.error());
  return twin.absent() ? first : twin;
}

}  // namespace pgdiode
