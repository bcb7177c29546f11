#include "hub/fdw/widening_check.h"

#include "hub/fdw/options.h"
#include "hub/fdw/plant_numbers.h"
#include "hub/fdw/written_types.h"

extern "C" {
#include <foreign/foreign.h>
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
}

namespace pgdiode::hub {
namespace {

// The values that a node converts by their types, if it is not a call.
List* ConvertedBy(Node* node) {
  switch (nodeTag(node)) {
    case T_CoerceViaIO:
      return lappend(NIL, As<CoerceViaIO>(node)->arg);
    case T_ArrayCoerceExpr:
      return ItemType(node) == FLOAT4OID ? NIL : lappend(NIL, As<ArrayCoerceExpr>(node)->arg);
    case T_XmlExpr:
      return list_concat_copy(As<XmlExpr>(node)->named_args, As<XmlExpr>(node)->args);
#if PG_VERSION_NUM >= 160000
    case T_JsonConstructorExpr:
      return As<JsonConstructorExpr>(node)->args;
#endif
    default:
      return NIL;
  }
}

// The values by which a node of `query` tells rows apart.
List* GroupedBy(Node* node, const Query& query) {
  switch (nodeTag(node)) {
    case T_Query: {
      List* keys = list_concat_copy(query.groupClause, query.distinctClause);
      for (const WindowClause* window : Each<WindowClause>(query.windowClause))
        keys = list_concat(keys, window->partitionClause);
      return get_sortgrouplist_exprs(keys, query.targetList);
    }
    case T_SetOperationStmt:
      return As<SetOperationStmt>(node)->groupClauses == NIL ? NIL : get_tlist_exprs(query.targetList, false);
    case T_Aggref:
      return get_sortgrouplist_exprs(As<Aggref>(node)->aggdistinct, As<Aggref>(node)->args);
    default:
      return NIL;
  }
}

// Resolves a query's types as a plant would that has those kinds of widened columns in their narrower type.
class NarrowPlant {
 public:
  NarrowPlant(bool has_integers, bool has_reals) : has_integers_(has_integers), has_reals_(has_reals) {}

  void Check(Node* node, const QueryScope& scope) {
    const auto compare = [&](void* left, void* right) {
      RequireSameComparison(Of(As(left), scope), Of(As(right), scope), IsA(right, ArrayExpr));
    };
    if (IsA(node, ScalarArrayOpExpr)) {
      compare(linitial(As<ScalarArrayOpExpr>(node)->args), llast(As<ScalarArrayOpExpr>(node)->args));
    } else if ((IsA(node, OpExpr) && exprType(node) == BOOLOID) || IsA(node, DistinctExpr) ||
               IsA(node, NullIfExpr)) {
      compare(linitial(As<OpExpr>(node)->args), llast(As<OpExpr>(node)->args));
    } else if (IsA(node, RowCompareExpr)) {
      const auto* const rows = As<RowCompareExpr>(node);
      for (int i = 0; i < list_length(rows->largs); ++i)
        compare(list_nth(rows->largs, i), list_nth(rows->rargs, i));
    } else if (IsA(node, CaseExpr) && As<CaseExpr>(node)->arg != nullptr) {
      for (const CaseWhen* when : Each<CaseWhen>(As<CaseExpr>(node)->args)) {
        if (IsA(when->expr, OpExpr)) compare(As<CaseExpr>(node)->arg, llast(As<OpExpr>(when->expr)->args));
      }
    } else if (MarksOwnType(node)) {
      RequireNotRounded(Of(As(As<RelabelType>(node)->arg), scope));
    } else {
      OfCall(node, scope);
    }
    for (Node* value : Each<Node>(ConvertedBy(node))) RequireSameConversion(Of(value, scope));
    for (Node* value : Each<Node>(GroupedBy(node, *scope.query))) RequireNotRounded(Of(value, scope));
  }

 private:
  struct Resolved {
    const Node* node;
    PlantNumber number;
  };

  PlantNumber Of(Node* node, const QueryScope& scope) {
    check_stack_depth();
    const Oid type = ItemType(node);
    if (IsA(node, Const)) return PlantNumber::OfConstant(*As<Const>(node), false);
    if (MarksOwnType(node) && IsA(As<RelabelType>(node)->arg, Const))
      return PlantNumber::OfConstant(*As<Const>(As<RelabelType>(node)->arg), true);
    if (MarksUntyped(node)) return PlantNumber::OfUntyped(As<RelabelType>(node));
    if (!MayBeWidened(type)) return PlantNumber::OfType(type);
    const auto address = reinterpret_cast<uintptr_t>(node);
    for (const Resolved* earlier : Each<Resolved>(resolved_.Near(address))) {
      if (earlier->node == node) return earlier->number;
    }
    auto* const entry = New<Resolved>(Resolved{node, {.type = UNKNOWNOID, .circular = true}});
    resolved_.Add(address, entry);
    PlantNumber number = Derive(node, scope);
    if (!OidIsValid(number.type)) number = PlantNumber::OfType(type);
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
      case T_NamedArgExpr:
        return Of(As(As<NamedArgExpr>(node)->arg), scope);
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
    const List* const narrower =
        ListOption(GetForeignColumnOptions(column.table, column.number), "widened_from");
    if (has_reals_ && IsOneOf("real", narrower)) return PlantNumber::OfType(FLOAT4OID, column);
    // "bigint" stands beside "integer" if no plant has a shorter one.
    if (has_integers_ && IsOneOf("integer", narrower))
      return PlantNumber::OfType(IsOneOf("bigint", narrower) ? INT8OID : INT4OID, column);
    PlantNumber number = PlantNumber::OfType(ItemType(get_atttype(column.table, column.number)));
    if (number.type == INT8OID) number.rounded = number.possible;
    return number;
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

  PlantNumber OfCall(Node* node, const QueryScope& scope) {
    List* values = FunctionUse::Of(node).arguments;
    if (IsA(node, Aggref)) {  // It lists its sort keys too.
      values = list_truncate(list_concat_copy(As<Aggref>(node)->aggdirectargs, values),
                             list_length(As<Aggref>(node)->aggargtypes));
    }
    const auto numbers = NewArray<PlantNumber>(list_length(values));
    bool is_narrow = false;
    int i = 0;
    for (PlantNumber& number : numbers) {
      number = Of(As(list_nth(values, i++)), scope);
      if (number.circular) return number;
      is_narrow |= number.is_narrow();
    }
    return is_narrow ? RequireSameCall(node, values, numbers) : PlantNumber();
  }

  const bool has_integers_;
  const bool has_reals_;
  Buckets resolved_;
};

}  // namespace

void RequireSameMeaningOfWidened(Query* query, const List* tables) {
  for (int i = 0; i < list_length(tables); ++i) {
    if (!HasWidenedColumn(list_nth_oid(tables, i))) continue;
    for (NarrowPlant plant : {NarrowPlant(true, false), NarrowPlant(false, true), NarrowPlant(true, true)})
      VisitQuery(query, [&](Node* node, const QueryScope& scope) { plant.Check(node, scope); });
    return;
  }
}

}  // namespace pgdiode::hub
