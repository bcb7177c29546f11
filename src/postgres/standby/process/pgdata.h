// Positions in the log, read from a standby's data directory.
#pragma once

#include "base/disk.h"
#include "postgres/wal/lsn.h"

namespace pgdiode {

// Where the standby would begin to replay after a crash, which is also where a copy of it begins. 0 if
// unknown.
Lsn RestartPoint(const Path& pgdata);

// How far a stopped standby's pg_wal or data files reach, looking at pg_wal from `from`. It passes
// what the standby was given only if a last segment switch is missing from pg_wal.
Lsn EndOfStandby(const Path& pgdata, const WalLayout& layout, Lsn from);

}  // namespace pgdiode
