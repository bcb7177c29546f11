// Refuses the calls of stubs that would give a wrong answer, or give a person more than their mapping does.
#pragma once

#include "hub/fdw/stubs.h"

namespace pgdiode::hub {

// Raises an error if a stub returns rows anywhere but as a plain item of FROM, where its rows have a
// historian. So it does if a stub takes a value from a group of rows, since the planner may move such a call
// below the grouping.
void RequireStubsInPlace(Query* query, bool reads_plants);

// A query for a mirror, of the OID of each function that a call of `stub` may find there.
const char* FunctionsBehindSql(const Stub& stub);

// A query for a mirror, which gives an objection for each function that `functions_sql` lists and that only a
// person with a route may name. The mirror checks what those go on to call: see pgext/checked_calls.h.
const char* RouteObjectionsSql(const char* functions_sql);

}  // namespace pgdiode::hub
