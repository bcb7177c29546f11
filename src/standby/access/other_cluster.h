// Makes the rights of another database cluster, as after a major upgrade, comparable with a standby's. The
// two share only names. Their OIDs may differ, and so may the hashes of definitions and the versions of
// roles. No I/O.
#pragma once

#include "pgformat/rights.h"

namespace pgdiode {

// Gives each entry a Right::kFirstSeen, so that a later change to what cannot be compared still shows.
void MarkFirstSight(RightsReport& report);
// Puts the marks of an earlier entry, if it has any, in place of a later one's.
void KeepFirstSight(const Holders& first, Holders& later);
inline bool IsOfAnotherCluster(const RightsReport& report) {
  return !report.empty() && report.begin()->second.Find(Right::kFirstSeen);
}

// The marked report `plant`, with the OIDs of the standby whose whole report is `standby`. What cannot be
// compared counts as the same until the plant changes it. What the plant lacks counts as dropped.
RightsReport InTermsOf(const RightsReport& standby, const RightsReport& plant);

}  // namespace pgdiode
