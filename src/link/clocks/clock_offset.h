#pragma once

#include <optional>

#include "base/bytes.h"

namespace pgdiode {

void WriteSigned(ByteWriter& out, Duration duration);
Duration ReadSigned(ByteReader& in);

// How far an operator says that the plant's clock is ahead of the corporate side's, and how that has drifted
// since. Nodes pass it to each other in any order, and come to agree.
struct ClockOffset {
  // How fast two clocks drift apart, at most: twice a cheap crystal's tolerance. It is 8.6 s a day.
  static Duration Drift(Duration elapsed) { return std::max(elapsed, Duration{}) / 10'000; }

  // A decision that replaces this one. `shown` is the offset as beacons show it, less the link's delay.
  ClockOffset Accepting(Duration offset, Duration shown, WallTime wall, WallTime plant_time) const;
  ClockOffset Withdrawing(WallTime wall) const;

  // The later decision wins, and within one decision the later drift. Returns whether the decision changed.
  bool Merge(const ClockOffset& other);
  // Takes a beacon's time and skew, and the highest skew of late. A jump is never followed, however long it
  // lasts: it may be a delay.
  void Follow(WallTime plant_time, Duration skew, Duration highest);

  // For the logbook and for people.
  std::string Describe() const;

  void Write(ByteWriter& out) const;
  static ClockOffset Read(ByteReader& in);

  WallTime decided_at;               // The epoch, if nobody has decided anything.
  std::optional<Duration> accepted;  // Nothing once it is withdrawn.
  Duration value{};                  // With the drift. Zero unless accepted.
  Duration standing{};               // What beacons fell short of `accepted` by. It stays part of their age.
  WallTime followed_at;              // These two are by the plant's clock, which all nodes read alike.
  WallTime heard_at;
};

}  // namespace pgdiode
