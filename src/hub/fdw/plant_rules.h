// Checks each query that may use the plants' rows before it is planned, and has its parts cut out.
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

// These five are about the query that is being planned.
bool PlannedQueryReadsPlants();
// The settings that it may depend on.
SettingSet SettingsOfPlannedQuery();
// As TableUse::key.
List* KeyOfPlannedQuery(Oid table);
// As TableUse::needed.
List* ColumnsNeededByPlannedQuery(Oid table);
// As Assumptions::ObjectionsSql().
const char* ObjectionsToPlannedScanSql(const List* tables, const List* called);

// The settings that the functions which run `plan`, or which it calls, may depend on.
SettingSet SettingsOfCodeAround(const PlannedStmt& plan);

}  // namespace pgdiode::hub
