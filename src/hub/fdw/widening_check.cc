#include "hub/fdw/widening_check.h"

#include <cmath>

#include "hub/fdw/options.h"
#include "hub/fdw/query_tree.h"

extern "C" {
#include <foreign/foreign.h>
#include <optimizer/optimizer.h>
}

namespace pgdiode::hub {
namespace {

// As the option widened_from names them.
constexpr const char* kInteger = "integer";
constexpr const char* kReal = "real";

bool IsNarrow(Oid type, const char* narrow) {
  return IsOneOf(narrow, {kReal}) ? type == FLOAT4OID : type == INT2OID || type == INT4OID || type == INT8OID;
}

// Whether the node has the same type on all plants, whatever types its columns have.
bool FixesType(Node* node, const char* narrow) {
  const FunctionUse use = FunctionUse::Of(node);
  if (!OidIsValid(use.function)) return IsA(node, CoerceViaIO) || IsA(node, NullTest);
  const Oid type = exprType(node);
  if (!type_is_array(type) && type != NUMERICOID && type != FLOAT8OID &&
      (type != FLOAT4OID || IsNarrow(type, narrow)))
    return true;
  if (IsA(node, FuncExpr) && As<FuncExpr>(node)->funcformat != COERCE_EXPLICIT_CALL)
    return As<FuncExpr>(node)->funcformat != COERCE_IMPLICIT_CAST;
  if (use.IsNamed({"avg",  "stddev*", "var*", "corr", "covar_*", "regr_*", "round", "trunc", "ceil*", "floor",
                   "sign", "sqrt",    "cbrt", "exp",  "ln",      "log*",   "*pow*", "sin",   "cos",   "tan"}))
    return true;
  for (Node* side : Each<Node>(IsA(node, OpExpr) ? use.arguments : NIL)) {
    side = strip_implicit_coercions(side);
    // A constant that is a float by itself was in quotes, and takes the column's type.
    if (IsA(side, Const) && exprType(side) != FLOAT4OID && exprType(side) != FLOAT8OID &&
        !IsNarrow(exprType(side), narrow))
      return true;
  }
  return false;
}

// A column that gives `value` the narrow type on some plant. Its table is InvalidOid if there is none.
PlantColumn NarrowSource(Node* value, const QueryScope& scope, const char* narrow) {
  PlantColumn found{};
  const auto note = [&](const PlantColumn& column) {
    if (IsOneOf(narrow, ListOption(GetForeignColumnOptions(column.table, column.number), "widened_from")))
      found = column;
  };
  VisitSources(
      value, scope, note,
      IsOneOf(narrow, {kReal}) ? +[](Node* node) { return FixesType(node, kReal); }
                               : +[](Node* node) { return FixesType(node, kInteger); });
  return found;
}

void RefuseIfNarrow(Node* value, const QueryScope& scope, const char* narrow, const char* action) {
  const PlantColumn column = NarrowSource(value, scope, narrow);
  if (!OidIsValid(column.table)) return;
  ereport(
      ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
      errmsg(R"(column "%s" of "%s" is %s on some plants only, so they would %s differently)",
             get_attname(column.table, column.number, false),
             TextOption(GetForeignTable(column.table)->options, "table_name"), narrow, action),
      errhint("To use the wider type for all, multiply the column by 1.0. Or cast it to the narrower type."));
}

// Whether `node` is, or lists, a constant that would be another number as a real.
bool IsRoundedAsReal(Node* node) {
  if (IsA(node, ArrayExpr)) {
    for (Node* item : Each<Node>(As<ArrayExpr>(node)->elements)) {
      if (IsRoundedAsReal(eval_const_expressions(nullptr, item))) return true;
    }
  }
  if (!IsA(node, Const) || As<Const>(node)->constisnull) return false;
  const auto rounded = [](Datum value) {
    const double number = DatumGetFloat8(value);
    return !std::isnan(number) && static_cast<float>(number) != number;
  };
  Datum value = As<Const>(node)->constvalue;
  if (exprType(node) != FLOAT8ARRAYOID) return exprType(node) == FLOAT8OID && rounded(value);
  ArrayIterator items = array_create_iterator(DatumGetArrayTypeP(value), 0, nullptr);
  for (bool is_null = false; array_iterate(items, &value, &is_null);) {
    if (!is_null && rounded(value)) return true;
  }
  return false;
}

void CheckDivision(const List* sides, const QueryScope& scope) {
  for (Node* side : Each<Node>(sides)) {
    if (!IsNarrow(exprType(strip_implicit_coercions(side)), kInteger) &&
        !OidIsValid(NarrowSource(side, scope, kInteger).table))
      return;
  }
  for (Node* side : Each<Node>(sides)) RefuseIfNarrow(side, scope, kInteger, "divide");
}

void CheckWidenedIn(Node* node, const QueryScope& scope) {
  const FunctionUse use = FunctionUse::Of(node);
  if (use.IsNamed({"numeric_div", "float*div"})) CheckDivision(use.arguments, scope);
  if (use.IsNamed({"numeric"})) RefuseIfNarrow(As(use.arguments), scope, kReal, "cast it to numeric");

  List* sides = IsA(node, ScalarArrayOpExpr) ? use.arguments : NIL;
  if (IsA(node, OpExpr) || IsA(node, DistinctExpr) || IsA(node, NullIfExpr)) sides = As<OpExpr>(node)->args;
  for (Node* side : Each<Node>(sides)) {
    if (IsRoundedAsReal(side)) RefuseIfNarrow(As(sides), scope, kReal, "round this constant");
  }
}

}  // namespace

void RequireSameMeaningOfWidened(Query* query, const List* tables) {
  for (int i = 0; i < list_length(tables); ++i) {
    const char* const widened = TextOption(GetForeignTable(list_nth_oid(tables, i))->options, "has_widened");
    if (widened != nullptr && IsOneOf(widened, {"true"}))
      return VisitQuery(query, [](Node* node, const QueryScope& scope) { CheckWidenedIn(node, scope); });
  }
}

}  // namespace pgdiode::hub
