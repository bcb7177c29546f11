#include "pgext/shutdown_deadline.h"

#include <csignal>
#include <ctime>

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"
#include "pgext/shared/stopping.h"

namespace pgdiode {

// The postmaster ends the background writer only for a shutdown.
void LimitShutdown(pid_t signalled, int signal) {
  if (IsUnderPostmaster || signal != SIGTERM || BoardOfMirror() == nullptr ||
      signalled != BoardOfMirror()->restartpoint.writer)
    return;
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGQUIT;
  const itimerspec deadline{.it_value = {.tv_sec = kLongestShutdownSeconds}};
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0 || timer_settime(timer, 0, &deadline, nullptr) != 0)
    raise(SIGQUIT);
}

}  // namespace pgdiode
