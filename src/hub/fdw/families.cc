#include "hub/fdw/families.h"

#include "hub/fdw/options.h"
#include "hub/fdw/sql_text.h"
#include "hub/fdw/types.h"

namespace pgdiode::hub {
namespace {

// A partition that is being detached is no longer read through its parent.
constexpr const char* kMembersSql = R"(
  WITH RECURSIVE matching AS (
    SELECT c.oid, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid >= '16384' AND relkind IN ('r', 'p', 'f') AND relpersistence <> 't' AND (%s)
  ), heirs (id) AS (
    SELECT inhrelid FROM pg_inherits WHERE inhparent IN (SELECT oid FROM matching) AND NOT inhdetachpending
    UNION
    SELECT inhrelid FROM pg_inherits JOIN heirs ON inhparent = id WHERE NOT inhdetachpending
  )
  SELECT * FROM matching WHERE oid NOT IN (TABLE heirs))";

// The OIDs show a member that has been replaced by one of the same name.
constexpr const char* kAlikeMembersSql = R"(
  SELECT '%d'::text, array_agg(format('%%I.%%I', nspname, relname) ORDER BY nspname, relname), names, sum(oid::int8)
  FROM (%s) m, LATERAL (
    SELECT coalesce(array_agg(attname::text), '{}'), array_agg(ARRAY[atttypid, atttypmod::oid, attcollation])
    FROM pg_attribute WHERE attrelid = m.oid AND attnum > 0 AND NOT attisdropped) a (names, types)
  GROUP BY names, types)";

// Compares bytes, since the plant's encoding may lack the pattern's characters.
const char* MatchSql(const char* column, std::string_view pattern) {
  StringInfoData like;
  initStringInfo(&like);
  for (const char each : pattern) {
    if (each == '%' || each == '_' || each == '\\') appendStringInfoChar(&like, '\\');
    appendStringInfoChar(&like, static_cast<char>(each == '*' ? '%' : pg_ascii_tolower(each)));
  }
  return psprintf("convert_to(lower(%s), 'UTF8') LIKE %s", column, Utf8BytesSql(like.data));
}

// Balanced, since the mirror's parser recurses once for each level.
const char* UnionSql(const List* queries, int first, int count) {
  if (count == 1) return As<char>(list_nth(queries, first));
  return psprintf("(%s) UNION ALL (%s)", UnionSql(queries, first, count / 2),
                  UnionSql(queries, first + count / 2, count - count / 2));
}

}  // namespace

const char* MembersSql(const List* patterns) {
  SqlList matches(" OR ");
  for (const std::string_view pattern : Each<char>(patterns)) {
    const size_t dot = pattern.find('.');
    if (dot == std::string_view::npos) elog(ERROR, "a family's pattern has no schema");
    matches.Add(psprintf("%s AND %s", MatchSql("relname", {&pattern[dot + 1], pattern.end()}),
                         MatchSql("nspname", {pattern.data(), dot})));
  }
  return psprintf(kMembersSql, matches.sql());
}

const char* AlikeMembersSql(const List* patterns, int place) {
  return psprintf(kAlikeMembersSql, place, MembersSql(patterns));
}

List* AlikeMembersIn(const PGresult* result, int place) {
  Decoder decoder;
  decoder.Prepare(TEXTARRAYOID);
  List* found = NIL;
  for (int row = 0; row < PQntuples(result); ++row) {
    if (strtol(PQgetvalue(result, row, 0), nullptr, 10) != place) continue;
    const auto list = [&](int column) {
      return TextList(decoder.Decode(PQgetvalue(result, row, column), PQgetlength(result, row, column)));
    };
    found = lappend(found, New<AlikeMembers>(AlikeMembers{list(1), list(2)}));
  }
  return found;
}

const char* UnionSql(const List* queries) { return UnionSql(queries, 0, list_length(queries)); }

}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_members_sql);
Datum pgdiode_members_sql(PG_FUNCTION_ARGS) {
  return CStringGetTextDatum(pgdiode::hub::MembersSql(pgdiode::hub::TextList(PG_GETARG_DATUM(0))));
}

}  // extern "C"
#pragma GCC visibility pop
