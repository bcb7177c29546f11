#pragma once

#include "postgres/standby/process/process.h"

namespace pgdiode {

// Ends the session of every reader, and every login of one, without a query. They are the processes with a
// TCP connection. Fails unless all are gone in time.
Result<> EndTcpSessions(const Path& pgdata, pid_t postmaster, Duration patience);

// Tells it to end, even if a signal has stopped it.
void EndSession(pid_t pid);

}  // namespace pgdiode
