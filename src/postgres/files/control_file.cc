#include "postgres/files/control_file.h"

#include <bit>
#include <sstream>

#include "base/thread.h"
#include "postgres/files/page.h"
#include "postgres/wal/native.h"

namespace pgdiode {
namespace {

// Offsets in catalog/pg_control.h, for PostgreSQL 14 to 18.
constexpr size_t kVersion = 8, kCatalogVersion = 12, kState = 16, kFullPageWrites = 56, kNextXid = 64;
constexpr size_t kCommitTimesKept = 200;
constexpr size_t kBlockSize = 216, kSegmentBlocks = 220, kChecksumVersion = 252;
constexpr size_t kSectorBytes = 512;
constexpr uint32_t kShutDownInRecovery = 2, kInArchiveRecovery = 5;
constexpr const char* kName = "global/pg_control";

size_t CrcOffset(ByteView bytes) { return LoadNative<uint32_t>(bytes, kVersion) >= 1800 ? 292 : 288; }

Result<ControlFile> ReadOnce(const Path& pgdata) {
  Disk& disk = RealDisk();
  if (!disk.Exists(pgdata / kName)) return FailDamaged(fmt::format("{} is missing", kName));
  // The server puts the label's checkpoint in pg_control before it renames the label.
  std::optional<std::string> label;
  if (disk.Exists(pgdata / "backup_label")) label = TRY(disk.ReadFile(pgdata / "backup_label"));
  return ParseControlFile(AsBytes(TRY(disk.ReadFile(pgdata / kName))), label);
}

template <typename T>
Result<> SetField(const Path& pgdata, size_t offset, T value) {
  const auto file = TRY(RealDisk().Open(pgdata / kName, Disk::Mode::kWrite));
  Bytes bytes(kSectorBytes);
  TRY(file->Read(0, bytes));
  TRY(ParseControlFile(bytes, std::nullopt));
  StoreNative(bytes, offset, value);
  StoreNative(bytes, CrcOffset(bytes), Crc32c(ByteView(bytes).first(CrcOffset(bytes))));
  TRY(file->Write(0, bytes));
  return file->Sync();
}

}  // namespace

Lsn ReadControlField(const Path& pgdata, ControlField field) {
  std::array<uint8_t, sizeof(Lsn)> bytes{};
  const auto file = RealDisk().Open(pgdata / kName, Disk::Mode::kRead);
  return file && (*file)->Read(static_cast<uint64_t>(field), bytes) ? std::bit_cast<Lsn>(bytes) : 0;
}

std::string ReadLabelField(const Path& pgdata, std::string_view name) {
  const std::string key = std::string(name) + ": ";
  std::istringstream label(RealDisk().ReadFile(pgdata / "backup_label").value_or(""));
  for (std::string line; std::getline(label, line);) {
    if (line.starts_with(key)) return line.substr(key.size(), line.find(' ', key.size()) - key.size());
  }
  return {};
}

tl::unexpected<Error> FailDamaged(std::string message) {
  return Fail(Error{std::move(message), {}, kDamaged});
}

Result<ControlFile> ParseControlFile(ByteView bytes, std::optional<std::string_view> backup_label) {
  if (bytes.size() < kSectorBytes ||
      LoadNative<uint32_t>(bytes, CrcOffset(bytes)) != Crc32c(bytes.first(CrcOffset(bytes)))) {
    return FailDamaged(fmt::format("{} fails its checksum", kName));
  }
  if (LoadNative<uint32_t>(bytes, kBlockSize) != kPageBytes ||
      LoadNative<uint32_t>(bytes, kSegmentBlocks) != kPagesPerSegment) {
    return Fail("the plant's PostgreSQL was built with an unusual size of block or segment",
                "only 8 kB blocks in 1 GB segments can be mirrored");
  }
  const auto state = LoadNative<uint32_t>(bytes, kState);
  ControlFile control{
      .system_id = LoadNative<uint64_t>(bytes, 0),
      .catalog_version = LoadNative<uint32_t>(bytes, kCatalogVersion),
      .redo = LoadNative<Lsn>(bytes, static_cast<size_t>(ControlField::kRedo)),
      .reach = LoadNative<Lsn>(bytes, static_cast<size_t>(ControlField::kMinRecoveryPoint)),
      .next_xid = LoadNative<uint64_t>(bytes, kNextXid),
      .in_recovery = state == kShutDownInRecovery || state == kInArchiveRecovery,
      .has_checksums = LoadNative<uint32_t>(bytes, kChecksumVersion) != 0,
      .within_copy =
          backup_label || LoadNative<Lsn>(bytes, static_cast<size_t>(ControlField::kBackupStart)) != 0,
      .full_page_writes = bytes[kFullPageWrites] != 0,
      .keeps_commit_times = bytes[kCommitTimesKept] != 0};
  if (!backup_label) return control;

  constexpr std::string_view kField = "START WAL LOCATION: ";
  const std::string_view rest = backup_label->substr(backup_label->starts_with(kField) ? kField.size() : 0);
  const Result<Lsn> start = ParseLsn(rest.substr(0, rest.find(' ')));
  if (!start) return FailDamaged("backup_label does not say where replay starts");
  control.redo = *start;
  control.unstarted_copy = true;
  return control;
}

Result<ControlFile> ReadControlFile(const Path& pgdata) {
  // A read can overlap the server's write.
  for (int tries = 1;; ++tries, Sleep(20ms, {})) {
    if (auto control = ReadOnce(pgdata); control || tries == 5) return control;
  }
}

Result<> SyncControlFile(const Path& pgdata) {
  return TRY(RealDisk().Open(pgdata / kName, Disk::Mode::kRead))->Sync();
}

Result<> DeclareChecksums(const Path& pgdata) { return SetField<uint32_t>(pgdata, kChecksumVersion, 1); }

Result<> SuspendCommitTimes(const Path& pgdata) { return SetField<uint8_t>(pgdata, kCommitTimesKept, 0); }

}  // namespace pgdiode
