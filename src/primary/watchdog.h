#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>

#include "base/clock.h"
#include "base/fd.h"
#include "base/result.h"

namespace pgdiode {

// As fork(), but the child gets no signal until it unblocks it.
pid_t ForkWithSignalsBlocked();

// A process of its own, which can therefore act while this one is frozen. It does not outlive this one.
class Watchdog {
 public:
  // The actions run in a fork of a process with threads, so they may make system calls and nothing else.
  struct Orders {
    Instant deadline;                           // The first.
    std::function<void(int kept)> on_silence;   // When the deadline passes.
    std::function<void()> on_life = [] {};      // At its start, and when it is given more time after that.
    int keep = -1;                              // The one descriptor that `on_silence` needs, if any.
    std::function<void()> on_orphaned = [] {};  // If this process dies first.
    bool fatal = false;  // If it is frozen too, or is killed, the kernel kills both processes.
  };

  static Result<std::unique_ptr<Watchdog>> Start(const Orders& orders);
  // Breaks the connection at the deadline. If neither process can run, only their end does that.
  static Result<std::unique_ptr<Watchdog>> Break(int connection, Instant deadline);
  Watchdog(pid_t pid, Fd socket) : pid_(pid), socket_(std::move(socket)) {}
  ~Watchdog();

  // Replaces the deadline, with an earlier one too. Never waits. Safe from any thread.
  void Feed(Instant deadline) const;
  // False once somebody has killed it.
  bool alive() const;

 private:
  pid_t pid_;
  Fd socket_;
};

}  // namespace pgdiode
