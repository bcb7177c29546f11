#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/result.h"

namespace pgdiode {

// How long to wait after a base copy has failed, so that the plant is not read again and again.
class CopyRetry {
 public:
  struct Attempt {
    Duration took{};
    uint64_t bytes = 0;  // That were read.
    uint64_t estimated_bytes = 0;
    Duration held_back{};  // Of that time, by the link or a disk.
  };
  Duration PauseAfter(const Attempt& attempt, const Error& error);
  // A rate limit that the server should reach, given that `attempt` stayed below `bytes_per_second`.
  static uint64_t LowerRate(const Attempt& attempt, uint64_t bytes_per_second);
  // If the plant restarts or copies a database, the pause ends once it has done neither for this long.
  Duration enough_quiet() const { return enough_quiet_; }

 private:
  int failures_ = 0;
  int refusals_ = 0;
  uint64_t wasted_bytes_ = 0;
  int wasteful_failures_ = 0;
  Duration longest_try_{};
  Duration enough_quiet_ = Duration::max();
};

}  // namespace pgdiode
