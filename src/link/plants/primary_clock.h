#pragma once

#include "link/plants/beacon_tracker.h"

namespace pgdiode {

// What the primary's clock shows now, which is the one that commits bear. A beacon says how far that is from
// the sender's, and the receivers know how far the sender's is from this machine's.
inline Result<WallTime> ReadPrimaryClock(const std::optional<HeardBeacon>& heard, const ClockOffset& accepted,
                                         Duration max_skew) {
  if (!heard || !heard->beacon.plant || heard->beacon.plant->clock == WallTime())
    return Fail("no receiver has word of the primary's time");
  const Duration ahead = heard->skew + heard->held_up;
  if (!heard->timely && abs(ahead - accepted.value) > max_skew)
    return Fail("it differs from this machine's by more than has been accepted");
  return WallNow() + ahead + (heard->beacon.plant->clock - heard->beacon.time);
}

}  // namespace pgdiode
