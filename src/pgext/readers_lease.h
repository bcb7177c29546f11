// Only pgdiode's own process learns that a reader has lost a right. So leave to read is a lease, which that
// process renews in the bulletin, and which runs out by itself while the process is suspended or hangs.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Ends a reader's session, or login, if the lease has run out.
void EndIfLeaseIsOver();
// The same for a statement that reads a relation. An open session can still ask for pgdiode.state.
void EndIfReadsAfterLease(List* range_table);

}  // namespace pgdiode
