// Writes a query that has passed the rule of pushdown as SQL for the mirrors.
#pragma once

#include "hub/fdw/part_rule.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/statement.h"

namespace pgdiode::hub {

// `around` is the scope of the query around the part, or null.

// Null if some of it must stay on the hub. The part's columns are its targets that are not junk.
Part* WritePart(Query* query, const Verdict& verdict, const QueryScope* around);

// How the top query uses a value.
enum class Role { kValue, kGroupKey, kSortKey };

// Whether `value`, which has no subquery that the verdict has not seen, could be written in that role.
bool CanWrite(Node* value, Role role, Query* query, const Verdict& verdict, const QueryScope* around);

}  // namespace pgdiode::hub
