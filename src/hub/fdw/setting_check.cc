#include "hub/fdw/setting_check.h"

#include "hub/fdw/query_tree.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/types.h"

extern "C" {
#include <funcapi.h>
#include <parser/parse_coerce.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
#include <utils/guc_tables.h>
#include <utils/varlena.h>
}

namespace pgdiode::hub {
namespace {

bool IsSetBySession(const char* name) {
#if PG_VERSION_NUM >= 160000
  return find_option(name, false, false, ERROR)->source >= PGC_S_CLIENT;
#else
  for (const config_generic* setting : std::span(get_guc_variables(), GetNumConfigOptions())) {
    if (strcmp(setting->name, name) == 0) return setting->source >= PGC_S_CLIENT;
  }
  return false;
#endif
}

bool SettingAffectsFields(const char* name, TupleDesc fields);

// Whether the setting can change how a value of the type is read, written or worked out.
// The type `record` does not tell its fields, so SettingAffectsNewRecord() looks where each one is made.
bool SettingAffectsType(const char* name, Oid type) {
  type = getBaseType(type);
  for (const Oid part : {get_element_type(type), get_multirange_range(type), get_range_subtype(type)}) {
    if (OidIsValid(part)) return SettingAffectsType(name, part);
  }
  if (get_typtype(type) == TYPTYPE_COMPOSITE) return SettingAffectsFields(name, FieldsOf(type));
  const char category = TypeCategory(type);
  if (IsOneOf(name, {"TimeZone", "DateStyle", "timezone_abbreviations"}))
    return category == TYPCATEGORY_DATETIME;
  if (IsOneOf(name, {"IntervalStyle"})) return category == TYPCATEGORY_TIMESPAN;
  if (IsOneOf(name, {"extra_float_digits"}))
    return type == FLOAT4OID || type == FLOAT8OID || category == TYPCATEGORY_GEOMETRIC;
  if (IsOneOf(name, {"bytea_output"})) return type == BYTEAOID;
  if (IsOneOf(name, {"xmlbinary", "xmloption"})) return type == XMLOID;
  if (IsOneOf(name, {"default_text_search_config"})) return type == TSVECTOROID || type == TSQUERYOID;
  if (IsOneOf(name, {"lc_monetary"})) return type == MONEYOID;
  return !IsOneOf(name, {"lc_numeric", "lc_time"});
}

bool SettingAffectsFields(const char* name, TupleDesc fields) {
  for (int i = 0; fields != nullptr && i < fields->natts; ++i) {
    const FormData_pg_attribute* const field = TupleDescAttr(fields, i);
    if (!field->attisdropped && SettingAffectsType(name, field->atttypid)) return true;
  }
  return false;
}

// Whether `node` makes a record with a field that the setting affects. The fields of ROW() are nodes
// themselves.
bool SettingAffectsNewRecord(const char* name, Node* node, const QueryScope& scope) {
  if (IsA(node, Const) || IsA(node, Param))
    return exprType(node) == RECORDOID || exprType(node) == RECORDARRAYOID;
  if (IsA(node, RangeTblFunction)) {
    const List* const types = As<RangeTblFunction>(node)->funccoltypes;
    for (int i = 0; i < list_length(types); ++i) {
      if (SettingAffectsType(name, list_nth_oid(types, i))) return true;
    }
  } else if (IsA(node, Var) && As<Var>(node)->varattno == 0 && exprType(node) == RECORDOID) {
    const auto* const row = As<Var>(node);
    List* columns = NIL;
    expandRTE(rt_fetch(row->varno, scope.Above(row->varlevelsup).query->rtable), row->varno, 0,
              SINCE_18(VAR_RETURNING_DEFAULT) row->location, false, nullptr, &columns);
    for (const Node* column : Each<Node>(columns)) {
      if (SettingAffectsType(name, exprType(column))) return true;
    }
  } else if ((IsA(node, FuncExpr) || IsA(node, OpExpr)) && exprType(node) == RECORDOID) {
    return SettingAffectsFields(name, get_expr_result_tupdesc(node, true));
  }
  return false;
}

bool SettingAffectsNode(const char* name, Node* node, const QueryScope& scope) {
  if (SettingAffectsNewRecord(name, node, scope)) return true;
  const FunctionUse use = FunctionUse::Of(node);
  if (use.IsNamed({"ts_match_tt"}) && IsOneOf(name, {"default_text_search_config"})) return true;
  if (use.IsNamed({"to_char", "to_number", "to_date", "to_timestamp"})) {
    const bool of_number = use.IsNamed({"to_number"}) ||
                           TypeCategory(exprType(As(linitial(use.arguments)))) == TYPCATEGORY_NUMERIC;
    if (of_number ? IsOneOf(name, {"lc_numeric", "lc_monetary"}) && use.ArgumentMayFit(1, {"*[DGLSdgls]*"})
                  : IsOneOf(name, {"lc_time"}) && use.ArgumentMayFit(1, {"*[Tt][Mm]*"}))
      return true;
  }
  const bool makes_value = OidIsValid(use.function) || IsA(node, Var) || IsA(node, Const) ||
                           IsA(node, Param) || IsA(node, CoerceViaIO) || IsA(node, SQLValueFunction) ||
                           IsA(node, SubLink) || IsA(node, XmlExpr);
  return makes_value && SettingAffectsType(name, exprType(node));
}

// Whether `node` is a column that a subquery only passes on. A view names all its columns, whichever are
// used.
bool IsPassedOn(Node* node, const QueryScope& scope) {
  if (!IsA(node, Var) || As<Var>(node)->varattno == 0 || scope.outer == nullptr) return false;
  for (const TargetEntry* output : Each<TargetEntry>(scope.query->targetList)) {
    if (As(output->expr) == node) return true;
  }
  return false;
}

}  // namespace

void RequireChosenSettings(Query* query) {
  List* names = NIL;
  SplitGUCList(pstrdup(settings.unchosen_settings), ',', &names);
  for (const char* name : Each<char>(names)) {
    if (IsSetBySession(name)) continue;
    VisitQuery(query, [&](Node* node, const QueryScope& scope) {
      if (!SettingAffectsNode(name, node, scope) || IsPassedOn(node, scope)) return;
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("the answer may depend on %s, and the plants have no common value that the hub can take",
                     name),
              errhint("SET it in this session, or have the hub's operator choose it. "
                      "The table pgdiode.plant_settings has the plants' values."));
    });
  }
}

}  // namespace pgdiode::hub
