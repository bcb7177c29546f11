// A core that the process keeps free for threads through which all of its work passes. Among hundreds of busy
// threads, such a thread would otherwise wait its turn like any other. This needs no privilege.
#pragma once

#include <sched.h>

#include <atomic>
#include <optional>

namespace pgdiode {

// The process's cores before ReserveCore() took one away.
inline std::optional<cpu_set_t> cores_with_reserved;
inline std::atomic<bool> spinning_on_reserved_core = false;

// Keeps the calling thread, and all that it starts from now on, off the last of its cores. With under four it
// does nothing. Call it while the process has one thread.
inline void ReserveCore() {
  constexpr int kLeastCores = 4;
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0 || CPU_COUNT(&cores) < kLeastCores) return;
  cores_with_reserved = cores;
  int last = CPU_SETSIZE - 1;
  while (!CPU_ISSET(last, &cores)) --last;
  CPU_CLR(last, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

// Lets the calling thread run on the reserved core too, and returns whether there is one.
inline bool UseReservedCore() {
  return cores_with_reserved && sched_setaffinity(0, sizeof(cpu_set_t), &*cores_with_reserved) == 0;
}

// Spins until `done()`. Only one core is reserved, so it returns false at once if another thread is spinning.
bool SpinOnReservedCore(const auto& done) {
  if (spinning_on_reserved_core.exchange(true)) return false;
  while (!done()) {
  }
  spinning_on_reserved_core = false;
  return true;
}

}  // namespace pgdiode
