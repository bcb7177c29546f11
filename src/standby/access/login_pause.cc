#include "standby/access/login_pause.h"

#include <csignal>

#include "standby/process/process.h"

namespace pgdiode {

std::unique_ptr<LoginPause> LoginPause::Begin(pid_t postmaster) {
  if (IsStopped(postmaster)) return nullptr;
  const auto resume = [postmaster] { kill(postmaster, SIGCONT); };
  auto watchdog = Watchdog::Start(
      {.deadline = Now() + kLongest, .on_silence = [&](int /*kept*/) { resume(); }, .on_orphaned = resume});
  return watchdog ? std::make_unique<LoginPause>(postmaster, std::move(*watchdog)) : nullptr;
}

LoginPause::LoginPause(pid_t postmaster, std::unique_ptr<Watchdog> watchdog)
    : postmaster_(postmaster), watchdog_(std::move(watchdog)) {
  kill(postmaster_, SIGSTOP);
}

LoginPause::~LoginPause() { kill(postmaster_, SIGCONT); }

}  // namespace pgdiode
