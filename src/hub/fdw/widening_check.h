// A column whose type differs between plants has the widest on the hub. That holds all the values, but has
// other operators: 7 / 2 is 3 for an integer, and '99.9' is another number as a real.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Raises an error unless all of `query` is known to mean the same on a plant with the narrower type. `tables`
// has the OIDs of its foreign tables.
void RequireSameMeaningOfWidened(Query* query, const List* tables);

}  // namespace pgdiode::hub
