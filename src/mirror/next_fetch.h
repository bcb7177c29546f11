#pragma once

#include "mirror/holdings.h"
#include "mirror/live_runs.h"

namespace pgdiode {

// The run that the plant writes now, or 0 if none is heard. Nothing if that may be either of two plants'
// runs, in which case the branch must keep to the one that it is on.
std::optional<RunId> RunToReach(const Holdings& holdings, const LiveRuns& runs);

// Which WAL to ask of the receiver that holds `catalog`.
std::optional<FetchRequest> NextFetch(const Holdings& holdings, const Catalog& catalog, const LiveRuns& runs);

}  // namespace pgdiode
