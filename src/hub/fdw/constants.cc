#include "hub/fdw/constants.h"

#include "hub/fdw/each.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/mixed_reals.h"

extern "C" {
#include <foreign/foreign.h>
#include <parser/parsetree.h>
#include <utils/fmgroids.h>
}

namespace pgdiode::hub {
namespace {

Node* WithoutRelabeling(Node* value) {
  while (IsA(value, RelabelType)) value = As(As<RelabelType>(value)->arg);
  return value;
}

// The constant texts that `value` is, or lists.
List* ConstantTexts(Node* value) {
  value = WithoutRelabeling(value);
  if (IsA(value, ArrayCoerceExpr) && exprType(As(As<ArrayCoerceExpr>(value)->arg)) == VARCHARARRAYOID)
    value = As(As<ArrayCoerceExpr>(value)->arg);
  List* texts = NIL;
  if (IsA(value, ArrayExpr)) {
    for (Node* item : Each<Node>(As<ArrayExpr>(value)->elements))
      texts = list_concat(texts, ConstantTexts(item));
  }
  const auto* const constant = As<Const>(value);
  if (!IsA(value, Const) || constant->constisnull) return texts;
  if (constant->consttype == TEXTOID || constant->consttype == VARCHAROID)
    return lappend(NIL, TextDatumGetCString(constant->constvalue));
  if (constant->consttype != TEXTARRAYOID && constant->consttype != VARCHARARRAYOID) return NIL;
  ArrayIterator items = array_create_iterator(DatumGetArrayTypeP(constant->constvalue), 0, nullptr);
  bool is_null = false;
  for (Datum item = 0; array_iterate(items, &item, &is_null);) {
    if (!is_null) texts = lappend(texts, TextDatumGetCString(item));
  }
  return texts;
}

// Whether all of its values come unchanged from the column `historian` of the plants' tables. `path` has the
// references that have led here, to which a recursive query leads back.
bool IsAlwaysHistorian(Node* value, const QueryScope& scope, List* path = NIL) {
  value = WithoutRelabeling(value);
  if (!IsA(value, Var) || list_member_ptr(path, value)) return false;
  const auto* const column = As<Var>(value);
  const RangeTblEntry& entry = *rt_fetch(column->varno, scope.Above(column->varlevelsup).query->rtable);
  if (IsPlantTable(entry) || IsRowsOfEach(entry)) return column->varattno == kHistorianColumn;
  bool any = false;
  bool all = true;
  VisitOrigins(
      value, scope, [&](const PlantColumn&) { all = false; },
      [&](Node* origin, const QueryScope& own) {
        any = true;
        all = all && IsAlwaysHistorian(origin, own, lappend(list_copy(path), value));
      });
  return any && all;
}

void RequireHistorian(const char* name) {
  if (IsOrWasHistorian(name)) return;
  const char* hint =
      "pgdiode.historians lists them. One that is gone belongs in the hub's retired_historians.";
  for (const Historian* historian : Historians()) {
    if (pg_strcasecmp(historian->name, name) == 0)
      hint = psprintf("Perhaps you meant '%s'.", historian->name);
  }
  ereport(ERROR, errcode(ERRCODE_UNDEFINED_OBJECT), errmsg("this hub has no historian \"%s\"", name),
          errhint("%s", hint));
}

bool HasParameter(Node* node) {
  bool found = IsA(node, Param) && As<Param>(node)->paramkind == PARAM_EXTERN;
  if (IsA(node, RelabelType) || IsA(node, ArrayCoerceExpr) || IsA(node, ArrayExpr) || IsA(node, List))
    VisitChildren(node, [&](Node* child) { found = found || HasParameter(child); });
  return found;
}

// Makes `texts` fail, once it has a value, if a plant on which `value` is a name would cut it short.
void GuardAgainstCut(void*& texts, Node* value, const QueryScope& scope) {
  const char* column = nullptr;
  const auto note = [&](const PlantColumn& source) {
    const char* const has_name = TextOption(GetForeignColumnOptions(source.table, source.number), "has_name");
    if (has_name != nullptr && IsOneOf(has_name, {"true"}))
      column = get_attname(source.table, source.number, false);
  };
  VisitSources(value, scope, note, [](Node* part) { return IsA(part, FuncExpr) || IsA(part, OpExpr); });
  if (column != nullptr) texts = GuardedValue("whole_as_name", As(texts), column);
}

bool IsTooLongForName(const List* texts) {
  bool too_long = false;
  for (const char* text : Each<char>(texts)) too_long |= strlen(text) >= NAMEDATALEN;
  return too_long;
}

}  // namespace

void RequireConstantsCanMatch(Query* query) {
  VisitQuery(query, [](Node* node, const QueryScope& scope) {
    const FunctionUse test = FunctionUse::Of(node);
    if (!test.IsNamed({"texteq", "textne", "text_[lg][te]"})) return;
    for (int side = 0; side < 2; ++side) {
      Node* const value = As(list_nth(test.arguments, side));
      void*& other = lfirst(list_nth_cell(test.arguments, 1 - side));
      const List* const texts = ConstantTexts(As(other));
      if (texts != NIL && test.function == F_TEXTEQ && IsAlwaysHistorian(value, scope)) {
        for (const char* text : Each<char>(texts)) RequireHistorian(text);
      }
      if (IsTooLongForName(texts) || HasParameter(As(other))) GuardAgainstCut(other, value, scope);
    }
  });
}

}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_whole_as_name);
Datum pgdiode_whole_as_name(PG_FUNCTION_ARGS) {
  namespace hub = pgdiode::hub;
  Const* const value =
      makeConst(get_fn_expr_argtype(fcinfo->flinfo, 0), -1, InvalidOid, -1, PG_GETARG_DATUM(0), false, false);
  if (!hub::IsTooLongForName(hub::ConstantTexts(hub::As(value)))) return PG_GETARG_DATUM(0);
  ereport(ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
          errmsg("column \"%s\" is of type name on only some plants, which would cut this value to %d bytes",
                 TextDatumGetCString(PG_GETARG_DATUM(1)), NAMEDATALEN - 1),
          errhint("Cast the column to name, or give a shorter value."));
}

}  // extern "C"
#pragma GCC visibility pop
