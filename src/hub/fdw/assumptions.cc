#include "hub/fdw/assumptions.h"

#include "hub/fdw/fleet_table.h"
#include "hub/fdw/options.h"
#include "hub/fdw/own_tables.h"
#include "hub/fdw/sql_text.h"
#include "hub/fdw/stubs.h"
#include "hub/fdw/types.h"

extern "C" {
#include <catalog/pg_ts_config.h>
#include <foreign/foreign.h>
#include <tsearch/ts_cache.h>
}

namespace pgdiode::hub {
namespace {

constexpr const char* kNeededCatalogs =
    "pg_cast, pg_depend, pg_operator, pg_policy, pg_proc, pg_rewrite, pg_ts_config, pg_ts_config_map, "
    "pg_ts_dict, "
    "pg_ts_template";

// Gives a WITH clause that puts a table in the place of each of those that the plant hides, or ''. It has
// only the rows that give a built-in name another meaning, which the mirror tells. So the hub goes on serving
// such a plant while its sender is of 0.5.1. With a later sender, it gives null.
constexpr const char* kStandInsSql = R"(
  SELECT CASE WHEN pg_catalog.count(*) OPERATOR(pg_catalog.=) 0 THEN ''
              WHEN pg_catalog.current_setting('pgdiode.old_sender', true)::pg_catalog.bool IS NOT FALSE
              THEN pg_catalog.concat('WITH ', pg_catalog.string_agg(
                pg_catalog.format($f$%%s AS (SELECT * FROM pg_catalog.jsonb_populate_recordset(NULL::%%1$s,
                  pg_catalog.current_setting('pgdiode.overloads', true)::pg_catalog.jsonb
                    OPERATOR(pg_catalog.->) %%1$L)) $f$, c), ', ')) END
  FROM pg_catalog.unnest('{%s}'::pg_catalog.text[]) c WHERE NOT pg_catalog.has_table_privilege(c, 'SELECT'))";

// Each of these queries gives the name of a definition, and all of it that the hub goes by. Each takes a
// condition. A definition for an extension's type does not count, since no value on a hub has such a type.
constexpr const char* kFunctionsSql = R"(
  SELECT proname, concat_ws(' ', pronamespace::regnamespace, proname, proargtypes::regtype[], prorettype::regtype, prokind,
                            provolatile = 'v', proretset, pronargdefaults, proargmodes, proargnames, proallargtypes::regtype[])
  FROM pg_proc WHERE oid >= '16384' AND NOT pg_is_other_temp_schema(pronamespace) AND %s
    AND NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY (proargtypes) AND oid >= '16384' AND typtype = 'b' OFFSET 0))";
constexpr const char* kResultsSql = R"(
  SELECT proname, concat_ws(' ', proname, attnum, attname, atttypid::regtype)
  FROM pg_proc p JOIN pg_type t ON t.oid = prorettype JOIN pg_attribute ON attrelid = typrelid
  WHERE p.oid >= '16384' AND NOT pg_is_other_temp_schema(pronamespace) AND attnum > 0 AND %s)";
constexpr const char* kOperatorsSql = R"(
  SELECT oprname, concat_ws(' ', oprnamespace::regnamespace, oprname, oprleft::regtype, oprright::regtype, oprresult::regtype,
                            (SELECT provolatile = 'v' FROM pg_proc WHERE oid = oprcode))
  FROM pg_operator WHERE oid >= '16384' AND NOT pg_is_other_temp_schema(oprnamespace) AND %s
    AND NOT EXISTS (SELECT FROM pg_type WHERE oid IN (oprleft, oprright) AND oid >= '16384' AND typtype = 'b' OFFSET 0))";
constexpr const char* kCastsSql = R"(
  SELECT name '::', concat_ws(' ', castsource::regtype, casttarget::regtype,
                              (SELECT provolatile = 'v' FROM pg_proc WHERE oid = castfunc))
  FROM pg_cast WHERE oid >= '16384' AND casttarget < '10000' AND %s
    AND NOT EXISTS (SELECT FROM pg_type WHERE oid = castsource AND oid >= '16384' AND typtype = 'b' OFFSET 0))";
constexpr const char* kTypesSql = R"(
  SELECT typname, concat_ws(' ', oid::regtype, typbasetype::regtype, typtypmod)
  FROM pg_type WHERE oid >= '16384' AND typrelid = '0' AND NOT pg_is_other_temp_schema(typnamespace) AND %s)";
// A column or a field that has a domain, or a collation that is not the default. Each is named for its table.
constexpr const char* kColumnsSql = R"(
  SELECT relname, concat_ws(' ', c.oid::regclass, a.attname, part.attname, part.atttypid::regtype,
                            (SELECT to_jsonb(o) - '{oid, collnamespace, collowner}'::text[] FROM pg_collation o
                             WHERE oid = part.attcollation))
  FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid, LATERAL (
    SELECT a.attname, a.atttypid, a.attcollation
    UNION ALL
    SELECT attname, atttypid, attcollation FROM pg_attribute WHERE a.atttypid >= '16384' AND attnum > 0 AND attrelid = (
      SELECT typrelid FROM pg_type WHERE oid = (SELECT coalesce(nullif(typelem, '0'), oid) FROM pg_type WHERE oid = a.atttypid))
  ) part
  WHERE %s AND a.attnum > 0 AND (part.attcollation NOT IN ('0', '100') OR part.atttypid >= '16384' AND
    (SELECT typtype = 'd' FROM pg_type WHERE oid = part.atttypid)))";
constexpr const char* kLabelsSql =
    "SELECT name 'enum labels', concat_ws(' ', enumtypid::regtype, enumlabel) FROM pg_enum WHERE %s";
// The stems of a dictionary are those of the hub's version.
constexpr const char* kSearchesSql = R"(
  SELECT name 'text search', cfgname || ' ' || string_agg(concat_ws(' ', cfgparser, maptokentype, tmplname, dictinitoption), ';'
                                                          ORDER BY maptokentype, mapseqno)
  FROM pg_ts_config c JOIN pg_ts_config_map ON mapcfg = c.oid JOIN pg_ts_dict d ON d.oid = mapdict
       JOIN pg_ts_template t ON t.oid = dicttemplate
  WHERE c.oid < '16384' AND %s GROUP BY cfgname)";

// Quotes do not count, since they depend on quote_all_identifiers.
const char* DigestsSql(const char* definitions) {
  return psprintf(
      R"(SELECT name, hashtextextended(translate(definition, '"' || chr(92), '') COLLATE "C", 0) AS digest,
                            definition
                     FROM (%s) d (name, definition))",
      definitions);
}

// All but text search, in which the hub never follows a plant.
const char* SurveySql() {
  SqlList all(" UNION ALL ");
  for (const char* query : {kFunctionsSql, kResultsSql, kOperatorsSql, kCastsSql, kLabelsSql})
    all.Add(psprintf(query, "true"));
  all.Add(psprintf(kTypesSql, "typname IN (SELECT typname FROM pg_type WHERE oid < '10000')"));
  all.Add(
      psprintf(kColumnsSql,
               "relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT relispartition AND relpersistence <> 't' AND "
               "relnamespace::regnamespace::text !~ '^(pg_|_timescaledb_|information_schema$)' AND "
               "NOT (relname ~ '_[0-9]+_chunk$' AND c.oid IN (SELECT inhrelid FROM pg_inherits))"));
  return DigestsSql(all.sql());
}

const char* AmongSql(const char* column, const List* names) {
  SqlList literals;
  for (const char* name : Each<char>(names)) literals.Add(quote_literal_cstr(name));
  return psprintf("%s IN (%s)", column, literals.sql());
}

// A query that gives `objection`, which may use `name` and `definition`, for each row of `definitions` that
// the hub has not assumed.
const char* UnassumedSql(const char* objection, const char* definitions, const List* names) {
  SqlList digests(",");
  for (const char* name : Each<char>(names)) {
    ReadOwnTable("assumed", F_NAMEEQ, DirectFunctionCall1(namein, CStringGetDatum(name)),
                 [&](std::span<Datum> row) { digests.Add(psprintf(INT64_FORMAT, DatumGetInt64(row[1]))); });
  }
  return psprintf("SELECT %s FROM (%s) d WHERE digest <> ALL ('{%s}')", objection, DigestsSql(definitions),
                  digests.sql());
}

const char* AfterStandIns(const char* literal) {
  return psprintf("pg_catalog.concat(stand_ins, %s)", literal);
}

void AddName(List*& names, const char* name) {
  if (!IsOneOf(name, names)) names = lappend(names, pstrdup(name));
}

List* OperatorsOf(Node* node) {
  if (IsA(node, OpExpr) || IsA(node, DistinctExpr) || IsA(node, NullIfExpr))
    return lappend_oid(NIL, As<OpExpr>(node)->opno);
  if (IsA(node, ScalarArrayOpExpr)) return lappend_oid(NIL, As<ScalarArrayOpExpr>(node)->opno);
  return IsA(node, RowCompareExpr) ? As<RowCompareExpr>(node)->opnos : NIL;
}

// The type that the query's text may have named for `node`, or InvalidOid.
Oid NamedType(Node* node) {
  const bool may_name = IsA(node, Const) || IsA(node, Param) || IsA(node, CoerceViaIO) ||
                        IsA(node, RelabelType) || IsA(node, ArrayCoerceExpr) || IsA(node, CoerceToDomain) ||
                        (IsA(node, FuncExpr) && As<FuncExpr>(node)->funcformat == COERCE_EXPLICIT_CAST);
  if (!may_name) return InvalidOid;
  return type_is_array(exprType(node)) ? get_element_type(exprType(node)) : exprType(node);
}

}  // namespace

const char* CureForHiddenCatalogs() {
  return psprintf(
      "A hub must read the plant's catalogs. On the plant, run: GRANT SELECT ON %s TO pgdiode_readers",
      kNeededCatalogs);
}

// What an SQL file has defined is the hub's alone.
void Assumptions::AddFrom(Query* query) {
  VisitQuery(query, [&](Node* node, const QueryScope& /*scope*/) {
    const List* const operators = OperatorsOf(node);
    for (int i = 0; i < list_length(operators); ++i)
      AddName(operators_, get_opname(list_nth_oid(operators, i)));
    const FunctionUse use = FunctionUse::Of(node);
    const bool by_name = !IsA(node, FuncExpr) || As<FuncExpr>(node)->funcformat == COERCE_EXPLICIT_CALL;
    if (operators == NIL && by_name && (use.IsNamed({"*"}) || FindStub(use.function) != nullptr))
      AddName(functions_, get_func_name(use.function));
    if (const Oid type = NamedType(node); OidIsValid(type) && type < FirstGenbkiObjectId)
      AddName(types_, strchr(TypeSql(type), '.') + 1);
    lists_labels_ |= use.IsNamed({"enum_range", "enum_first", "enum_last"});
    AddSearch(node);
  });
}

void Assumptions::AddSearch(Node* node) {
  const FunctionUse use = FunctionUse::Of(node);
  if (!use.IsNamed({"to_tsvector", "json*_to_tsvector", "*to_tsquery", "ts_headline", "ts_match_t?",
                    "ts_debug", "ts_lexize"}))
    return;
  auto* const first = As<Const>(linitial(use.arguments));
  const bool is_named = exprType(As(first)) == REGCONFIGOID;
  if ((is_named && !IsA(first, Const)) || use.IsNamed({"ts_lexize"})) {
    may_use_any_search_ = true;
    return;
  }
  const Oid configuration = is_named ? DatumGetObjectId(first->constvalue) : getTSCurrentConfig(false);
  HeapTuple row = SearchSysCacheCopy1(TSCONFIGOID, ObjectIdGetDatum(configuration));
  if (row != nullptr && configuration < FirstNormalObjectId)
    AddName(searches_, NameStr(As<FormData_pg_ts_config>(GETSTRUCT(row))->cfgname));
}

const char* Assumptions::ObjectionsSql(const List* tables) const {
  SqlList definitions(" UNION ALL ");
  // Those queries take long to plan, so these plain ones first ask whether any of them can give a row.
  SqlList candidates(" UNION ALL ");
  List* names = NIL;
  const auto add = [&](const char* query, const char* catalog, const char* condition, const List* keys) {
    if (keys == NIL) return;
    definitions.Add(psprintf(query, condition));
    candidates.Add(psprintf("SELECT FROM %s WHERE oid >= '16384' AND %s", catalog, condition));
    names = list_concat(names, keys);
  };
  const auto only = [](const char* name) { return lappend(NIL, pstrdup(name)); };
  add(kCastsSql, "pg_cast", "true", only("::"));
  add(kFunctionsSql, "pg_proc", AmongSql("proname", functions_), functions_);
  add(kOperatorsSql, "pg_operator", AmongSql("oprname", operators_), operators_);
  add(kTypesSql, "pg_type", AmongSql("typname", types_), types_);
  if (lists_labels_) add(kLabelsSql, "pg_enum", "true", only("enum labels"));
  for (const TableUse* use : Each<TableUse>(tables)) {
    const Oid table = use->table;
    const List* const columns = use->columns;
    if (const Stub* stub = StubBehind(table))
      add(kResultsSql, "pg_proc", AmongSql("proname", only(stub->name)), only(stub->name));
    if (columns == NIL || IsCalledTable(table)) continue;
    const List* const options = GetForeignTable(table)->options;
    const char* const name = TextOption(options, "table_name");
    const char* const oid = TableOidSql(TextOption(options, "schema_name"), name);
    List* used = NIL;
    for (int i = 0; i < list_length(columns); ++i) {
      const auto number = static_cast<AttrNumber>(list_nth_int(columns, i));
      AddName(used, TextOption(GetForeignColumnOptions(table, number), "column_name"));
    }
    const char* const among = AmongSql("a.attname", used);
    definitions.Add(psprintf(kColumnsSql, psprintf("c.oid = %s AND NOT relispartition AND %s", oid, among)));
    candidates.Add(
        psprintf("SELECT FROM pg_attribute a WHERE attrelid = %s AND %s AND (atttypid >= '16384' OR "
                 "attcollation > '100')",
                 oid, among));
    AddName(names, name);
  }

  constexpr const char* kNotFollowed =
      R"(format('the plant has a new definition for "%s", and the hub has yet to follow', replace(name, '::', 'a cast')))";
  const char* const cure = quote_literal_cstr(CureForHiddenCatalogs());
  SqlList checks;
  checks.Add(psprintf("CASE WHEN stand_ins IS NULL THEN %s END", cure));
  checks.Add(psprintf(
      "CASE WHEN EXISTS (SELECT pg_catalog.ts_stat(%s)) THEN %s END",
      AfterStandIns(
          quote_literal_cstr(psprintf("SELECT tsvector 'found' FROM (%s) c LIMIT 1", candidates.sql()))),
      AnyWordSql(AfterStandIns(WordsLiteral(UnassumedSql(kNotFollowed, definitions.sql(), names))))));
  SqlList objections;
  objections.Add(psprintf("(SELECT COALESCE(%s) FROM (%s OFFSET 0) h (stand_ins))", checks.sql(),
                          psprintf(kStandInsSql, kNeededCatalogs)));
  if (searches_ != NIL || may_use_any_search_) {
    objections.Add(AnyTextSql(UnassumedSql(
        R"(format('the plant has changed the text search configuration "%s". Name one that an SQL file of the hub defines',
                  split_part(definition, ' ', 1)))",
        psprintf(kSearchesSql, may_use_any_search_ ? "true" : AmongSql("cfgname", searches_)),
        lappend(NIL, pstrdup("text search")))));
  }
  return objections.sql();
}

}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_digests_sql);
Datum pgdiode_digests_sql(PG_FUNCTION_ARGS) {
  namespace hub = pgdiode::hub;
  return CStringGetTextDatum(PG_GETARG_BOOL(0) ? hub::DigestsSql(psprintf(hub::kSearchesSql, "true"))
                                               : hub::SurveySql());
}

PG_FUNCTION_INFO_V1(pgdiode_stand_ins_sql);
Datum pgdiode_stand_ins_sql(FunctionCallInfo /*fcinfo*/) {
  return CStringGetTextDatum(psprintf(pgdiode::hub::kStandInsSql, pgdiode::hub::kNeededCatalogs));
}

PG_FUNCTION_INFO_V1(pgdiode_cure_for_hidden_catalogs);
Datum pgdiode_cure_for_hidden_catalogs(FunctionCallInfo /*fcinfo*/) {
  return CStringGetTextDatum(pgdiode::hub::CureForHiddenCatalogs());
}

}  // extern "C"
#pragma GCC visibility pop
