// The kernel shares the cores equally among threads, however late their work is. A process without privilege
// can favour a few threads only by lowering the priority of all its others, and can never raise that again.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <atomic>

namespace pgdiode {

inline std::atomic<int> ordinary_niceness = 0;  // Beyond that of the main thread.

// Each ordinary thread then gets a third of another's share. Call it before the first Task is made.
inline void LowerOrdinaryThreads() { ordinary_niceness = 5; }

// Makes the calling thread an ordinary one, and all that it starts. The workers of Tasks call it.
inline void BecomeOrdinaryThread() {
  if (ordinary_niceness != 0)
    setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + ordinary_niceness);
}

}  // namespace pgdiode
