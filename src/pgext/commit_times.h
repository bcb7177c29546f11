// A start takes the range of known commit times from its checkpoint. If pg_control already says that the
// plant keeps none, replay passes over the record that switched them off, and the range outlives its files.
// Once they are on again, a query for an older commit would fail or get a time, where the plant answers NULL.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Call after each XLOG_PARAMETER_CHANGE is replayed.
void TrackCommitTimes(const xl_parameter_change& change);

}  // namespace pgdiode
