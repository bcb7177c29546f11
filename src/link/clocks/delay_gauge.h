#pragma once

#include "link/wire/beacon.h"

namespace pgdiode {

// Whether beacons with these origins read one clock, which has not been set between them.
bool SameClock(WallTime origin, WallTime other);

// Measures how much longer a run's beacons are on their way than its quickest was. The difference between the
// clocks cannot show that alone, because a plant's clock that is ahead makes up for a delay.
class DelayGauge {
 public:
  // `at` and `wall` are our two clocks when the beacon came.
  Duration Measure(const Beacon& beacon, Instant at, WallTime wall);

  // An operator says how far the plant's clock is ahead. Only what fell short of that was a delay.
  void Accept(Duration offset);

  // What this run showed holds for another that reads the same clock, with no reboot between. Any other is
  // compared with it by the primary's clock.
  DelayGauge HandOver(const Beacon& beacon) const;

  void Save(ByteWriter& out, Duration offset) const;
  static DelayGauge Restore(ByteReader& in, Duration offset);

 private:
  // The last beacon that told the primary's time.
  struct Landmark {
    WallTime origin;  // That time less our uptime, had the beacon not been delayed.
    Life life = 0;
    Duration delay{};
    Instant at;
    bool inherited = false;  // From another machine, with which this one has yet to be compared.

    // How late a beacon is by that, which gives `other` for the origin.
    Duration Lateness(WallTime other, Life other_life, Instant now) const;
  };

  void AllowFor(Duration step, Duration skew);

  std::optional<Duration> highest_;  // Skew. It is forgotten as fast as clocks can drift.
  Duration delay_{};
  uint64_t boot_ = 0;  // Of the sender's machine.
  Duration their_uptime_{};
  WallTime their_origin_;
  WallTime our_origin_;
  std::optional<Landmark> landmark_;
  std::optional<Instant> last_;  // When a beacon last came.
};

}  // namespace pgdiode
