// A start takes the range of known commit times from its checkpoint. If pg_control already says that the
// plant keeps none, replay passes over the record that switched them off, and the range outlives its files.
// Once they are on again, a query for an older commit would fail or get a time, where the plant answers NULL.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Call once a start has its counters, before it replays.
inline void ForgetUnkeptCommitTimes(const ControlFileData& control) {
  if (control.track_commit_timestamp) return;
  TransactionCounters().oldestCommitTsXid = InvalidTransactionId;
  TransactionCounters().newestCommitTsXid = InvalidTransactionId;
}

}  // namespace pgdiode
