#include "hub/fdw/widening_check.h"

#include <algorithm>
#include <cmath>

#include "hub/fdw/options.h"
#include "hub/fdw/written_types.h"

extern "C" {
#include <foreign/foreign.h>
#include <parser/parse_func.h>
#include <parser/parse_oper.h>
}

namespace pgdiode::hub {
namespace {

// Of two types, a plant takes the one with the higher rank. It is 0 for a type that is no number.
int RankOf(Oid type) {
  int rank = 0;
  for (const Oid each : {UNKNOWNOID, INT2OID, INT4OID, INT8OID, NUMERICOID, FLOAT4OID, FLOAT8OID}) {
    ++rank;
    if (each == type) return rank;
  }
  return 0;
}

bool HasFractions(Oid type) { return RankOf(type) >= RankOf(NUMERICOID); }

// Whether the constant, or an item of it, would be another number as a real.
bool IsRoundedAsReal(Const* constant) {
  const Oid type = ItemType(As(constant));
  if (constant->constisnull || (type != FLOAT8OID && type != NUMERICOID)) return false;
  const auto rounded = [&](Datum value) {
    const double number =
        DatumGetFloat8(type == FLOAT8OID ? value : DirectFunctionCall1(numeric_float8_no_overflow, value));
    return !std::isnan(number) && static_cast<float>(number) != number;
  };
  Datum value = constant->constvalue;
  if (!type_is_array_domain(constant->consttype)) return rounded(value);
  ArrayIterator items = array_create_iterator(DatumGetArrayTypeP(value), 0, nullptr);
  for (bool is_null = false; array_iterate(items, &value, &is_null);) {
    if (!is_null && rounded(value)) return true;
  }
  return false;
}

// A number, or an array's item, as a plant would have it.
struct PlantNumber {
  // Becomes what is either this or `other`, as in COALESCE.
  void Unite(const PlantNumber& other) {
    if (RankOf(other.type) == 0) return;
    circular = other.circular && (circular || !OidIsValid(type));
    if (RankOf(other.type) > RankOf(type)) type = other.type;
    if (other.is_narrow()) column = other.column;
    inexact |= other.inexact;
  }
  bool is_narrow() const { return OidIsValid(column.table); }

  Oid type = InvalidOid;
  PlantColumn column{};   // The widened column for which the hub has another type here, if any.
  bool inexact = false;   // As a real, it may be another number than the hub has.
  bool circular = false;  // It is made from itself in a recursive query, whose first part gives the type.
};

// Resolves a query's types as a plant would whose widened columns have the type `narrow`.
class NarrowPlant {
 public:
  // `name` is as in the option widened_from.
  NarrowPlant(Oid narrow, const char* name, WrittenTypes& written)
      : narrow_(narrow), name_(name), written_(written) {}

  void Check(Node* node, const QueryScope& scope) {
    const FunctionUse use = FunctionUse::Of(node);
    if (use.IsNamed({"numeric_div", "float*div"})) {
      const PlantNumber quotient = OfCall(node, scope);
      if (!HasFractions(quotient.type)) Refuse(quotient, "divide");
    } else if (use.IsNamed({"numeric"})) {
      const PlantNumber argument = Of(As(linitial(use.arguments)), scope);
      if (argument.type == FLOAT4OID) Refuse(argument, "cast it to numeric");
    } else if (IsA(node, ScalarArrayOpExpr)) {
      CheckComparison(As(linitial(use.arguments)), As(llast(use.arguments)), scope);
    } else if ((IsA(node, OpExpr) && exprType(node) == BOOLOID) || IsA(node, DistinctExpr) ||
               IsA(node, NullIfExpr)) {
      CheckComparison(As(linitial(As<OpExpr>(node)->args)), As(llast(As<OpExpr>(node)->args)), scope);
    } else if (IsA(node, RowCompareExpr)) {
      const auto* const rows = As<RowCompareExpr>(node);
      for (int i = 0; i < list_length(rows->largs); ++i)
        CheckComparison(As(list_nth(rows->largs, i)), As(list_nth(rows->rargs, i)), scope);
    } else if (IsA(node, CaseExpr) && As<CaseExpr>(node)->arg != nullptr) {
      for (const CaseWhen* when : Each<CaseWhen>(As<CaseExpr>(node)->args)) {
        if (IsA(when->expr, OpExpr))
          CheckComparison(As(As<CaseExpr>(node)->arg), As(llast(As<OpExpr>(when->expr)->args)), scope);
      }
    }
    // Arithmetic can magnify what a real has rounded off.
    if (IsA(node, OpExpr) && HasFractions(exprType(node))) RefuseIfRounded(OfCall(node, scope));
  }

 private:
  struct Resolved {
    const Node* node;
    PlantNumber number;
  };

  void CheckComparison(Node* left, Node* right, const QueryScope& scope) {
    PlantNumber first = Of(left, scope);
    const PlantNumber second = Of(right, scope);
    // Other operands of two types are compared as double precision. A list is that of IN.
    if (first.type == UNKNOWNOID || second.type == UNKNOWNOID || IsA(right, ArrayExpr)) {
      RefuseIfRounded(first);
      first.Unite(second);
    }
    RefuseIfRounded(first);
    RefuseIfRounded(second);
  }

  void RefuseIfRounded(const PlantNumber& number) const {
    if (number.type == FLOAT4OID && number.inexact) Refuse(number, "round a number beside it");
  }

  void Refuse(const PlantNumber& number, const char* action) const {
    if (!number.is_narrow()) return;
    ereport(
        ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
        errmsg(R"(column "%s" of "%s" is %s on some plants only, so they would %s differently)",
               get_attname(number.column.table, number.column.number, false),
               TextOption(GetForeignTable(number.column.table)->options, "table_name"), name_, action),
        errhint(
            "To use the wider type for all, multiply the column by 1.0. Or cast it to the narrower type."));
  }

  PlantNumber Of(Node* node, const QueryScope& scope) {
    check_stack_depth();
    const Oid type = ItemType(node);
    if (!HasFractions(type)) return {type};
    if (IsA(node, Const))
      return {written_.MayBeUntyped(As<Const>(node), scope) ? UNKNOWNOID : type,
              {},
              IsRoundedAsReal(As<Const>(node))};
    const auto address = reinterpret_cast<uintptr_t>(node);
    for (const Resolved* earlier : Each<Resolved>(resolved_.Near(address))) {
      if (earlier->node == node) return earlier->number;
    }
    auto* const entry = New<Resolved>(Resolved{node, {.type = UNKNOWNOID, .circular = true}});
    resolved_.Add(address, entry);
    PlantNumber number = Derive(node, scope);
    if (!OidIsValid(number.type) || written_.IsCast(node, scope)) number = {type, {}, type == NUMERICOID};
    if (number.type == type) number.column = {};
    *entry = {number.circular ? nullptr : node, number};
    return number;
  }

  // The type is InvalidOid if it is the hub's on every plant.
  PlantNumber Derive(Node* node, const QueryScope& scope) {
    PlantNumber number;
    const auto unite = [&](Node* value, const QueryScope& own) { number.Unite(Of(value, own)); };
    List* choices = NIL;
    if (Node* const inner = strip_implicit_coercions(node); inner != node) return Of(inner, scope);
    switch (nodeTag(node)) {
      case T_FieldSelect:
        return OfField(As<FieldSelect>(node), scope);
      case T_Var:
      case T_Param:
      case T_SubLink:
        VisitOrigins(
            node, scope, [&](const PlantColumn& column) { number.Unite(OfColumn(column)); }, unite);
        return number;
      case T_NullIfExpr:
        return Of(As(linitial(As<NullIfExpr>(node)->args)), scope);
      case T_SubscriptingRef:
        return Of(As(As<SubscriptingRef>(node)->refexpr), scope);
      case T_CaseExpr:
        for (const CaseWhen* when : Each<CaseWhen>(As<CaseExpr>(node)->args)) unite(As(when->result), scope);
        unite(As(As<CaseExpr>(node)->defresult), scope);
        return number;
      case T_ArrayExpr:
        choices = As<ArrayExpr>(node)->elements;
        break;
      case T_CoalesceExpr:
        choices = As<CoalesceExpr>(node)->args;
        break;
      case T_MinMaxExpr:
        choices = As<MinMaxExpr>(node)->args;
        break;
      default:
        return OfCall(node, scope);
    }
    for (Node* choice : Each<Node>(choices)) unite(choice, scope);
    return number;
  }

  PlantNumber OfColumn(const PlantColumn& column) const {
    // "bigint" stands beside "integer" if no plant has a shorter one.
    const List* const narrower =
        ListOption(GetForeignColumnOptions(column.table, column.number), "widened_from");
    if (IsOneOf(name_, narrower)) return {IsOneOf("bigint", narrower) ? INT8OID : narrow_, column};
    const Oid type = get_atttype(column.table, column.number);
    return {type, {}, type == NUMERICOID};
  }

  PlantNumber OfField(const FieldSelect* field, const QueryScope& scope) {
    if (IsA(field->arg, Var) && As<Var>(field->arg)->varattno == 0) {
      Var* const column = New<Var>(*As<Var>(field->arg));
      column->varattno = field->fieldnum;
      column->vartype = field->resulttype;
      return Derive(As(column), scope);
    }
    PlantNumber any;
    VisitSources(As(field->arg), scope, [&](const PlantColumn& column) {
      if (const PlantNumber number = OfColumn(column); number.is_narrow()) any = number;
    });
    return any;
  }

  // By the operator or function of that name which takes the plant's types.
  PlantNumber OfCall(Node* node, const QueryScope& scope) {
    const FunctionUse use = FunctionUse::Of(node);
    if (use.arguments == NIL) return {};
    // An aggregate lists its sort keys too.
    const List* const arguments =
        IsA(node, Aggref) ? list_truncate(use.arguments, list_length(As<Aggref>(node)->aggargtypes))
                          : use.arguments;
    const bool polymorphic = IsPolymorphicType(get_func_rettype(use.function));
    std::array<Oid, FUNC_MAX_ARGS> types{};
    int count = 0;
    PlantNumber number;
    for (Node* value : Each<Node>(arguments)) {
      const PlantNumber argument = Of(value, scope);
      if (argument.circular) return argument;
      types[count++] = type_is_array(exprType(value)) ? exprType(value) : argument.type;
      if (!polymorphic || ItemType(value) == ItemType(node)) number.Unite(argument);
    }
    if (!number.is_narrow()) return {};
    if (polymorphic) return number;
    number.type = IsA(node, OpExpr) ? OperatorType(As<OpExpr>(node)->opno, types.data(), count)
                                    : FunctionType(use.function, types.data(), count);
    return OidIsValid(number.type) ? number : PlantNumber();
  }

  static Oid OperatorType(Oid hubs, const Oid* types, int count) {
    List* const name = lappend(NIL, makeString(get_opname(hubs)));
    Operator found = count == 1 ? left_oper(nullptr, name, types[0], true, -1)
                                : oper(nullptr, name, types[0], types[1], true, -1);
    if (found == nullptr) return InvalidOid;
    const Oid function = oprfuncid(found);
    ReleaseSysCache(found);
    return get_func_rettype(function);
  }

  // Only a built-in function is sure to be on a plant.
  static Oid FunctionType(Oid hubs, const Oid* types, int count) {
    if (hubs >= FirstNormalObjectId) return InvalidOid;
    std::array<Oid, FUNC_MAX_ARGS> alike{};
    alike.fill(*std::max_element(types, types + count, [](Oid a, Oid b) { return RankOf(a) < RankOf(b); }));
    List* const name = lappend(NIL, makeString(get_func_name(hubs)));
    Oid function = LookupFuncName(name, count, types, true);
    if (!OidIsValid(function)) function = LookupFuncName(name, count, alike.data(), true);
    return OidIsValid(function) ? get_func_rettype(function) : InvalidOid;
  }

  const Oid narrow_;
  const char* const name_;
  WrittenTypes& written_;
  Buckets resolved_;
};

}  // namespace

void RequireSameMeaningOfWidened(Query* query, const char* text, const List* tables) {
  for (int i = 0; i < list_length(tables); ++i) {
    const char* const widened = TextOption(GetForeignTable(list_nth_oid(tables, i))->options, "has_widened");
    if (widened == nullptr || !IsOneOf(widened, {"true"})) continue;
    WrittenTypes written(text);
    for (NarrowPlant plant :
         {NarrowPlant(INT4OID, "integer", written), NarrowPlant(FLOAT4OID, "real", written)})
      VisitQuery(query, [&](Node* node, const QueryScope& scope) { plant.Check(node, scope); });
    return;
  }
}

}  // namespace pgdiode::hub
