// Refuses to compare a number that has no type with a column that is a real on only some plants.
//
// Such a number takes its type from the column. On the hub that is double precision, so value IN (0.1, 0.2)
// would silently miss the rows that it finds on a plant with reals.
#pragma once

#include "hub/fdw/server.h"

extern "C" {
#include <parser/parse_node.h>
}

namespace pgdiode::hub {

// A call of that function of install.sql, which gives `value` or else fails with the column's name.
FuncExpr* GuardedValue(const char* guard, Node* value, const char* column);

// Marks, in the comparisons of a statement that `parser` has just analysed, what only its text tells: which
// numbers have no type, and which columns are cast. A mark is a RelabelType to the value's own type, which
// views keep.
void MarkUntypedNumbers(const ParseState& parser, Query& statement);

// Makes each such number fail, once it has a value, if a real would round it. `tables` has the OIDs of the
// query's foreign tables.
void GuardMixedReals(Query* query, const List* tables);

}  // namespace pgdiode::hub
