// When the mirror dies, the kernel asks its standby for a fast shutdown, and nobody is left to end one that
// hangs. So the postmaster sets itself a deadline.
#pragma once

#include <sys/types.h>

namespace pgdiode {

// Call before any process sends a signal.
void LimitShutdown(pid_t signalled, int signal);

}  // namespace pgdiode
