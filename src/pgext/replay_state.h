// What the startup process knows only in memory: the counters that a checkpoint record holds, the running
// transactions, and their exclusive locks. docs/internals/restarts.md says why that is all of it.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// The three lists follow it in memory, in this order.
struct ReplayState {
  CheckPoint counters;  // Only its counters are set.
  TransactionId oldest_clog_xid;
  TransactionId latest_completed_xid;
  uint32 running;   // How many transactions and subtransactions a snapshot would list as running.
  uint32 assigned;  // How many more running subtransactions only pg_subtrans has.
  uint32 locks;
};

// For the startup process, between two records. Appends a ReplayState and its lists, or returns false if
// the open transactions cannot be listed.
bool AppendReplayState(StringInfo out);

// Call after StartupXLOG() has taken its checkpoint's counters, and before it starts the SLRUs.
void RestoreCounters(const ReplayState& state);
// Call these once replay can take locks, and before any session can begin.
void RestoreTransactions(ReplayState& state);
void RestoreLocks(const ReplayState& state);

}  // namespace pgdiode
