// Admits a hub's sessions as roles of the plant, and keeps apart the people who share such a role.
#pragma once

#include <optional>

#include "pgext/compat/server.h"

namespace pgdiode {

// Call first in the hook that follows PostgreSQL's own authentication. If the client is a hub, this checks
// its key and makes the login that of the role which it asks for, or else ends the process. Returns the key's
// ID.
std::optional<uint32_t> AuthenticateHub(Port& port);

bool IsHubKeyInForce(uint32_t id);

// Whether this is a REPEATABLE READ transaction of a hub's scan, and has its snapshot.
bool IsInStatementOfHub();

// Whether this session is a hub's own, and not a person's through a route.
bool ServesHubsScans();

// A scan's REPEATABLE READ transaction stands for one statement, so this fails it if a table's policies are
// not those of its snapshot, or as moved_rows.h says. The hub finds the redefinitions that SQL can see.
void RefusePlanNewerThanStatement(List* range_table);

// For pg_stat_get_activity() and pg_stat_get_backend_activity(). A hub's session sees the query of no other
// session. Its own is hidden from all but those who may read all statistics.
Datum HideOthersQueries(FunctionCallInfo call, PGFunction stock);
// For pg_cancel_backend() and pg_terminate_backend(). No reader signals a hub's session, and that signals
// none.
Datum SignalOnlyOwn(FunctionCallInfo call, PGFunction stock);

}  // namespace pgdiode
