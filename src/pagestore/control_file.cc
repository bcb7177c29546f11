#include "pagestore/control_file.h"

#include <sstream>

#include "base/thread.h"
#include "pagestore/page.h"
#include "pgformat/format.h"
#include "pgformat/native.h"
#include "pgformat/versions.h"

namespace pgdiode {
namespace {

constexpr size_t kSectorBytes = 512;
constexpr const char* kName = "global/pg_control";

const pg::ControlFileLayout& LayoutOf(ByteView bytes) {
  return pg::LayoutOfControlFile(LoadNative<pg::ControlFileData>(bytes, 0).pg_control_version);
}

size_t CrcOffset(ByteView bytes) { return LayoutOf(bytes).crc; }

Result<ControlFile> ReadOnce(const Path& pgdata) {
  Disk& disk = RealDisk();
  if (!disk.Exists(pgdata / kName)) return FailDamaged(fmt::format("{} is missing", kName));
  // The server puts the label's checkpoint in pg_control before it renames the label.
  std::optional<std::string> label;
  if (disk.Exists(pgdata / "backup_label")) label = TRY(disk.ReadFile(pgdata / "backup_label"));
  return ParseControlFile(AsBytes(TRY(disk.ReadFile(pgdata / kName))), label);
}

template <typename T>
Result<> SetField(const Path& pgdata, size_t pg::ControlFileLayout::*field, T value, size_t beyond = 0) {
  const auto file = TRY(RealDisk().Open(pgdata / kName, Disk::Mode::kWrite));
  Bytes bytes(kSectorBytes);
  TRY(file->Read(0, bytes));
  TRY(ParseControlFile(bytes, std::nullopt));
  StoreNative(bytes, LayoutOf(bytes).*field + beyond, value);
  StoreNative(bytes, CrcOffset(bytes), Crc32c(ByteView(bytes).first(CrcOffset(bytes))));
  TRY(file->Write(0, bytes));
  return file->Sync();
}

}  // namespace

Lsn ReadControlField(const Path& pgdata, ControlField field) {
  std::array<uint8_t, kSectorBytes> bytes{};
  const auto file = RealDisk().Open(pgdata / kName, Disk::Mode::kRead);
  if (!file || !(*file)->Read(0, bytes)) return 0;
  switch (field) {
    case ControlField::kCheckpoint:
      return LoadNative<pg::ControlFileData>(bytes, 0).checkpoint;
    case ControlField::kRedo:
      return LoadNative<pg::ControlFileData>(bytes, 0).checkpoint_copy.redo;
    case ControlField::kMinRecoveryPoint:
      return LoadNative<Lsn>(bytes, LayoutOf(bytes).min_recovery_point);
    case ControlField::kBackupStart:
      return LoadNative<Lsn>(bytes, LayoutOf(bytes).backup_start_point);
    case ControlField::kBackupEnd:
      return LoadNative<Lsn>(bytes, LayoutOf(bytes).backup_end_point);
  }
  return 0;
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
  const pg::ControlFileLayout& layout = LayoutOf(bytes);
  if (LoadNative<uint32_t>(bytes, layout.blcksz) != kPageBytes ||
      LoadNative<uint32_t>(bytes, layout.relseg_size) != kPagesPerSegment) {
    return Fail("the plant's PostgreSQL was built with an unusual size of block or segment",
                "only 8 kB blocks in 1 GB segments can be mirrored");
  }
  const auto data = LoadNative<pg::ControlFileData>(bytes, 0);
  ControlFile control{
      .system_id = data.system_identifier,
      .catalog_version = data.catalog_version_no,
      .crc = LoadNative<uint32_t>(bytes, layout.crc),
      .redo = data.checkpoint_copy.redo,
      .reach = LoadNative<Lsn>(bytes, layout.min_recovery_point),
      .next_xid = LoadNative<uint64_t>(bytes, layout.next_xid),
      .in_recovery = data.state == pg::kDbShutdownedInRecovery || data.state == pg::kDbInArchiveRecovery,
      .has_checksums = LoadNative<uint32_t>(bytes, layout.data_checksum_version) != 0,
      .within_copy = backup_label || LoadNative<Lsn>(bytes, layout.backup_start_point) != 0,
      .full_page_writes = data.checkpoint_copy.full_page_writes != 0,
      .keeps_commit_times = bytes[layout.track_commit_timestamp] != 0};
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

Result<> DeclareChecksums(const Path& pgdata) {
  return SetField<uint32_t>(pgdata, &pg::ControlFileLayout::data_checksum_version, 1);
}

Result<> SetRecoveryTimeline(const Path& pgdata, Timeline timeline) {
  return SetField(pgdata, &pg::ControlFileLayout::min_recovery_point, timeline, /*beyond=*/sizeof(Lsn));
}

Result<> SuspendCommitTimes(const Path& pgdata) {
  return SetField<uint8_t>(pgdata, &pg::ControlFileLayout::track_commit_timestamp, 0);
}

}  // namespace pgdiode
