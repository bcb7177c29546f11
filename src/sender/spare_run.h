#pragma once

#include "link/spool/backfill_run.h"

namespace pgdiode {

// A run that a sender writes while it is the spare. No receiver has had it live, so it can only be repaired
// whole, and is no use in a blend. Its identity says so, which thus needs no record and outlives any restart.
inline constexpr RunId kSpareRunMask = 0xffff'0000'0000'0000;
inline constexpr RunId kSpareRunMark = 0x5ba2'0000'0000'0000;

inline bool IsSpareRun(RunId run) { return (run & kSpareRunMask) == kSpareRunMark; }

// Whether no receiver has had the run live.
inline bool IsOnlyRepaired(RunId run) { return IsSpareRun(run) || IsBackfillRun(run); }

inline RunId RunIdentity(RunId random, bool spare) {
  if (spare) return (random & ~kSpareRunMask) | kSpareRunMark;
  return IsOnlyRepaired(random) ? ~random : random;
}

}  // namespace pgdiode
