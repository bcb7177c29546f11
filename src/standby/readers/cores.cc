#include "standby/readers/cores.h"

#include <algorithm>

namespace pgdiode {

cpu_set_t ReadersCores(const cpu_set_t& all) {
  cpu_set_t rest = all;
  // At 50 MB/s, replay and the processes that feed it use a little over one core.
  for (int core = 0, owed = std::min(CPU_COUNT(&all) / 4, 2); owed > 0; ++core) {
    if (CPU_ISSET(core, &rest)) --owed;
    CPU_CLR(core, &rest);
  }
  return rest;
}

// If the kernel refuses, the mirror is only slower under load.
void ReserveCores(pid_t postmaster, const Observation& seen, std::vector<pid_t> ours) {
  cpu_set_t all;
  if (sched_getaffinity(0, sizeof all, &all) != 0) return;
  const cpu_set_t rest = ReadersCores(all);
  sched_setaffinity(postmaster, sizeof rest, &rest);
  for (const Backend::Type type : {Backend::Type::kStartup, Backend::Type::kWalReceiver}) {
    if (const Backend* backend = seen.Find(type)) ours.push_back(backend->pid);
  }
  for (const pid_t pid : ours) sched_setaffinity(pid, sizeof all, &all);
}

}  // namespace pgdiode
