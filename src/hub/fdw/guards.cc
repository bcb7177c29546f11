#include "hub/fdw/guards.h"

#include "hub/fdw/plain_form.h"
#include "hub/fdw/stubs.h"

extern "C" {
#include <catalog/pg_proc.h>
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
}

namespace pgdiode::hub {
namespace {

// What is not known to be safe only costs its part. Sums and products of floats are, short of 1e308.
bool CanFailItself(Node* node, Index /*depth*/) {
  if (IsA(node, CoerceViaIO) || IsA(node, ArrayCoerceExpr) || IsA(node, CoerceToDomain) || IsA(node, SubLink))
    return true;
  const FunctionUse use = FunctionUse::Of(node);
  if (!OidIsValid(use.function) || IsA(node, Aggref) || IsA(node, WindowFunc) ||
      get_func_leakproof(use.function))
    return false;
  if (use.IsNamed({"*div", "int?mod", "numeric_mod"})) {
    const auto* const divisor = As<Const>(llast(use.arguments));
    return !IsA(divisor, Const);  // Zero would fail for the wanted groups too.
  }
  return !use.IsNamed({"*eq",           "*ne",         "*lt",          "*le",         "*gt",
                       "*ge",           "*like",       "date_trunc",   "date_bin",    "date_part",
                       "extract",       "timezone",    "to_timestamp", "round",       "floor",
                       "ceil*",         "trunc",       "float*abs",    "float*pl",    "float*mi",
                       "float*mul",     "numeric_abs", "numeric_add",  "numeric_sub", "numeric_mul",
                       "timestamp*_mi", "float8"}) ||
         (use.IsNamed({"timezone"}) && !IsA(linitial(use.arguments), Const));
}

// Whether a mirror could work out something that fails, before a condition that comes after the query.
bool NeedsGuards(Query& query) {
  const bool has_stages = Contains(As(&query), [](Node* node, Index /*depth*/) {
    const auto* const level = As<Query>(node);
    return IsA(node, Query) && (IsGrouped(*level) || level->hasWindowFuncs || level->distinctClause != NIL);
  });
  return has_stages && ReadsPlants(As(&query)) && Contains(As(&query), [](Node* node, Index /*depth*/) {
           const auto* const level = As<Query>(node);
           return IsA(node, Query) &&
                  Contains(As(ListOf({level->targetList, level->havingQual})), CanFailItself);
         });
}

// Whether it has the same value whenever it is worked out for one row of its own query.
bool IsOfOneRow(Node* value) {
  return !contain_volatile_functions(value) && !expression_returns_set(value) && !ContainsStub(value) &&
         !Contains(value, [](Node* node, Index /*depth*/) {
           return IsA(node, Aggref) || IsA(node, GroupingFunc) || IsA(node, WindowFunc) ||
                  IsA(node, SubLink) ||
                  (IsA(node, Var) && (As<Var>(node)->varlevelsup > 0 || As<Var>(node)->varattno <= 0));
         });
}

// As check_output_expressions() in PostgreSQL: whether leaving rows out by that column changes no other row.
bool FiltersWhole(const Query& query, const Var& column) {
  const TargetEntry& target = *get_tle_by_resno(query.targetList, column.varattno);
  const auto is_in = [&](List* keys) {
    return get_sortgroupref_clause_noerr(target.ressortgroupref, keys) != nullptr;
  };
  bool whole = IsOfOneRow(As(target.expr)) && exprType(As(target.expr)) == column.vartype &&
               (!query.hasDistinctOn || is_in(query.distinctClause));
  for (const WindowClause* window : Each<WindowClause>(query.windowClause))
    whole &= is_in(window->partitionClause);
  return whole;
}

void AddCondition(Query& query, Node* condition) {
  query.jointree->quals = AllOf(list_append_unique(Conjuncts(query.jointree->quals), condition));
}

// `condition` uses only the columns of the entry at `place`. `into` is that subquery, or one of its arms.
void CopyInto(RangeTblEntry& into, Node* condition, int place) {
  check_stack_depth();
  Query& query = *into.subquery;
  if (into.security_barrier || query.limitCount != nullptr || query.limitOffset != nullptr ||
      query.groupingSets != NIL || query.hasTargetSRFs || query.rowMarks != NIL || HasNoRows(query))
    return;
  if (query.setOperations != nullptr) {
    for (RangeTblEntry* arm : Each<RangeTblEntry>(IsUnionAll(query) ? query.rtable : NIL)) {
      if (arm->rtekind == RTE_SUBQUERY) CopyInto(*arm, condition, place);
    }
    return;
  }
  for (const Var* column : Each<Var>(pull_var_clause(condition, 0))) {
    if (!FiltersWhole(query, *column)) return;
  }
  AddCondition(query, ReplaceVarsFromTargetList(condition, place, 0, &into, query.targetList,
                                                SINCE_18(0) REPLACEVARS_REPORT_ERROR, 0, nullptr));
}

// The places in the range table whose rows `item` has, and that none of its outer joins can fill with nulls.
// Each condition on the way is copied to those that it filters.
Bitmapset* CopyConditionsOf(Node* item, const Query& query) {
  check_stack_depth();
  if (IsA(item, RangeTblRef)) return bms_make_singleton(As<RangeTblRef>(item)->rtindex);
  Bitmapset* preserved = nullptr;
  Bitmapset* filtered = nullptr;
  const auto add = [&](Node* side, bool is_preserved, bool is_filtered) {
    const Bitmapset* const places = CopyConditionsOf(side, query);
    if (is_preserved) preserved = bms_union(preserved, places);
    if (is_filtered) filtered = bms_union(filtered, places);
  };
  Node* conditions = nullptr;
  if (IsA(item, FromExpr)) {
    for (Node* side : Each<Node>(As<FromExpr>(item)->fromlist)) add(side, true, true);
    conditions = As<FromExpr>(item)->quals;
  } else {
    const JoinExpr& join = *As<JoinExpr>(item);
    const bool inner = join.jointype == JOIN_INNER;
    add(join.larg, inner || join.jointype == JOIN_LEFT, inner || join.jointype == JOIN_RIGHT);
    add(join.rarg, inner || join.jointype == JOIN_RIGHT, inner || join.jointype == JOIN_LEFT);
    conditions = join.quals;
  }
  for (Node* condition : Each<Node>(Conjuncts(conditions))) {
    Bitmapset* places = nullptr;
    for (const Var* column : Each<Var>(IsOfOneRow(condition) ? pull_var_clause(condition, 0) : NIL))
      places = bms_add_member(places, column->varno);
    int place = 0;
    if (!bms_get_singleton_member(places, &place)) continue;
    // Such a condition makes an inner join of an outer one.
    if (!bms_is_member(place, filtered) &&
        !(item == As(query.jointree) && bms_is_member(place, find_nonnullable_rels(condition))))
      continue;
    RangeTblEntry& entry = *rt_fetch(place, query.rtable);
    if (entry.rtekind == RTE_SUBQUERY && NeedsGuards(*entry.subquery)) CopyInto(entry, condition, place);
  }
  return preserved;
}

}  // namespace

void CopyGuardsDown(Query& query) {
  Contains(As(&query), [](Node* node, Index /*depth*/) {
    if (!IsA(node, Query) || As<Query>(node)->jointree == nullptr) return false;
    Query& level = *As<Query>(node);
    if (level.havingQual != nullptr && level.groupClause != NIL && level.groupingSets == NIL &&
        NeedsGuards(level)) {
      for (Node* condition : Each<Node>(Conjuncts(level.havingQual))) {
        if (IsOfOneRow(condition)) AddCondition(level, Copy(condition));
      }
    }
    CopyConditionsOf(As(level.jointree), level);
    return false;
  });
}

}  // namespace pgdiode::hub
