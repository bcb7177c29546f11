// Finds whether a query may have found a plant's table by the session's search path.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Those of the foreign tables `tables` that `query` may name without their schema. `text` is its source, or
// null.
List* TablesWithBareNames(Query* query, const char* text, const List* tables);

}  // namespace pgdiode::hub
