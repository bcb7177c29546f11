#pragma once

#include <optional>

#include "standby/process/observation.h"
#include "standby/process/replay_delay.h"

namespace pgdiode {

// Keeps a live mirror live when its readers ask more than its processors can do.
//
// A reader that is waiting for a processor may hold one of the locks on PostgreSQL's buffers, and among
// dozens one nearly always does. No priority helps replay then, but only fewer readers.
class Shedder {
 public:
  // Call with each observation. While replay is late, it returns the processes whose queries are to be
  // cancelled, so that no more long ones remain than `processors`. No I/O.
  std::vector<pid_t> Decide(const Observation& seen, Lsn sent, size_t processors);

  // For a minute after it has cancelled any.
  std::optional<std::string> warning() const;

 private:
  ReplayDelay delay_;
  Instant next_look_;
  Instant warn_until_;
};

}  // namespace pgdiode
