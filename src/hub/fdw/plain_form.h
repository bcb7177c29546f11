// Does beforehand what the planner would do to a query, as far as that decides what can be sent.
#pragma once

#include "hub/fdw/query_tree.h"

namespace pgdiode::hub {

// Changes a rewritten query in place, and keeps its meaning. It works out constants and the parameters that
// have values, inlines SQL functions, CTEs and simple subqueries, and replaces the unused columns of
// subqueries by nulls. `global` has the parameters, and collects what the plan then depends on.
void MakePlain(Query* query, PlannerGlobal* global);

// Whether the entry is a subquery with a column that PostgreSQL works out only for the rows that reach its
// use.
bool ComputesLate(const RangeTblEntry& entry);

// Leaves of an entry that no FROM has any more what the checks of rights and of plans need.
void RetireEntry(RangeTblEntry& entry);

// Whether the planner will drop the query's FROM without looking at it.
bool HasNoRows(const Query& query);

// Whether it is a set operation that has only UNION ALL.
bool IsUnionAll(const Query& query);

// The CTE's uses within `node`, which stands in the query that defines it, or is that query.
List* UsesOfCte(Node* node, const CommonTableExpr& cte);

}  // namespace pgdiode::hub
