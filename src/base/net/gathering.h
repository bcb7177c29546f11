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

  // `arrivals` counts the datagrams that the kernel had joined together as one.
  Duration PauseAfter(size_t bytes_read, size_t arrivals, Instant now) {
    if (now - second_began_ >= 1s) {
      last_second_ = std::exchange(this_second_, {});
      second_began_ = now;
    }
    this_second_.bytes += bytes_read;
    this_second_.arrivals += arrivals;
    const Traffic& recent = this_second_.bytes > last_second_.bytes ? this_second_ : last_second_;
    // What comes in batches already would only be delayed.
    if (bytes_read == 0 || recent.bytes >= kJoinedBytes * recent.arrivals) return 0s;
    // Nor is it worth a wake-up to end a pause in which nothing more is likely to come.
    if (recent.arrivals < kLeastArrivals) return 0s;
    return std::min(longest_, FromSeconds(kBatchBytes / static_cast<double>(recent.bytes)));
  }

 private:
  struct Traffic {
    size_t bytes = 0;
    size_t arrivals = 0;
  };

  static constexpr double kBatchBytes = 48'000;  // 0.5 ms at 800 Mbit/s.
  static constexpr size_t kJoinedBytes = 12'000;
  static constexpr Duration kLongest = 10ms;
  static constexpr size_t kLeastArrivals = 1s / kLongest;
  static constexpr double kFastestFill = 1e9;  // In bytes a second: 4 Gbit/s, which the kernel counts double.

  Duration longest_;
  Instant second_began_;
  Traffic last_second_;
  Traffic this_second_;
};

}  // namespace pgdiode
