#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"

namespace pgdiode {

// Measures the link over the last minute, in the terms of the loss budget. That allows for random loss and
// for bursts separately: a link that keeps to a budget of 2% loses 5% in all.
class LinkMeter {
 public:
  // For each packet under a good seal. `missed` is the sum of all gaps in the sender's count so far.
  void Note(size_t wire_bytes, uint64_t missed, Instant at);

  struct Recent {
    int64_t arrived = 0;
    int64_t lost = 0;  // Outside bursts.
    // Between the packets on either side of a burst. On a quiet link that is longer than the burst.
    Duration longest_gap{};
    Duration recurring_gap{};     // Three came that were at least as long, so it is no single outage.
    double bytes_per_second = 0;  // Over the last few seconds.

    double loss() const { return static_cast<double>(lost) / static_cast<double>(arrived + lost); }
    // By more than chance and the edges of bursts would explain.
    bool Exceeds(double budget, Duration burst) const;
  };
  Recent recent(Instant now) const;
  uint64_t wire_bytes() const { return wire_bytes_; }
  uint64_t missed() const { return missed_; }
  Instant last() const { return last_; }  // When a packet came.

 private:
  static constexpr Duration kStep = 5s;
  // At 2% random loss, one gap in 2,500 is this long.
  static constexpr int64_t kBurstPackets = 3;

  // The usual time between packets on a quiet link, before and after a burst, with room for a slow machine.
  static constexpr Duration kQuietEdges = 200ms;

  struct Bucket {
    int64_t step = -1;
    int64_t arrived = 0;
    int64_t lost = 0;
    uint64_t bytes = 0;
    Duration longest_gap{};
  };

  std::array<Bucket, 12> buckets_;
  uint64_t wire_bytes_ = 0;
  uint64_t missed_ = 0;
  Instant last_;
};

}  // namespace pgdiode
