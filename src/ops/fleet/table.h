// Status for a terminal. Whatever the JSON holds, none of it can move the cursor or begin a line.
#pragma once

#include "base/text/json.h"

namespace pgdiode {

// A row for each historian of a fleet's status, and then their problems and long work.
std::string FleetTable(const Json& fleet);
// A row for each fact of one node's report.
std::string NodeTable(const Json& report);

}  // namespace pgdiode
