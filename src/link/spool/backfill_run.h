#pragma once

#include "link/wire/place.h"

namespace pgdiode {

// A run in which a sender ships WAL from before its live log began. Its identity says so, which thus needs no
// record and outlives any restart.
inline constexpr RunId kBackfillRunMask = 0xffff'0000'0000'0000;
inline constexpr RunId kBackfillRunMark = 0xbacf'0000'0000'0000;

inline bool IsBackfillRun(RunId run) { return (run & kBackfillRunMask) == kBackfillRunMark; }
inline RunId BackfillRun(RunId random) { return (random & ~kBackfillRunMask) | kBackfillRunMark; }

}  // namespace pgdiode
