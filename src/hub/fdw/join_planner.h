// Plans joins with the hub's own tables so that mirrors send only the rows that can match.
//
// The foreign scan gets a second copy of the other side's plan, runs it first, and sends the join's keys
// along as arrays. The join itself is PostgreSQL's own, and tests every condition again.
#pragma once

namespace pgdiode::hub {

void InstallJoinPlanner();

}  // namespace pgdiode::hub
