// Keeps some processors free of readers, so that busy readers cannot starve replay.
//
// Priorities would not do. Each of PostgreSQL's processes is a session of its own, and where Linux shares the
// processors out by session, a nice value means nothing.
#pragma once

#include <sched.h>

#include "standby/process/observation.h"

namespace pgdiode {

// `all` without the lowest one of 4 or more, or the lowest two of 8 or more.
cpu_set_t ReadersCores(const cpu_set_t& all);

// Confines all that the postmaster starts from now on to ReadersCores(), and frees the processes that replay
// needs, with those in `ours`. Call it again when one of those is new.
void ReserveCores(pid_t postmaster, const Observation& seen, std::vector<pid_t> ours);

}  // namespace pgdiode
