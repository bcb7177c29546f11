#include "hub/fdw/setting_check.h"

#include "hub/fdw/query_tree.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/types.h"

extern "C" {
#include <funcapi.h>
#include <parser/parse_coerce.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
}

namespace pgdiode::hub {
namespace {

constexpr SettingSet kSearchSetting = SettingsNamed({"default_text_search_config"});

SettingSet SettingsOfFields(TupleDesc fields);

// The type `record` does not tell its fields, so SettingsOfNewRecord() looks where each one is made.
SettingSet SettingsOfType(Oid type) {
  type = getBaseType(type);
  for (const Oid part : {get_element_type(type), get_multirange_range(type), get_range_subtype(type)}) {
    if (OidIsValid(part)) return SettingsOfType(part);
  }
  if (get_typtype(type) == TYPTYPE_COMPOSITE) return SettingsOfFields(FieldsOf(type));
  if (TypeCategory(type) == TYPCATEGORY_DATETIME) return kSettingsOfTimes;
  return type == TSVECTOROID || type == TSQUERYOID ? kSearchSetting : 0;
}

SettingSet SettingsOfFields(TupleDesc fields) {
  SettingSet used = 0;
  for (int i = 0; fields != nullptr && i < fields->natts; ++i) {
    const FormData_pg_attribute* const field = TupleDescAttr(fields, i);
    if (!field->attisdropped) used |= SettingsOfType(field->atttypid);
  }
  return used;
}

// The settings of the fields, if `node` makes a record. The fields of ROW() are nodes themselves.
SettingSet SettingsOfNewRecord(Node* node, const QueryScope& scope) {
  if (IsA(node, Const) || IsA(node, Param))
    return exprType(node) == RECORDOID || exprType(node) == RECORDARRAYOID ? kSettingsOfTimes : 0;
  SettingSet used = 0;
  if (IsA(node, RangeTblFunction)) {
    const List* const types = As<RangeTblFunction>(node)->funccoltypes;
    for (int i = 0; i < list_length(types); ++i) used |= SettingsOfType(list_nth_oid(types, i));
  } else if (IsA(node, Var) && As<Var>(node)->varattno == 0 && exprType(node) == RECORDOID) {
    const auto* const row = As<Var>(node);
    List* columns = NIL;
    expandRTE(rt_fetch(row->varno, scope.Above(row->varlevelsup).query->rtable), row->varno, 0,
              SINCE_18(VAR_RETURNING_DEFAULT) row->location, false, nullptr, &columns);
    for (const Node* column : Each<Node>(columns)) used |= SettingsOfType(exprType(column));
  } else if ((IsA(node, FuncExpr) || IsA(node, OpExpr)) && exprType(node) == RECORDOID) {
    used = SettingsOfFields(get_expr_result_tupdesc(node, true));
  }
  return used;
}

}  // namespace

SettingSet SettingsOfValues(Query* query) {
  SettingSet used = 0;
  List* types = NIL;
  VisitQuery(query, [&](Node* node, const QueryScope& scope) {
    if (IsPassedOn(node, scope)) return;
    used |= SettingsOfNewRecord(node, scope);
    if (FunctionUse::Of(node).IsNamed({"ts_match_tt"})) used |= kSearchSetting;
    if (MakesValue(node)) types = list_append_unique_oid(types, exprType(node));
  });
  for (int i = 0; i < list_length(types); ++i) used |= SettingsOfType(list_nth_oid(types, i));
  return used;
}

SettingSet UnchosenSettings() {
  const SettingSet unchosen = SettingsIn(settings.unchosen_settings);
  return unchosen & ~ChosenBySession(unchosen);
}

bool LacksDateOrder() {
  return strstr(settings.unchosen_settings, FirstSetting(kDateStyle)) != nullptr &&
         ChosenBySession(kDateStyle) == 0;
}

void RequireChosenSettings(SettingSet used) {
  if (DateStyle == USE_ISO_DATES)
    used &= ~kDateStyle;  // Its output has no order, and date_input.cc checks input.
  if (const SettingSet lacking = used & UnchosenSettings()) RefuseUnchosenSetting(lacking & -lacking);
}

void RefuseUnchosenSetting(SettingSet one) {
  const char* const name = FirstSetting(one);
  ereport(
      ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
      errmsg("the answer may depend on %s, and the plants have no common value that the hub can take", name),
      errhint("SET it in this session%s, or have the hub's operator choose it. "
              "The table pgdiode.plant_settings has the plants' values.",
              IsOneOf(name, {"DateStyle"}) ? ", with an order such as DMY" : ""));
}

}  // namespace pgdiode::hub
