// PostgreSQL applies a condition on a group's key before it works the group out, even one in HAVING or in an
// outer query. So people rely on it to keep a division by zero away. But parts are cut before the planner
// moves any condition, and one that stays on the hub would then come after the mirrors' groups.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Copies each such condition to the WHERE clause of the groups, windows or DISTINCT that it filters, if those
// work anything out that can fail. The query must be plain, and keeps its meaning.
void CopyGuardsDown(Query& query);

}  // namespace pgdiode::hub
