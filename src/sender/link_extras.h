// What a link can afford beyond what its logs need. The sender decides by this, and `pgdiode plan` forecasts
// by it.
//
// A log needs the waves that carry each frame through a burst, and one blend, without which an outage would
// leave a gap. Every log gets both before any gets an extra. The extras are the same for all, so each log's
// part of the link is in proportion to its rate.
#pragma once

#include <algorithm>
#include <cstdint>

namespace pgdiode {

// In bytes a second on the wire, of one log or of several together.
struct LogCost {
  double wave = 0;        // One whole wave of each frame.
  double burst_wave = 0;  // Each further one. A link without bursts has none.
  double early_wave = 0;
  double blend = 0;  // One strand of blends.

  double needed() const { return wave + burst_wave + blend; }
  LogCost& operator+=(const LogCost& other);
  LogCost operator*(double factor) const;
};

// In the order in which a link affords them.
struct Extras {
  // The first takes 50 ms off the standard link's p99 and the second 15. A third would take 8.
  static constexpr uint32_t kMostEarlyWaves = 2;
  static constexpr int kUsualStrands = 3;
  static constexpr int kMostStrands = 4;  // The last is for log that is over a day old.

  bool third_wave = true;
  int strands = kMostStrands;
  uint32_t early_waves = 0;
};

// The part of a link that can be planned for. The rest is for beacons, visits and the pacer's margin.
inline constexpr double kSustainableLoad = 0.96;

// What is left of `extras` for a sender that is short of CPU. Two strands heal an outage in less than its
// length, as three do, so the spool that was sized for those still suffices.
inline Extras Frugal(const Extras& extras) {
  return {.third_wave = false, .strands = std::min(extras.strands, 2)};
}

// A base copy that `waits` for the link gets nearly all that the logs do not need.
Extras AffordableExtras(const LogCost& logs, double link_bytes_per_second, bool copy_waits = false);

}  // namespace pgdiode
