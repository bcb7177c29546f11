// Checks each query that may use the plants' rows before it is planned, as the files named *_check.h say.
#pragma once

#include "hub/fdw/query_tree.h"
#include "hub/fdw/session_settings.h"

extern "C" {
#include <nodes/plannodes.h>
}

namespace pgdiode::hub {

void InstallPlantRules();

// Calls `run`, which runs a utility command. The queries of a DO are checked as those of a function.
void CheckCodeOfCommand(const Node& command, Callback<> run);

// The settings that the query which is being planned may depend on, in its scans of that table.
SettingSet SettingsOfPlannedQuery(Oid table);

// As UsedBuiltins::ObjectionsSql().
const char* ObjectionsToPlannedQuerySql();

// The settings that the functions which run `plan`, or which it calls, may depend on.
SettingSet SettingsOfCodeAround(const PlannedStmt& plan);

}  // namespace pgdiode::hub
