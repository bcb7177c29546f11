// Cancels all the readers that conflict with a WAL record at once.
//
// PostgreSQL signals one, waits until its transaction has ended, and only then signals the next. Each may
// have to finish a read from a busy disk first. The same readers are cancelled here, at the time of the
// first.
#pragma once

#include <sys/types.h>

namespace pgdiode {

// Call in the startup process between records, before readers can conflict with any.
void FindConflictLists();

// Call before this process sends a signal.
void CancelOthersInConflict(pid_t process, int signal);

}  // namespace pgdiode
