#include "hub/fdw/catalog_queries.h"

#include "hub/fdw/hidden_catalogs.h"
#include "hub/fdw/sql_text.h"

namespace pgdiode::hub {
namespace {

// PostgreSQL 14 to 17 have the same stemmers.
constexpr const char* kSearchesSql = R"(
  SELECT cfgname || ' ' || encode(sha256(convert_to(string_agg(
           concat_ws(' ', cfgparser, maptokentype, tmplname, dictinitoption,
                     CASE WHEN tmplname = 'snowball' AND major NOT BETWEEN 14 AND 17 THEN major END),
           ';' ORDER BY maptokentype, mapseqno), 'SQL_ASCII')), 'hex')
  FROM pg_ts_config c JOIN pg_ts_config_map ON mapcfg = c.oid JOIN pg_ts_dict d ON d.oid = mapdict
       JOIN pg_ts_template t ON t.oid = dicttemplate, int4div(current_setting('server_version_num')::int, 10000) major
  WHERE cfgnamespace = 'pg_catalog'::regnamespace AND %s GROUP BY cfgname)";

// The tests of intarray answer as the built-in ones do.
constexpr const char* kOverloadsSql = R"(
  SELECT ARRAY[nspname::text, name::text, array_to_string(types, ' ')]::text
  FROM (SELECT pronamespace, proname,
               ARRAY(SELECT CASE WHEN provariadic <> 0 AND i >= pronargs THEN provariadic ELSE proargtypes[i - 1] END
                     FROM generate_series(1, count) i)
        FROM pg_proc p, generate_series(pronargs - pronargdefaults, pronargs + CASE provariadic WHEN 0 THEN 0 ELSE 8 END) count
        WHERE oid >= 16384 AND prokind <> 'p'
          AND EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND oid < 16384 OFFSET 0)
        UNION ALL
        SELECT oprnamespace, oprname, array_remove(ARRAY[oprleft, oprright], 0::oid) FROM pg_operator o
        WHERE oid >= 16384 AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = o.oprcode AND probin = '$libdir/_int' OFFSET 0)
       ) added (namespace, name, types) JOIN pg_namespace n ON n.oid = namespace
  WHERE nspname !~ '^pg_temp_' AND 10000 > ALL (types) AND %s)";

// The same without pg_proc and pg_operator. It cannot tell which names are built in, so it gives all.
constexpr const char* kOverloadsByDependencySql = R"(
  SELECT ARRAY[schema, name, array_to_string(types, ' ')]::text
  FROM (SELECT classid, objid FROM pg_depend
        WHERE classid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND objid >= 16384 GROUP BY 1, 2
        HAVING classid = 'pg_proc'::regclass OR every(
          (pg_identify_object_as_address(refclassid, refobjid, 0)).object_names <> '{intarray}')) added,
       LATERAL (SELECT object_names[1], object_names[2], CASE WHEN type <> 'operator' THEN objid END,
                       ARRAY(SELECT CASE WHEN spelt ~ '^(pg_catalog[.])?[^.]*$' THEN to_regtype(spelt)::oid END
                             FROM unnest(object_args) spelt)
                FROM pg_identify_object_as_address(classid, objid, 0) WHERE type <> 'procedure' OFFSET 0
               ) described (schema, name, function, declared),
       cardinality(declared) most, textregexeq(pg_get_function_identity_arguments(function), 'VARIADIC ') is_variadic,
       generate_series(most - (SELECT count(pg_get_function_arg_default(function, i))::int FROM generate_series(1, most + 8) i),
                       most + CASE WHEN is_variadic THEN 8 ELSE 0 END) count,
       LATERAL (SELECT ARRAY(SELECT CASE WHEN is_variadic AND i >= most
                                    THEN to_regtype(rtrim(declared[most]::regtype::text, '[]'))::oid ELSE declared[i] END
                             FROM generate_series(1, count) i)) taken (types)
  WHERE schema !~ '^pg_temp' AND 10000 > ALL (types) AND %s)";

const char* AmongSql(const char* column, const List* names) {
  SqlList literals;
  for (const char* name : Each<char>(names)) literals.Add(quote_literal_cstr(name));
  return names == NIL ? "true" : psprintf("%s IN (%s)", column, literals.sql());
}

}  // namespace

const char* SearchesSql(const List* names) {
  return UnlessHiddenSql("{pg_ts_config, pg_ts_config_map, pg_ts_dict, pg_ts_template}",
                         psprintf(kSearchesSql, AmongSql("cfgname", names)));
}

const char* MayHaveOverloadsSql(const List* names) {
  List* functions = NIL;
  List* operators = NIL;
  for (char* name : Each<char>(names)) {
    List*& kind = strchr("+-*/<>=~!@#%^&|`?", *name) == nullptr ? functions : operators;
    kind = lappend(kind, name);
  }
  SqlList tests(" OR ");
  const auto add = [&](const char* catalog, const char* among, const char* test) {
    const char* const query =
        psprintf("SELECT tsvector 'found' FROM %s WHERE oid >= '16384' AND %s AND %s", catalog, among, test);
    tests.Add(
        psprintf("NOT pg_catalog.has_table_privilege('pg_catalog.%s', 'SELECT') OR EXISTS (SELECT "
                 "pg_catalog.ts_stat(%s))",
                 catalog, quote_literal_cstr(query)));
  };
  if (functions != NIL) {
    add("pg_proc", AmongSql("proname", functions),
        "(proargtypes[0] < '10000' OR pronargs = pronargdefaults OR provariadic <> '0')");
  }
  if (operators != NIL)
    add("pg_operator", AmongSql("oprname", operators), "greatest(oprleft, oprright) < '10000'");
  return tests.sql();
}

const char* OverloadsSql(const List* names) {
  const char* const among = AmongSql("name", names);
  return UnlessHiddenSql("{pg_proc, pg_operator, pg_namespace, pg_type}", psprintf(kOverloadsSql, among),
                         UnlessHiddenSql("{pg_depend}", psprintf(kOverloadsByDependencySql, among)));
}

}  // namespace pgdiode::hub
