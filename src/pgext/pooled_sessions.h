// PgBouncer does not pass on the settings of a client's login, such as TimeZone. It SETs them before the
// first statement, and only where the server's differ. It does the same with values that it has remembered
// from an earlier server. This gives such a session the values that it would have on the plant, or ends it.
//
// A session is known as PgBouncer's by "SET pgdiode.pooled", the connect_query of examples/pgbouncer.ini.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Call once, as the library loads.
void ShareDefaultsOfPools();
// Call after each SET. `text` is all that the client sent with it.
void NotePoolersSet(const PlannedStmt& statement, const char* text);
// Call before each statement.
void EndIfLoginSettingIsLost();

}  // namespace pgdiode
