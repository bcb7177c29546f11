// Refuses a query that would look a plant's OID up in the hub's catalogs.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

void RequireOidsApart(Query* query);

}  // namespace pgdiode::hub
