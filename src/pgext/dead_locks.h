// Releases the locks of transactions that a crash or a failover of the plant has ended. They leave no record,
// and PostgreSQL releases only those older than the oldest that still runs, which a prepared one does for as
// long as it likes. Only prepared transactions outlive a shutdown checkpoint or the end of a recovery.
//
// It watches replay itself, which after a restart reads WAL that the mirror does not send again.
#pragma once

#include <span>

#include "pgext/compat/server.h"

namespace pgdiode {

// Call each of these after its record is replayed, if replay takes locks.
void NoteLocks(std::span<const xl_standby_lock> locks);
void NotePrepared(xl_xact_prepare& record);
void ForgetEndedTransactions(const xl_running_xacts& record);

// Call after a shutdown checkpoint or the end of a recovery is replayed.
void ReleaseDeadLocks();

// The locks that were noted since the plant last started. Some of their transactions may have ended.
std::span<const xl_standby_lock> LoggedLocks();

}  // namespace pgdiode
