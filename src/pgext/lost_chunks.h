// A query opens a TOAST index anew for each long value, and keeps no lock on it. So it can meet one that was
// rebuilt without the values of its snapshot, and PostgreSQL reports damage. Here that becomes a conflict.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

struct ErrorWatch {
  ErrorContextCallback callback;
  Snapshot snapshot;
  TimestampTz transaction_start;  // A procedure that commits frees `snapshot`.
};

// Call these around what reads rows by the active snapshot. An error ends the watch too.
void WatchForLostChunks(ErrorWatch& watch);
void EndWatch(const ErrorWatch& watch);

}  // namespace pgdiode
