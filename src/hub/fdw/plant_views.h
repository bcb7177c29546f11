// Readers see each of the plants' tables as a view of a foreign table. PostgreSQL ignores ONLY before a view,
// and a view has no system columns. This keeps both from changing what a query means.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Looks at each query that has been parsed, before its views are expanded.
void InstallPlantViews();

// The foreign table that `relation` shows, or InvalidOid.
Oid TableShownBy(Oid relation);

// Whether the query has ONLY before this foreign table.
bool ExcludesChildren(const RangeTblEntry& entry);

}  // namespace pgdiode::hub
