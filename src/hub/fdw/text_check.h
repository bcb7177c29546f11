// Refuses a query that would order a plant's text, or tell its letters, otherwise than the plant does.
//
// collations.sql finds the differences, and records them in the options of each foreign table and column.
// Equality needs no rules, so it always works. So does whatever has a COLLATE clause.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// `tables` has the OIDs of the foreign tables that the query reads, and `stubs` each Stub that it calls.
void RequirePlantsTextRules(Query* query, const List* tables, const List* stubs);

}  // namespace pgdiode::hub
