#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/clock.h"

namespace pgdiode {

// How long to leave an emptied socket alone. Waking for a datagram costs far more than opening it, so the
// reader waits for a batch to gather, as a network card does before it interrupts.
class Gathering {
 public:
  // The pause is never so long that a sudden flood could fill a socket buffer of this size.
  explicit Gathering(size_t buffer_bytes)
      : longest_(std::min(kLongest, FromSeconds(static_cast<double>(buffer_bytes) / kFastestFill))) {}

  Duration PauseAfter(size_t bytes_read, Instant now) {
    if (now - second_began_ >= 1s) {
      last_second_ = std::exchange(this_second_, 0);
      second_began_ = now;
    }
    this_second_ += bytes_read;
    if (bytes_read == 0) return 0s;
    return std::min(longest_,
                    FromSeconds(kBatchBytes / static_cast<double>(std::max(last_second_, this_second_))));
  }

 private:
  static constexpr double kBatchBytes = 48'000;  // 0.5 ms at 800 Mbit/s.
  static constexpr Duration kLongest = 10ms;
  static constexpr double kFastestFill = 1e9;  // In bytes a second: 4 Gbit/s, which the kernel counts double.

  Duration longest_;
  Instant second_began_;
  size_t last_second_ = 0;
  size_t this_second_ = 0;
};

}  // namespace pgdiode
