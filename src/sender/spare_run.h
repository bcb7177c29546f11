#pragma once

#include "link/wire/place.h"

namespace pgdiode {

// A run that a sender writes while it is the spare. No receiver has had it live, so it can only be repaired
// whole, and is no use in a blend. Its identity says so, which thus needs no record and outlives any restart.
inline constexpr RunId kSpareRunMask = 0xffff'0000'0000'0000;
inline constexpr RunId kSpareRunMark = 0x5ba2'0000'0000'0000;

inline bool IsSpareRun(RunId run) { return (run & kSpareRunMask) == kSpareRunMark; }

inline RunId RunIdentity(RunId random, bool spare) {
  if (spare) return (random & ~kSpareRunMask) | kSpareRunMark;
  return IsSpareRun(random) ? ~random : random;
}

}  // namespace pgdiode
