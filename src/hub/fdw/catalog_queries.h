// Queries of a plant's functions and text search, for the hub's survey and for each scan's check of it.
// Each gives texts in the column `word`. `names` lists those that are wanted, and NIL stands for all.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Each built-in text search configuration's name, a space, and a digest of all that decides what it does.
const char* SearchesSql(const List* names);

// The functions and operators that a plant has added, and that a call with built-in types might find in place
// of a built-in one. Each is an array of its schema, its name and its arguments' types, for each number of
// arguments that it takes.
const char* OverloadsSql(const List* names);
// A quick condition that holds if that query may give a row. It must run with pg_catalog as the search path.
const char* MayHaveOverloadsSql(const List* names);

}  // namespace pgdiode::hub
