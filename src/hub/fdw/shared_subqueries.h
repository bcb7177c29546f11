// A subquery has one value in a statement. Cutting a part out can copy one, as into the test of `historian`
// or the guard of a parameter, and two runs of it could break a tie in different ways.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Gives the copies of each subquery of this level that uses none of its rows one CTE to read.
void ShareSubqueries(Query& query);

}  // namespace pgdiode::hub
