#pragma once

#include "mirror/holdings.h"
#include "mirror/live_runs.h"

namespace pgdiode {

// Which WAL to ask of the receiver that holds `catalog`.
std::optional<FetchRequest> NextFetch(Holdings& holdings, const Catalog& catalog, const LiveRuns& runs);

}  // namespace pgdiode
