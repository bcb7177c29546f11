// What global/pg_control and backup_label say of a standby's files.
#pragma once

#include "base/disk.h"
#include "wal/lsn.h"

namespace pgdiode {

// An Error::code: the files are wrong or cannot be proven right, and no retry will change that.
inline constexpr const char* kDamaged = "damaged";
tl::unexpected<Error> FailDamaged(std::string message);

struct ControlFile {
  uint64_t system_id = 0;
  uint32_t catalog_version = 0;
  Lsn redo = 0;  // Replay starts here. All that came before is in the files.
  bool unstarted_copy = false;
  bool in_recovery = false;
  bool has_checksums = false;
};

// Both fail with kDamaged if the bytes are not such a file.
Result<ControlFile> ParseControlFile(ByteView bytes, std::optional<std::string_view> backup_label);
// Safe while the standby runs.
Result<ControlFile> ReadControlFile(const Path& pgdata);

// For a stopped standby whose pages all have checksums. One sector changes, so a crash cannot tear it.
Result<> DeclareChecksums(const Path& pgdata);

}  // namespace pgdiode
