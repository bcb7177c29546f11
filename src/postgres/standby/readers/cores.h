// Keeps some processors free of readers, so that busy readers cannot starve replay.
//
// Priorities would not do. Each of PostgreSQL's processes is a session of its own, and where Linux shares the
// processors out by session, a nice value means nothing.
#pragma once

#include <sched.h>

#include "postgres/client/connection.h"

namespace pgdiode {

// `all` without the lowest one of 4 or more, or the lowest two of 8 or more.
cpu_set_t ReadersCores(const cpu_set_t& all);

// Confines all that the postmaster starts from now on to ReadersCores(), and frees the processes that replay
// needs, with `session`'s own. Call it again when one of those is new.
Result<> ReserveCores(pid_t postmaster, Connection& session);

}  // namespace pgdiode
