#include "hub/fdw/custom_settings.h"

#include "hub/fdw/session_settings.h"
#include "hub/fdw/sql_text.h"

namespace pgdiode::hub {
namespace {

// A function's text has no dependencies, so it is taken to use all that it names, or with EXECUTE anything.
// A library is taken to read the settings that begin with its name.
constexpr const char* kCodeMayReadSql = R"sql(
  WITH RECURSIVE used (class, id) AS (
    SELECT 'pg_class'::regclass::oid, scanned%s
    UNION
    SELECT next.* FROM used, LATERAL (
      SELECT r.tableoid, r.oid FROM pg_class c JOIN pg_rewrite r ON ev_class = c.oid
      WHERE (c.tableoid, c.oid, relkind) = (class, id, 'v')
      UNION ALL
      SELECT tableoid, oid FROM pg_policy
      WHERE class = 'pg_class'::regclass AND polrelid = id AND polcmd IN ('r', '*') AND row_security_active(polrelid)
      UNION ALL
      SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (class, id) AND class <> 'pg_class'::regclass
      UNION ALL
      SELECT other.tableoid, other.oid
      FROM (SELECT lower(prosrc) FROM pg_proc WHERE (tableoid, oid) = (class, id) AND probin IS NULL OFFSET 0) p (body),
           (SELECT tableoid, oid, proname FROM pg_proc UNION ALL SELECT tableoid, oid, oprname FROM pg_operator
            UNION ALL SELECT tableoid, oid, relname FROM pg_class WHERE relkind = 'v' OR relrowsecurity) other
      WHERE class = 'pg_proc'::regclass AND other.oid >= 16384 AND strpos(body, lower(other.proname)) > 0) next),
  reached (class, id) AS (
    TABLE used
    UNION
    SELECT * FROM (
      SELECT tableoid, oid FROM pg_proc
      UNION ALL SELECT r.tableoid, r.oid FROM pg_class c JOIN pg_rewrite r ON ev_class = c.oid WHERE relkind = 'v'
      UNION ALL SELECT tableoid, oid FROM pg_policy WHERE polcmd IN ('r', '*') AND row_security_active(polrelid)) anything
    WHERE oid >= 16384 AND EXISTS (SELECT FROM used WHERE (
      SELECT probin IS NULL AND prosrc ~* '[[:<:]]execute[[:>:]]' FROM pg_proc WHERE (tableoid, oid) = (class, id)))),
  code (source, library) AS MATERIALIZED (
    SELECT pg_get_ruledef(id) COLLATE "C", NULL FROM reached WHERE class = 'pg_rewrite'::regclass
    UNION ALL
    SELECT pg_get_expr(polqual, polrelid), NULL FROM reached JOIN pg_policy p ON (p.tableoid, oid) = (class, id)
    UNION ALL
    SELECT concat(prosrc, pg_get_function_sqlbody(oid), ' ', pg_get_function_arguments(oid)), probin
    FROM reached JOIN pg_proc p ON (p.tableoid, oid) = (class, id))
  SELECT FROM code WHERE %s OR strpos(library, split_part(lower(name), '.', 1)) > 0)sql";

// The same from pg_rewrite alone. Any policy may read the setting. So may a view whose tree has an OID of the
// plant's own, unless that is of a table, a collation or a column's type.
constexpr const char* kViewsMayReadSql = R"sql(
  WITH RECURSIVE views AS NOT MATERIALIZED (
    SELECT ev_class, ev_action::text FROM pg_rewrite JOIN pg_class c ON ev_class = c.oid WHERE relkind = 'v'),
  used (id) AS (
    SELECT scanned::oid
    UNION
    SELECT found[1]::oid FROM used JOIN views ON ev_class = id, regexp_matches(ev_action, ':relid ([0-9]+)', 'g') found)
  SELECT FROM used WHERE row_security_active(id) OR EXISTS (
    SELECT FROM views, LATERAL (SELECT pg_get_viewdef(id) COLLATE "C" OFFSET 0) code (source)
    WHERE ev_class = id AND (%s OR EXISTS (
      SELECT FROM regexp_matches(ev_action, ':([A-Za-z_]+) (?:[(]o[ 0-9]* )?[0-9]{5}', 'g') field
      WHERE field[1] !~* '^(relid|resorigtbl|vartype|stmt_len)$|typmod|location|collid|collation'))))sql";

// strpos() spares most texts the slow patterns.
constexpr const char* kSourceMayReadSql = R"sql(
  strpos(lower(source), split_part(lower(name COLLATE "C"), '.', 1)) > 0
    AND source ~* ('(?<![a-z0-9_.])' || replace(replace(name, '.', '"?[.]"?'), '$', '[$]') || '(?![a-z0-9_.])')
  OR strpos(lower(source), 'current_setting') > 0
    AND lower(source) ~ 'current_setting"?[[:space:]]*[(](?![[:space:]]*''[^'']*''(::"?text"?)?[[:space:]]*[,)])')sql";

// A condition that the reader may use all of these catalogs and functions.
const char* MayUseSql(const char* catalogs, const char* functions) {
  return psprintf(R"((SELECT every(has_table_privilege(c, 'SELECT')) FROM unnest('{%s}'::text[]) c) AND
                     (SELECT every(has_function_privilege(f, 'EXECUTE')) FROM unnest('{%s}'::text[]) f))",
                  catalogs, functions);
}

bool IsReadersCustom(const config_generic& setting) {
  constexpr std::string_view kOurs = "pgdiode.";
  return (setting.flags & GUC_CUSTOM_PLACEHOLDER) != 0 && IsReaders(setting.source) &&
         pg_strncasecmp(setting.name, kOurs.data(), kOurs.size()) != 0;
}

}  // namespace

void RequireNoCustomSettings() {
  for (const config_generic* setting : EverySetting()) {
    if (!IsReadersCustom(*setting)) continue;
    ereport(ERROR, errcode(ERRCODE_FDW_ERROR),
            errmsg("the query of pgdiode.each() may read %s, which a hub does not pass on", setting->name),
            errhint("RESET it, or use a route."));
  }
}

const char* CustomSettingObjectionsSql(const char* tables_sql, const char* functions_sql) {
  SqlList own;
  for (const config_generic* setting : EverySetting()) {
    if (!IsReadersCustom(*setting)) continue;
    own.Add(psprintf("(%s, %s)", quote_literal_cstr(setting->name),
                     Utf8BytesSql(GetConfigOptionByName(setting->name, nullptr, false))));
  }
  if (own.empty()) return nullptr;
  const bool calls = *functions_sql != '\0';
  const char* const called =
      calls ? psprintf(" UNION SELECT 'pg_proc'::regclass::oid, id FROM (%s) f (id)", functions_sql) : "";
  const auto objections_if = [&](const char* readers) {
    return WordsLiteral(psprintf(R"(
      SELECT format('%sa view or a policy there may read %%s, which a hub does not pass on. RESET it', name)
      FROM (%s) t (scanned), (VALUES %s) own (name, value)
      WHERE convert_to(coalesce(current_setting(name, true), ''), 'UTF8') <> value AND EXISTS (%s))",
                                 calls ? "a function, " : "", tables_sql, own.sql(), readers));
  };
  const char* const objection = AnyWordSql(psprintf(
      "CASE WHEN %s THEN %s WHEN %s THEN %s ELSE %s END",
      MayUseSql("pg_depend, pg_operator, pg_policy, pg_proc, pg_rewrite",
                R"x(pg_get_ruledef(oid), "pg_get_expr(pg_node_tree, oid)", pg_get_function_sqlbody(oid),
                    pg_get_function_arguments(oid))x"),
      objections_if(psprintf(kCodeMayReadSql, called, kSourceMayReadSql)),
      calls ? "false" : MayUseSql("pg_rewrite", "pg_get_viewdef(oid)"),
      objections_if(psprintf(kViewsMayReadSql, kSourceMayReadSql)), objections_if("SELECT")));
  if (calls)
    return psprintf("SELECT objection FROM (SELECT %s OFFSET 0) o (objection) WHERE objection IS NOT NULL",
                    objection);
  // For a table with no code, none of that is even parsed.
  return psprintf(R"(
    SELECT objection FROM (SELECT %s FROM pg_class WHERE oid = ANY (ARRAY(%s))
      AND (relkind = 'v' OR row_security_active(oid)) LIMIT 1) o (objection) WHERE objection IS NOT NULL)",
                  objection, tables_sql);
}

}  // namespace pgdiode::hub
