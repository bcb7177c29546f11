// A plant may resolve a call, a cast or a type's name to something of its own, which the hub lacks.
// own_definitions.sql finds those, and each foreign table's option own_definitions has the ones of its
// plants.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Raises an error if one of them may apply to a part of `query`. `tables` has the OIDs of its foreign tables.
// `text` is what it was parsed from, or null.
void RequireNoOwnDefinition(Query* query, const char* text, const List* tables);

}  // namespace pgdiode::hub
