// Passes pgdiode.history on to the mirrors. Each reads its own files, or fails.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// The names of the tables that a mirror keeps, as an array of JSON.
inline constexpr const char* kKeptTablesSql =
    "pg_catalog.jsonb_path_query_array(pg_catalog.current_setting('pgdiode.history_coverage', true)"
    "::pg_catalog.jsonb, '$.table_name')::pg_catalog.text";

// Expressions for the statement that comes before a scan. They switch history on or off, ask which
// tables the mirror keeps, and name those that the hub or this session has found any mirror to keep. A
// mirror then refuses to read one of those that it does not keep itself.
const char* HistorySettingsSql(bool on);

// Given that statement's result, why the mirror has no history at all. Null if it has, or was not asked.
const char* TakeKeptTables(const PGresult* result, const char* mirror);

// Whether the mirror with that label has told this session that a sibling may have earlier days. A statement
// stays with the mirror that answers its first scan, so that one is asked after its siblings.
bool LacksDays(const char* mirror);

// It grows when a mirror keeps other tables than an earlier one, or lacks days. A scan during which it grew
// must be repeated.
int CountOfUnlikeHistories();

}  // namespace pgdiode::hub
