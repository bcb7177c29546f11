// Positions in the log, read from a standby's data directory.
#pragma once

#include "base/disk.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// Where the standby would begin to replay, even after a power cut. A copy of it begins there too. 0 if
// unknown.
Lsn RestartPoint(const Path& pgdata);

// Notes that the standby has been given the WAL up to there. It counts until the machine restarts, since
// after that the mirror itself may have lost the last of it.
Result<> NoteGiven(const Path& pgdata, Lsn given);

// That position, or 0 if the note does not count.
Lsn GivenInThisBoot(const Path& pgdata);

// How far a standby's data files reach, or that note. It never passes what the standby was given.
Lsn EndOfStandby(const Path& pgdata);

}  // namespace pgdiode
