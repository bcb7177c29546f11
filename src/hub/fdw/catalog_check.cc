#include "hub/fdw/catalog_check.h"

#include "hub/fdw/catalog_queries.h"
#include "hub/fdw/hidden_catalogs.h"
#include "hub/fdw/historians.h"
#include "hub/fdw/options.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/setting_check.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/sql_text.h"

extern "C" {
#include <parser/parse_coerce.h>
#include <parser/parse_func.h>
#include <tsearch/ts_cache.h>
#include <utils/varlena.h>
}

namespace pgdiode::hub {
namespace {

// A plant's function or operator that has the name of one of the hub's built-in ones.
struct Overload {
  const char* schema;
  const char* name;
  const oidvector* types;
};

FuncCandidateList NewCandidate(const Oid* types, int count, FuncCandidateList next) {
  auto* const candidate = As<_FuncCandidateList>(palloc0(sizeof(_FuncCandidateList) + count * sizeof(Oid)));
  candidate->next = next;
  candidate->nargs = count;
  memcpy(candidate->args, types, count * sizeof(Oid));
  return candidate;
}

// Whether PostgreSQL's parser would still choose the built-in function, as in func_get_detail().
bool PrefersBuiltin(const FunctionUse& use, const Overload& overload) {
  const int count = list_length(use.arguments);
  const int place = PlaceInSearchPath(overload.schema);
  if (place < 0 || overload.types->dim1 != count) return true;
  Oid* declared = nullptr;
  int declared_count = 0;
  get_func_signature(use.function, &declared, &declared_count);
  Oid* const given = NewArray<Oid>(count).data();
  Oid* const builtin = NewArray<Oid>(count).data();
  for (int i = 0; i < count; ++i) {
    given[i] = exprType(strip_implicit_coercions(As(list_nth(use.arguments, i))));
    builtin[i] = declared[Min(i, declared_count - 1)];  // The last may be VARIADIC "any".
  }
  const auto is_builtins = [&](const Oid* types) { return memcmp(types, builtin, count * sizeof(Oid)) == 0; };
  if (is_builtins(overload.types->values)) return PlaceInSearchPath("pg_catalog") < place;
  if (is_builtins(given) || !can_coerce_type(count, given, overload.types->values, COERCION_IMPLICIT))
    return true;
  FuncCandidateList both = NewCandidate(builtin, count, NewCandidate(overload.types->values, count, nullptr));
  return func_select_candidate(count, given, both) == both;
}

void AddName(List*& names, const char* name) {
  if (name != nullptr && !IsOneOf(name, names)) names = lappend(names, pstrdup(name));
}

// `overloads` has the texts of each one's three fields.
void RequireNoOverload(Node* node, const FunctionUse& use, const List* overloads, UsedBuiltins& used) {
  if (!OidIsValid(use.function) || use.function >= FirstNormalObjectId) return;
  const char* const name = NameOfCall(node, use);
  AddName(used.calls, name);
  for (int i = 0; name != nullptr && i + 2 < list_length(overloads); i += 3) {
    const auto field = [&](int place) { return As<char>(list_nth(overloads, i + place)); };
    if (strcmp(field(1), name) != 0) continue;
    const Overload overload{
        field(0), name,
        As<oidvector>(DatumGetPointer(DirectFunctionCall1(oidvectorin, CStringGetDatum(field(2)))))};
    if (PrefersBuiltin(use, overload)) continue;
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a plant would use its own %s.%s(%s) here, which the hub lacks", overload.schema,
                   overload.name,
                   TextDatumGetCString(DirectFunctionCall1(oidvectortypes, PointerGetDatum(overload.types)))),
            errhint("Define it in one of the hub's SQL files, or cast the arguments to the types of the "
                    "built-in one."));
  }
}

void RequirePlantsSearch(const FunctionUse& use, UsedBuiltins& used) {
  if (!use.IsNamed({"to_tsvector", "json*_to_tsvector", "*to_tsquery", "ts_headline", "ts_match_t?",
                    "ts_debug", "ts_lexize"}))
    return;
  auto* const first = As<Const>(linitial(use.arguments));
  Oid configuration = InvalidOid;  // It may be any.
  if (exprType(As(first)) == REGCONFIGOID) {
    if (IsA(first, Const)) configuration = DatumGetObjectId(first->constvalue);
  } else if (!use.IsNamed({"ts_lexize"})) {
    configuration = getTSCurrentConfig(false);
  }
  for (const char* search : Each<char>(TextListOf(settings.own_searches))) {
    char* const name = pnstrdup(search, strcspn(search, " "));
    if (OidIsValid(configuration) &&
        configuration !=
            get_ts_config_oid(lappend(lappend(NIL, makeString(pstrdup("pg_catalog"))), makeString(name)),
                              true))
      continue;
    AddName(used.searches, name);
    if (!IsOneOf(name, TextListOf(settings.unlike_searches))) continue;
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("the hub's text search configuration \"%s\" is not that of all plants", name),
            errdetail("A plant has changed it or one of its dictionaries, or its version of PostgreSQL has "
                      "other stems."),
            errhint("Name a configuration that one of the hub's SQL files defines."));
  }
}

Oid ElementOrSelf(Oid type) { return type_is_array(type) ? get_element_type(type) : type; }

// regclass and its like.
bool NamesCatalogRow(Oid type) {
  return type != OIDOID && type != INT4OID && type < FirstGenbkiObjectId && IsBinaryCoercible(type, OIDOID);
}

// Whether `node` reads the hub's catalogs, or can go by an OID in them.
bool UsesHubsOids(Node* node, const FunctionUse& use) {
  if (IsA(node, RangeTblEntry))
    return As<RangeTblEntry>(node)->rtekind == RTE_RELATION &&
           As<RangeTblEntry>(node)->relid < FirstNormalObjectId;
  if (use.IsNamed({"pg_typeof"})) return false;
  for (const Node* argument : Each<Node>(use.arguments)) {
    if (exprType(argument) == OIDOID &&
        use.IsNamed({"pg_*", "has_*", "*_description", "format_type", "lo_*", "row_security_active"}))
      return true;
  }
  return MakesValue(node) && exprType(node) != REGCONFIGOID && NamesCatalogRow(ElementOrSelf(exprType(node)));
}

// The column or subquery that `node` is or casts, if the result is an OID. Otherwise null.
Node* ColumnReadAsOid(Node* node) {
  if (!MakesValue(node)) return nullptr;
  const Oid type = ElementOrSelf(exprType(node));
  if (type != OIDOID && !NamesCatalogRow(type)) return nullptr;
  if (IsA(node, RelabelType)) node = As(As<RelabelType>(node)->arg);
  if (IsA(node, FuncExpr) && FunctionUse::Of(node).IsNamed({"oid"}))
    node = As(linitial(As<FuncExpr>(node)->args));
  return IsA(node, Var) || IsA(node, Param) || IsA(node, SubLink) ? node : nullptr;
}

void RequireNoOidOfPlants(Node* node, const QueryScope& scope) {
  if (IsPassedOn(node, scope)) return;
  VisitSources(ColumnReadAsOid(node), scope, [](const PlantColumn& column) {
    if (TypeCategory(ElementOrSelf(get_atttype(column.table, column.number))) != TYPCATEGORY_NUMERIC) return;
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("column \"%s\" has a plant's OIDs, which mean nothing in the hub's catalogs",
                   get_attname(column.table, column.number, false)),
            errhint("Ask the historian's mirror, or a view on the plant that looks them up."));
  });
}

bool IsSessionsRoleOnAPlant(const char* name) {
  for (const Historian* historian : Historians()) {
    if (historian->login.role != nullptr && strcmp(historian->login.role, name) == 0) return true;
  }
  return false;
}

}  // namespace

int PlaceInSearchPath(const char* schema) {
  List* path = NIL;
  SplitIdentifierString(pstrdup(namespace_search_path), ',', &path);
  if (!IsOneOf("pg_catalog", path)) path = lcons(pstrdup("pg_catalog"), path);
  for (int i = 0; i < list_length(path); ++i) {
    const char* const item = As<char>(list_nth(path, i));
    if (strcmp(item, schema) == 0 || (strcmp(item, "$user") == 0 && IsSessionsRoleOnAPlant(schema))) return i;
  }
  return (UnchosenSettings() & kSearchPath) != 0 ? list_length(path) : -1;  // It may be on any plant's.
}

const char* NameOfCall(Node* node, const FunctionUse& use) {
  if (IsA(node, OpExpr)) return get_opname(As<OpExpr>(node)->opno);
  if (IsA(node, ScalarArrayOpExpr)) return get_opname(As<ScalarArrayOpExpr>(node)->opno);
  if (IsA(node, FuncExpr) && As<FuncExpr>(node)->funcformat != COERCE_EXPLICIT_CALL) return nullptr;
  return get_func_name(use.function);
}

const char* UsedBuiltins::ObjectionsSql() const {
  SqlList objections;
  if (calls != NIL) {
    const List* const overloads = TextListOf(settings.plant_overloads);
    SqlList known;
    for (int i = 0; i + 2 < list_length(overloads); i += 3) {
      const auto field = [&](int place) { return As<char>(list_nth(overloads, i + place)); };
      if (IsOneOf(field(1), calls))
        known.Add(Utf8BytesSql(psprintf("%s %s %s", field(0), field(1), field(2))));
    }
    const char* const query = psprintf(R"(
      SELECT format('the plant has a new "%%s", and the hub has yet to follow', (word::text[])[2]) FROM (%s) o
      WHERE convert_to(array_to_string(word::text[], ' '), 'UTF8') <> ALL (ARRAY[%s]::bytea[]))",
                                       OverloadsSql(calls), known.sql());
    objections.Add(AnyTextSql(query, MayHaveOverloadsSql(calls)));
  }
  if (searches != NIL) {
    objections.Add(AnyTextSql(psprintf(R"(
      SELECT 'the plant has changed its text search, and the hub has yet to follow'
      FROM (%s) s WHERE word = ANY (%s) HAVING count(*) < %d)",
                                       SearchesSql(searches), quote_literal_cstr(settings.own_searches),
                                       list_length(searches))));
  }
  return objections.sql();
}

void RequirePlantsDefinitions(Query* query, UsedBuiltins& used) {
  const List* const overloads = TextListOf(settings.plant_overloads);
  bool uses_hubs_oids = false;
  VisitQuery(query, [&](Node* node, const QueryScope& /*scope*/) {
    const FunctionUse use = FunctionUse::Of(node);
    RequireNoOverload(node, use, overloads, used);
    RequirePlantsSearch(use, used);
    uses_hubs_oids = uses_hubs_oids || UsesHubsOids(node, use);
  });
  if (uses_hubs_oids)
    VisitQuery(query, [](Node* node, const QueryScope& scope) { RequireNoOidOfPlants(node, scope); });
}

}  // namespace pgdiode::hub
