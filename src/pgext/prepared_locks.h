// A shutdown checkpoint has no list of locks, and PostgreSQL does not take those of prepared transactions
// when a standby starts from one. Their commits would then swap files under open queries. So they are taken
// here, from the files in pg_twophase, before any session can begin.
#pragma once

#include <sys/types.h>

namespace pgdiode {

// Takes the exclusive locks of each transaction that has a file in pg_twophase, unless replay has them.
void TakePreparedLocks();

// Call before any process sends a signal. Replay's first one to the postmaster says that recovery begins, and
// no hook comes between its being able to take locks and that.
void TakePreparedLocksAtStart(pid_t signalled, int signal);

}  // namespace pgdiode
