// Pushdown. Cuts out of a query each largest part that passes the rule of part_rule.h, and puts a call of
// pgdiode.part() in its place. planner.cc plans that call as it does a plant's table.
#pragma once

#include "hub/fdw/statement.h"

namespace pgdiode::hub {

// A query to plan in the place of `query`, which has been rewritten, or null if it has no part. `global` has
// the values of the parameters, and collects what the plan then depends on.
Query* CutParts(const Query* query, PlannerGlobal* global);

// If the entry is such a call, its part, with the expressions of the parameters as they are now. Otherwise
// null.
const Part* PartIn(const RangeTblEntry& entry);

}  // namespace pgdiode::hub
