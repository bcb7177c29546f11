// What global/pg_control and backup_label say of a standby's files.
#pragma once

#include "base/disk.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// An Error::code: the files are wrong or cannot be proven right, and no retry will change that.
inline constexpr const char* kDamaged = "damaged";
tl::unexpected<Error> FailDamaged(std::string message);

// LSNs in pg_control.
enum class ControlField : uint8_t {
  kCheckpoint,        // The record of the last restartpoint's checkpoint.
  kRedo,              // checkPointCopy.redo: where the next start begins its replay.
  kMinRecoveryPoint,  // How far the changes in the data files may reach.
  kBackupStart,       // Of a base copy that has been started and is not yet consistent. Otherwise 0.
  kBackupEnd,         // The same, if the copy is of a standby.
};

// 0 if it cannot be read.
Lsn ReadControlField(const Path& pgdata, ControlField field);

// The first word after "`name`: " in backup_label, which a base copy has until its first start. Or nothing.
std::string ReadLabelField(const Path& pgdata, std::string_view name);

// What the checks of its files need of both, with the CRC verified.
struct ControlFile {
  uint64_t system_id = 0;
  uint32_t catalog_version = 0;
  uint32_t crc = 0;
  Lsn redo = 0;           // Replay starts here. All that came before is in the files.
  Lsn reach = 0;          // Replay gets at least this far before anybody can read.
  uint64_t next_xid = 0;  // At its checkpoint, with the epoch.
  bool unstarted_copy = false;
  bool in_recovery = false;
  bool has_checksums = false;
  bool within_copy = false;  // Replay has yet to reach the copy's end, and `reach` may be too low.
  bool full_page_writes = true;
  bool keeps_commit_times = false;  // As far as replay has got.
};

// Both fail with kDamaged if the bytes are not such a file.
Result<ControlFile> ParseControlFile(ByteView bytes, std::optional<std::string_view> backup_label);
// Safe while the standby runs.
Result<ControlFile> ReadControlFile(const Path& pgdata);

// What was read of it before then outlives a power cut.
Result<> SyncControlFile(const Path& pgdata);

// For a stopped standby whose pages all have checksums. One sector changes, so a crash cannot tear it.
Result<> DeclareChecksums(const Path& pgdata);
// For a stopped standby whose replay will meet the record that switches them on. It would otherwise keep
// times for the commits before that, on pages that no record makes, and fail at every start.
Result<> SuspendCommitTimes(const Path& pgdata);
// Sets minRecoveryPointTLI, which is the last timeline that crash recovery follows.
Result<> SetRecoveryTimeline(const Path& pgdata, Timeline timeline);

}  // namespace pgdiode
