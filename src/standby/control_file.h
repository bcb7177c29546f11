// What a data directory of PostgreSQL 14 to 18 says about its own recovery.
#pragma once

#include <string>
#include <string_view>

#include "base/disk.h"
#include "wal/lsn.h"

namespace pgdiode {

// Offsets in pg_control.
enum class ControlField : uint8_t {
  kRedo = 40,               // checkPointCopy.redo: where the next start begins its replay.
  kMinRecoveryPoint = 136,  // How far the changes in the data files may reach.
  kBackupStart = 152,       // Of a base copy that has been started and is not yet consistent. Otherwise 0.
  kBackupEnd = 160,         // The same, if the copy is of a standby.
};

// 0 if it cannot be read.
Lsn ReadControlField(const Path& pgdata, ControlField field);

// The first word after "`name`: " in backup_label, which a base copy has until its first start. Or nothing.
std::string ReadLabelField(const Path& pgdata, std::string_view name);

}  // namespace pgdiode
