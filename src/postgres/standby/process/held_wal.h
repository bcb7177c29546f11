#pragma once

#include "base/disk.h"
#include "postgres/client/timeline_history.h"
#include "postgres/wal/lsn.h"

namespace pgdiode {

struct HeldWal {
  Lsn end = 0;         // It never passes what the standby was given.
  Lsn padded_end = 0;  // As PostgreSQL counts, which after a switch is the end of the segment.
};

// How far the whole records in a stopped standby's pg_wal reach, looking from the segment that holds `from`.
// 0 if there are none.
HeldWal EndOfHeldWal(Disk& disk, const Path& pg_wal, const WalLayout& layout, Lsn from);

// The walreceiver writes the segment in which a timeline begins again, from its start, under that timeline's
// name. These are the files where it was stopped before the switch point. PostgreSQL would prefer such a one
// to the whole file of the timeline before, and then refuse to start.
std::vector<Path> UnfinishedSwitches(Disk& disk, const Path& pg_wal, const WalLayout& layout,
                                     const std::vector<TimelineSpan>& history);

}  // namespace pgdiode
