// Whether a base copy can become a mirror. Receivers report this, and mirrors choose by it.
#pragma once

#include "link/channel/messages.h"

namespace pgdiode {

// How good a start a base copy would give, worst first.
enum class Prospect {
  kHopeless,  // Part of it can no longer be had.
  kDeadEnd,   // It is whole, but the WAL that follows it has a gap.
  kArriving,
  kReady,
};

// `catalog` is all that is at hand, and `beacon` the plant's latest word, or null.
Prospect ProspectOf(const RunSummary& copy, const Catalog& catalog, const Beacon* beacon);

// That of the catalog's best copy. Only with kReady can it seed a new mirror.
Prospect BestProspect(const Catalog& catalog, const Beacon* beacon);

}  // namespace pgdiode
