#pragma once

#include "base/disk.h"
#include "wal/lsn.h"

namespace pgdiode {

struct HeldWal {
  Lsn end = 0;         // It never passes what the standby was given.
  Lsn padded_end = 0;  // As PostgreSQL counts, which after a switch is the end of the segment.
};

// How far the whole records in a stopped standby's pg_wal reach, looking from the segment that holds `from`.
// 0 if there are none.
HeldWal EndOfHeldWal(Disk& disk, const Path& pg_wal, const WalLayout& layout, Lsn from);

}  // namespace pgdiode
