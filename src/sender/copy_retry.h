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
  };
  Duration PauseAfter(const Attempt& attempt, const Error& error);

 private:
  int failures_ = 0;
  int refusals_ = 0;
  uint64_t wasted_bytes_ = 0;
  int wasteful_failures_ = 0;
};

}  // namespace pgdiode
