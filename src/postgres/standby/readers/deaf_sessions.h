#pragma once

#include <sys/types.h>

#include <map>

#include "base/clock.h"
#include "base/disk.h"

namespace pgdiode {

// Stands in for replay_wait.h while our queries wait for a catalog, which replay may have locked or be
// queueing for. It goes by what the kernel shows of the processes.
class DeafSessions {
 public:
  explicit DeafSessions(Path pgdata) : pgdata_(std::move(pgdata)) {}

  // Call often. Returns whether replay waits for a reader. If readers `overstay`, it ends the likeliest of
  // those that wait for their clients to read, and twice as many each time until replay moves.
  bool Tend(bool overstay);

 private:
  struct Effort {
    uint64_t nanoseconds = 0;
    uint64_t turns = 0;  // On a processor.
  };

  const Path pgdata_;
  Instant next_look_;
  bool replay_waits_ = false;
  std::map<pid_t, Effort> deaf_;  // At the last look.
  size_t to_end_ = 1;
};

}  // namespace pgdiode
