// Refuses a query for which the hub would use its own catalogs, where the plants' say something else.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Checks functions, operators, text search and OIDs. plant_catalogs.sql finds what the plants have.
void RequirePlantsDefinitions(Query* query);

}  // namespace pgdiode::hub
