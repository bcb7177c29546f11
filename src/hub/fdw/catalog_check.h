// Refuses a query for which the hub would use its own catalogs, where the plants' say something else.
#pragma once

#include "hub/fdw/query_tree.h"

namespace pgdiode::hub {

// The built-in things that a query uses, as lists of their names.
struct UsedBuiltins {
  // Expressions for a mirror. One gives an objection if the plant has changed what one of them means, and the
  // hub has yet to follow. It is empty if there are none.
  const char* ObjectionsSql() const;

  List* calls = NIL;     // Functions and operators.
  List* searches = NIL;  // Text search configurations.
};

// Checks functions, operators, text search and OIDs. plant_catalogs.sql finds what the plants have.
void RequirePlantsDefinitions(Query* query, UsedBuiltins& used);

// The schema's place in the session's search path, or -1. The hub lacks the plants' schemas that have no
// table.
int PlaceInSearchPath(const char* schema);

// The name by which the parser has found the function, or null if it has not gone by one.
const char* NameOfCall(Node* node, const FunctionUse& use);

}  // namespace pgdiode::hub
