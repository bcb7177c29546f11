// A stub stands in the hub's catalog for a plant's own function, operator or cast, so that the hub's parser
// finds what the plant's would. stubs.sql makes them. The deparser sends a call to the plant of its row, and
// any call that is left on the hub fails.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// A row of pgdiode.stubs.
struct Stub {
  enum class Kind : char { kFunction = 'f', kOperator = 'o', kCast = 'c', kType = 't' };

  Oid function;  // It is the stub, or stands behind the operator or the cast.
  Oid catalog;
  Oid object;
  Kind kind;
  bool is_overload;  // It is an operator, or has the name of a built-in function.
  const char* name;
  const char* name_sql;  // With the plant's schema.
  List* types_sql;       // The plant's names for the arguments' types.
  List* labels_sql;      // The arguments' names, or empty texts.
  const char* refusal;   // Why it cannot be sent. It is empty if it can.
  // Why the hub cannot order text from its result as the plants do, or tell its letters. Empty if it can.
  const char* order_fault;
  const char* letters_fault;
};

// Whether `node` calls the function of that name in the schema pgdiode.
bool CallsOwnFunction(Node* node, const char* name);

// Null if the function is no stub.
const Stub* FindStub(Oid function);

bool ContainsStub(Node* node, void* context = nullptr);

// A planned call that uses no column has an anchor, which makes it volatile so that the planner does not run
// it. This removes those within `node`, in place.
void RemoveAnchors(Node* node);

// Whether the argument of a planned call stands for the plant's own default.
bool IsOmittedArgument(const Node* argument);

// The stub that returns the rows of this foreign table, or null if it is a plant's table or pgdiode.plants.
const Stub* StubBehind(Oid table);

// Whether the foreign table has the rows of a call, or is pgdiode.plants.
bool IsCalledTable(Oid table);

// If `condition` is the one by which a stub gives such a table its arguments, those. The historian comes
// first.
List* ArgumentsGivenBy(Node* condition);

// Drops the stubs that are in the way of a command of an SQL file, whose own definitions win.
void MakeWayForCommand(PlannedStmt*& statement);

}  // namespace pgdiode::hub
