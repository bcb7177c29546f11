// Sorts the commands of an SQL file for node/file_views.sql.

#include "hub/fdw/options.h"

extern "C" {
#include <parser/parser.h>
}

namespace pgdiode::hub {
namespace {

Datum CommandsIn(const char* content) {
  ArrayBuildState* const pairs = initArrayResult(TEXTOID, CurrentMemoryContext, false);
  const auto add = [&](const char* name, const char* command) {
    for (const char* each : {name, command})
      accumArrayResult(pairs, CStringGetTextDatum(each), false, TEXTOID, CurrentMemoryContext);
  };
  StringInfo sets = makeStringInfo();
  StringInfo others = makeStringInfo();
  for (const RawStmt* each : Each<RawStmt>(raw_parser(content, RAW_PARSE_DEFAULT))) {
    const char* const start = content + each->stmt_location;
    const int length = each->stmt_len > 0 ? each->stmt_len : static_cast<int>(strlen(start));
    if (IsA(each->stmt, ViewStmt)) {
      add(As<ViewStmt>(each->stmt)->view->relname, psprintf("%s%s", sets->data, pnstrdup(start, length)));
    } else if (!IsA(each->stmt, GrantStmt) && !IsA(each->stmt, CommentStmt) && !IsA(each->stmt, DropStmt)) {
      StringInfo into = IsA(each->stmt, VariableSetStmt) ? sets : others;
      appendBinaryStringInfo(into, start, length);
      appendStringInfoString(into, "\n;");
    }
  }
  add("", others->data);
  return makeArrayResult(pairs, CurrentMemoryContext);
}

bool IsPartOfName(char each) { return isalnum(static_cast<unsigned char>(each)) != 0 || each == '_'; }

// It errs towards true, as for a name that may be written with escapes.
bool MayName(const char* command, const char* name) {
  if (strpbrk(name, "\"'\\") != nullptr || strcasestr(command, "U&\"") != nullptr) return true;
  for (const char* at = command; (at = strcasestr(at, name)) != nullptr; ++at) {
    if ((at == command || !IsPartOfName(at[-1])) && !IsPartOfName(at[strlen(name)])) return true;
  }
  return false;
}

}  // namespace
}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_commands_in);
Datum pgdiode_commands_in(PG_FUNCTION_ARGS) {
  return pgdiode::hub::CommandsIn(TextDatumGetCString(PG_GETARG_DATUM(0)));
}

PG_FUNCTION_INFO_V1(pgdiode_names_any);
Datum pgdiode_names_any(PG_FUNCTION_ARGS) {
  namespace hub = pgdiode::hub;
  const char* const command = TextDatumGetCString(PG_GETARG_DATUM(0));
  for (const char* name : hub::Each<char>(hub::TextList(PG_GETARG_DATUM(1)))) {
    if (hub::MayName(command, name)) PG_RETURN_BOOL(true);
  }
  PG_RETURN_BOOL(false);
}

}  // extern "C"
#pragma GCC visibility pop
