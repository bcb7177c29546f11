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
  SELECT proname, concat_ws(' ', proname, attnum, attname, atttypid::regtype, attcollation::regcollation)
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

// A query that gives an objection if the plant has something of the stub's name, but not the stub's own
// definition. With nothing of that name, the call fails by itself.
const char* OtherDefinitionSql(const Stub& stub) {
  const bool is_operator = stub.kind == Stub::Kind::kOperator;
  SqlList types;
  if (is_operator && list_length(stub.types_sql) == 1) types.Add("NONE");
  for (const char* type : Each<char>(stub.types_sql)) types.Add(type);
  const char* const signature = quote_literal_cstr(psprintf("%s(%s)", stub.name_sql, types.sql()));
  return psprintf(
      "SELECT 'the call finds ' || %1$s || ' on the hub, and this plant has that name only for other types' "
      "FROM %2$s WHERE %3$s = %4$s AND %5$s(%1$s) IS NULL",
      signature, is_operator ? "pg_operator" : "pg_proc", is_operator ? "oprname" : "proname",
      quote_literal_cstr(stub.name), is_operator ? "to_regoperator" : "to_regprocedure");
}

// The plants' name for `type`, if it is a domain that one of the stubs takes. Otherwise null.
const char* PlantsDomainTakenBy(const List* stubs, Oid type) {
  for (const Stub* stub : Each<Stub>(getBaseType(type) == type ? NIL : stubs)) {
    Oid* types = nullptr;
    int count = 0;
    get_func_signature(stub->function, &types, &count);
    for (int i = 0; i < count; ++i) {
      if (types[i] == type) return As<char>(list_nth(stub->types_sql, i));
    }
  }
  return nullptr;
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
    const Stub* const stub = FindStub(use.function);
    if (stub != nullptr) stubs_ = lappend(stubs_, New<Stub>(*stub));
    if (operators == NIL && by_name && (use.IsNamed({"*"}) || stub != nullptr))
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

// A query of objections, or "". It finds each column or field whose domain on the hub has led to one of the
// stubs, and which has another type on the plant.
const char* Assumptions::OtherDomainsSql(const List* tables) const {
  SqlList queries(" UNION ALL ");
  const auto check = [&](const TableUse& use, AttrNumber number, const char* field, Oid type) {
    const char* const domain = PlantsDomainTakenBy(stubs_, type);
    if (domain == nullptr) return;
    queries.Add(psprintf(
        R"(SELECT format('%%s of %%s is not of the domain %%s here, by which the hub has chosen what to call',
                         part.attname, a.attrelid::regclass, %1$s)
           FROM pg_attribute a, pg_attribute part WHERE a.attrelid IN (%2$s) AND a.attname = %3$s AND %4$s
             AND part.atttypid IS DISTINCT FROM to_regtype(%1$s))",
        quote_literal_cstr(domain), FleetTable(TableUse{use.table}).OidsSql(),
        quote_literal_cstr(TextOption(GetForeignColumnOptions(use.table, number), "column_name")),
        field == nullptr ? "(part.attrelid, part.attnum) = (a.attrelid, a.attnum)"
                         : psprintf("part.attname = %s AND part.attrelid = (SELECT typrelid FROM pg_type "
                                    "WHERE a.atttypid IN (oid, typarray) AND typrelid <> '0')",
                                    quote_literal_cstr(field))));
  };
  for (const TableUse* use : Each<TableUse>(stubs_ == NIL ? NIL : tables)) {
    for (int i = 0; !IsCalledTable(use->table) && i < list_length(use->columns); ++i) {
      const auto number = static_cast<AttrNumber>(list_nth_int(use->columns, i));
      const Oid type = get_atttype(use->table, number);
      check(*use, number, nullptr, type);
      TupleDesc fields = OidIsValid(CompositeIn(type)) ? FieldsOf(CompositeIn(type)) : nullptr;
      for (int place = 0; fields != nullptr && place < fields->natts; ++place) {
        const FormData_pg_attribute& field = *TupleDescAttr(fields, place);
        check(*use, number, NameStr(field.attname), field.atttypid);
      }
    }
  }
  return queries.sql();
}

const char* Assumptions::ObjectionsSql(const List* tables, const List* called) const {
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
  SqlList misses(" UNION ALL ");
  for (int i = 0; i < list_length(called); ++i) {
    const Stub& stub = *FindStub(list_nth_oid(called, i));
    if (stub.kind != Stub::Kind::kCast) misses.Add(OtherDefinitionSql(stub));
  }
  if (const char* domains = OtherDomainsSql(tables); *domains != '\0') misses.Add(domains);
  if (!misses.empty()) checks.Add(AnyWordSql(AfterStandIns(WordsLiteral(misses.sql()))));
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
