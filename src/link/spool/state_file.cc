#include "link/spool/state_file.h"

#include <spdlog/spdlog.h>

namespace pgdiode {
namespace {

constexpr std::string_view kMagic = "pgdiode";
constexpr uint8_t kVersion = 1;
constexpr uint64_t kMaxStateBytes = 1 << 30;  // A mirror notes 50 bytes for each file of its standby.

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

Result<std::optional<Bytes>> LoadState(Disk& disk, const Path& path) {
  if (!disk.Exists(path)) return std::nullopt;
  const std::string record = TRY(disk.ReadFile(path, kMaxStateBytes));
  const auto content = TRY(UnwrapRecord(AsBytes(record), path));
  if (content) return Bytes(content->begin(), content->end());
  spdlog::error("{} is damaged, and is treated as lost", path.string());
  return std::nullopt;
}

}  // namespace pgdiode
