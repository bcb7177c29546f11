#pragma once

#include <memory>

#include "primary/watchdog.h"

namespace pgdiode {

// While this lives, the postmaster is stopped, so new connections wait in the kernel. Open sessions go on.
// It ends by itself after kLongest, even if this process freezes or dies.
class LoginPause {
 public:
  static constexpr Duration kLongest = 500ms;

  // Null if it cannot be done safely, or if somebody else has stopped the postmaster.
  static std::unique_ptr<LoginPause> Begin(pid_t postmaster);
  LoginPause(pid_t postmaster, std::unique_ptr<Watchdog> watchdog);
  ~LoginPause();

 private:
  pid_t postmaster_;
  std::unique_ptr<Watchdog> watchdog_;
};

}  // namespace pgdiode
