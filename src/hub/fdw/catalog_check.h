// Refuses a query for which the hub would use its own catalogs, where the plants' say something else.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// The built-in things that a query uses, as lists of their names.
struct UsedBuiltins {
  // A query for a mirror. It gives an objection if the plant has changed what one of them means, and the hub
  // has yet to follow. It is empty if there are none.
  const char* ObjectionsSql() const;

  List* calls = NIL;     // Functions and operators.
  List* searches = NIL;  // Text search configurations.
};

// Checks functions, operators, text search and OIDs. plant_catalogs.sql finds what the plants have.
void RequirePlantsDefinitions(Query* query, UsedBuiltins& used);

}  // namespace pgdiode::hub
