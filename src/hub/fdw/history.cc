#include "hub/fdw/history.h"

#include "hub/fdw/historians.h"
#include "hub/fdw/sql_text.h"

namespace pgdiode::hub {
namespace {

List* kept_tables = NIL;    // Each different answer, as an array of JSON.
List* short_mirrors = NIL;  // The labels of those that lack days.

}  // namespace

const char* HistorySettingsSql(bool on) {
  // The plant may have turned it on for the role.
  if (!on) return "pg_catalog.set_config('pgdiode.history', 'off', true)";
  SqlList expected;
  expected.Add(FleetOption("kept_tables"));
  for (const char* names : Each<char>(kept_tables)) expected.Add(names);
  return psprintf(
      "pg_catalog.set_config('pgdiode.history', 'on', true), "
      "pg_catalog.set_config('pgdiode.history_expected', %s, true), "
      "%s AS kept_tables, "
      "pg_catalog.jsonb_path_exists(pg_catalog.current_setting('pgdiode.history_coverage', true)"
      "::pg_catalog.jsonb, '$.lacks_days')::pg_catalog.text AS lacks_days",
      quote_literal_cstr(expected.sql()), kKeptTablesSql);
}

const char* TakeKeptTables(const PGresult* result, const char* mirror) {
  const int column = PQfnumber(result, "kept_tables");
  if (column < 0 || PQntuples(result) != 1) return nullptr;
  // It would take the setting, and do nothing.
  if (PQgetisnull(result, 0, column) != 0) return "its pgdiode is too old to read history. Upgrade it";
  const char* const names = PQgetvalue(result, 0, column);
  if (IsOneOf(names, {"[]"})) return "it keeps no table's history";
  MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);
  if (!IsOneOf(names, kept_tables)) kept_tables = lappend(kept_tables, pstrdup(names));
  if (IsOneOf(PQgetvalue(result, 0, column + 1), {"true"}) && !LacksDays(mirror))
    short_mirrors = lappend(short_mirrors, pstrdup(mirror));
  MemoryContextSwitchTo(caller);
  return nullptr;
}

bool LacksDays(const char* mirror) { return IsOneOf(mirror, short_mirrors); }

int CountOfUnlikeHistories() { return Max(list_length(kept_tables) - 1, 0) + list_length(short_mirrors); }

}  // namespace pgdiode::hub
