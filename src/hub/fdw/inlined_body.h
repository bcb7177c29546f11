// Finds the expression that the planner may put in place of a call of an SQL function.
#pragma once

#include "hub/fdw/query_tree.h"

namespace pgdiode::hub {

// The function's body, analysed for this call as by inline_function(). Null if it cannot be inlined.
Query* ScalarBodyOf(Node* call);

// A function's body as it was quoted. It is empty if the body was not quoted.
const char* SourceOf(Oid function);

}  // namespace pgdiode::hub
