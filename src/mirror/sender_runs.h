#pragma once

#include <map>
#include <set>

#include "link/wire/beacon.h"
#include "mirror/situation.h"

namespace pgdiode {

// What each run in the sender's spool holds, pieced together from beacons, which describe one run each.
class SenderRuns {
 public:
  // The beacon must tell of a streaming primary.
  void Note(const Beacon& beacon);

  bool AllDescribed() const { return ReachFrom(described_, 0) == UINT64_MAX; }
  // The WAL in the runs that could continue the branch. It may overstate, but never understates: until every
  // such run has been described, it is all WAL.
  Intervals Usable(const Situation& situation) const;
  // The WAL that a backfill brings, and that no receiver has evicted of that run. Until every run has been
  // described, that too is all WAL.
  Intervals Backfilled(const Situation& situation) const;

 private:
  bool CanUse(const Situation& situation, RunId run) const;

  // While one run is live, only a backfill is added or grows.
  RunId live_ = 0;
  Lsn live_start_ = 0;
  Intervals live_lost_;
  Intervals described_;  // Run ids less one, whether or not there is such a run.
  std::map<RunId, Intervals> held_;
  std::set<RunId> backfills_;  // With those that the sender has evicted since.
  // Whether backfills have been described since the last news of an earlier run. If not, one may have been
  // promised for what that run has evicted.
  bool promise_known_ = false;
};

}  // namespace pgdiode
