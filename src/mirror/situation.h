#pragma once

#include "mirror/follower.h"
#include "mirror/sources.h"
#include "standby/standby.h"

namespace pgdiode {

// Everything that a mirror knows at one moment.
struct Situation {
  const Outlook& outlook;
  const Follower::View& log;
  const StandbyStatus& standby;
  Instant now;

  Lsn tip() const { return log.tip.point.lsn; }
  // Whether frames of the run could continue the branch.
  bool CanUse(RunId run) const { return log.CanUse(run); }
  // The WAL at the receivers that could continue the branch.
  Intervals Offered() const;
  // Whether WAL for which nobody vouches leads from the tip to some of `vouched`, which may then prove it.
  bool MayProve(const Intervals& vouched) const;
  // The plant as the latest beacon describes it, if that is this database cluster.
  const Beacon::Plant* plant() const;
  // Whether the run that the plant writes now is known to lie on this branch.
  bool OnBranch() const;
};

}  // namespace pgdiode
