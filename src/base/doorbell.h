#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "base/clock.h"

namespace pgdiode {

// A Signal for one waiter, with no lock that a thread could hold when it loses its core. Read count(), look
// for work, then Wait() with that count. The kernel compares the count as it puts the waiter to sleep, so no
// Ring() in between is missed.
class Doorbell {
 public:
  void Ring() {
    ++count_;
    if (waiting_) syscall(SYS_futex, &count_, FUTEX_WAKE_PRIVATE, 1, nullptr, nullptr, 0);
  }
  uint32_t count() const { return count_; }
  // It may return early.
  void Wait(uint32_t seen, Instant deadline) {
    const Instant now = Now();
    if (deadline <= now) return;
    const timespec left{(deadline - now) / 1s, (deadline - now) % 1s / 1ns};
    waiting_ = true;
    syscall(SYS_futex, &count_, FUTEX_WAIT_PRIVATE, seen, &left, nullptr, 0);
    waiting_ = false;
  }

 private:
  std::atomic<uint32_t> count_ = 0;
  std::atomic<bool> waiting_ = false;
};

}  // namespace pgdiode
