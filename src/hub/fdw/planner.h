// Plans the scans of foreign tables and of parts, with their conditions.
#pragma once

#include "hub/fdw/statement.h"

extern "C" {
#include <foreign/fdwapi.h>
}

namespace pgdiode::hub {

void SetPlannerCallbacks(FdwRoutine& routine);
void InstallPartPlanner();

// Null unless `rel` is a part or one of the wrapper's tables, and not a member of a UNION ALL or of an
// inheritance tree.
const FleetRelation* AsFleetRelation(const RelOptInfo& rel);

// A path that yields the table's rows. `keys`, which may be null, yields the keys of the statement.
Path* ScanPath(PlannerInfo* root, RelOptInfo* rel, PlannedStatement* planned, Path* keys);

}  // namespace pgdiode::hub
