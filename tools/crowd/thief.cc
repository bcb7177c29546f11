#include "tools/crowd/thief.h"

#include <sched.h>

#include <random>

#include "base/thread.h"

namespace pgdiode::crowd {
namespace {

constexpr Duration kMeanSpell = 5ms;

void StealFromCore(int core, double share, Instant until) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  CHECK(sched_setaffinity(0, sizeof only, &only) == 0);
  std::mt19937 random(core);
  std::exponential_distribution spell(1 / Seconds(kMeanSpell));
  while (Now() < until) {
    std::this_thread::sleep_for(FromSeconds(spell(random) * (1 - share) / share));
    const Instant end = Now() + FromSeconds(spell(random));
    while (Now() < end) {
    }
  }
}

}  // namespace

Result<> StealCpu(double share, Instant until) {
  cpu_set_t cores{};
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return FailErrno("cannot list the cores");
  const sched_param priority{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO, &priority) != 0) return FailErrno("cannot run in real time");
  Threads threads;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores))
      threads.Start("thief", [=](const std::stop_token&) { StealFromCore(core, share, until); });
  }
  return {};
}

}  // namespace pgdiode::crowd
