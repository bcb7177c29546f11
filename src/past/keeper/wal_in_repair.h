#pragma once

#include "mirror/sender_runs.h"
#include "mirror/sources.h"

namespace pgdiode {

struct LastPeriod {
  WallTime began;  // The time of its first frame.
  Lsn end = 0;
};

// Whether repair may yet give the receivers more of the WAL that leads from a vault's last period to `until`.
// It is judged in the plant's present history, whichever one the mirror's database is of. After a fork, that
// WAL begins before the period's end.
bool IsInRepair(const Outlook& outlook, const SenderRuns& runs, const LastPeriod& last, Lsn until,
                Instant now);

}  // namespace pgdiode
