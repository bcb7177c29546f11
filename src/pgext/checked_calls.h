// Limits the functions that a hub's scan may call for a person who has no route, since one could change a
// setting that row security trusts, or run SQL from an argument. The hub marks such a statement with
// kCheckedCallsComment. Each function is judged as it is about to run, however the statement has reached it.
//
// Allowed are built-in functions that change nothing, SQL functions with a parsed body, compiled functions
// that are IMMUTABLE, and whatever the views and policies of the statement's own tables use.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Call before a function is prepared or run. It fails the statement.
void RefuseUncheckedCall(Oid function);

// A function of a view or policy may call any other. So fmgr_hook must see it, and tell of each event.
bool NeedsWatchOnCalls(Oid function);
void WatchCalls(FmgrHookEventType event, Oid function);

}  // namespace pgdiode
