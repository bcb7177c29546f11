#include "hub/fdw/join_planner.h"

#include "hub/fdw/planner.h"
#include "hub/fdw/readings.h"

extern "C" {
#include <catalog/pg_class.h>
#include <catalog/pg_proc.h>
#include <optimizer/clauses.h>
#include <optimizer/cost.h>
#include <optimizer/optimizer.h>
#include <optimizer/pathnode.h>
#include <optimizer/paths.h>
#include <optimizer/tlist.h>
}

namespace pgdiode::hub {
namespace {

set_join_pathlist_hook_type next_join_hook = nullptr;

bool IsRepeatable(const RangeTblEntry& source) {
  switch (source.rtekind) {
    case RTE_RELATION:  // A child could be a foreign table.
      return (source.relkind == RELKIND_RELATION || source.relkind == RELKIND_MATVIEW) && !source.inh &&
             source.tablesample == nullptr && source.securityQuals == NIL;
    case RTE_VALUES:
      return !contain_mutable_functions(As(source.values_lists)) &&
             !contain_subplans(As(source.values_lists));
    case RTE_FUNCTION:
      return !contain_mutable_functions(As(source.functions)) && !contain_subplans(As(source.functions));
    case RTE_CTE:  // Its rows are kept.
      return !source.self_reference;
    default:
      return false;
  }
}

bool IsRepeatable(Node* expression) {
  return !contain_volatile_functions(expression) && !contain_subplans(expression) &&
         !MightAskMirrors(expression, nullptr);
}

// Whether two runs of `rel` in one statement give the same rows.
bool IsRepeatable(const PlannerInfo& root, const RelOptInfo& rel) {
  for (int i = -1; (i = bms_next_member(rel.relids, i)) >= 0;) {
    const RangeTblEntry& source = *root.simple_rte_array[i];
    if (source.rtekind != RTE_JOIN && !IsRepeatable(source)) return false;
  }
  List* conditions = rel.reloptkind == RELOPT_BASEREL ? NIL : lappend(NIL, root.parse->jointree);
  for (const RestrictInfo* condition : Each<RestrictInfo>(rel.baserestrictinfo))
    conditions = lappend(conditions, condition->clause);
  return IsRepeatable(As(conditions));
}

// Whether the join's result is the same without those rows of one side that match nothing.
bool IgnoresUnmatched(JoinType type, bool of_inner) {
  if (type == JOIN_INNER || type == JOIN_SEMI) return true;
  if (of_inner) return type == JOIN_LEFT || type == JOIN_ANTI || type == JOIN_UNIQUE_OUTER;
  return type == JOIN_RIGHT || type == JOIN_UNIQUE_INNER;
}

// A scan of `fleet` that takes its keys from `local`, or null.
Path* KeyedPath(PlannerInfo* root, const RelOptInfo& join, JoinType type, RelOptInfo* fleet,
                RelOptInfo* local, const List* conditions) {
  const FleetRelation* const relation = AsFleetRelation(*fleet);
  if (relation == nullptr || !bms_is_empty(fleet->lateral_relids) ||
      local->cheapest_total_path->param_info != nullptr || !IsRepeatable(*root, *local)) {
    return nullptr;
  }
  StatementWriter writer(*relation);
  writer.SelectRows(*fleet);
  PathTarget* const keys = create_empty_pathtarget();
  for (const RestrictInfo* condition : Each<RestrictInfo>(conditions)) {
    if (!condition->can_join || !OidIsValid(condition->hashjoinoperator)) continue;
    if (IS_OUTER_JOIN(type) && RINFO_IS_PUSHED_DOWN(condition, join.relids))
      continue;  // It filters the result.
    const auto* const equality = As<OpExpr>(condition->clause);
    const bool on_left = bms_equal(condition->left_relids, fleet->relids);
    if (!on_left && !bms_equal(condition->right_relids, fleet->relids)) continue;
    Node* const value = As(list_nth(equality->args, on_left ? 0 : 1));
    Node* const key = As(list_nth(equality->args, on_left ? 1 : 0));
    if (!bms_is_subset(on_left ? condition->right_relids : condition->left_relids, local->relids) ||
        !IsRepeatable(key))
      continue;

    const auto match = [&](StatementWriter& into) {
      into.MatchKeys(value, on_left ? equality->opno : get_commutator(equality->opno), equality->inputcollid,
                     exprType(key));
    };
    StatementWriter trial(*relation);
    match(trial);
    if (trial.Finish() == nullptr) continue;
    match(writer);
    add_column_to_pathtarget(keys, As<Expr>(key), 0);
  }
  if (keys->exprs == NIL) return nullptr;
  ProjectionPath* const source =
      create_projection_path(root, local, local->cheapest_total_path, set_pathtarget_cost_width(root, keys));
  return ScanPath(root, fleet, writer.Finish(), As<Path>(source));
}

// On a nested loop's inner side, the outer side's columns become parameters, so the keys' plan would read the
// loop's row in place of its own. PostgreSQL makes nested loops from the outer side's lists of paths, and
// hash joins and sorted merge joins from its cheapest paths.
RelOptInfo* WithoutNestedLoops(const RelOptInfo& outer) {
  auto* const copy = New<RelOptInfo>(outer);
  copy->pathlist = copy->partial_pathlist = NIL;
  return copy;
}

void AddJoinPaths(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner, JoinType type,
                  JoinPathExtraData* extra) {
  if (next_join_hook != nullptr) next_join_hook(root, join, outer, inner, type, extra);
  for (const bool fleet_is_inner : {false, true}) {
    if (!IgnoresUnmatched(type, fleet_is_inner)) continue;
    RelOptInfo* const fleet = fleet_is_inner ? inner : outer;
    Path* const path =
        KeyedPath(root, *join, type, fleet, fleet_is_inner ? outer : inner, extra->restrictlist);
    if (path == nullptr) continue;
    // The path is right only under this join, so it is offered through a copy of the relation.
    auto* const keyed = New<RelOptInfo>(*fleet);
    keyed->fdw_private = nullptr;  // This hook is called again, and must then do nothing.
    keyed->pathlist = lappend(NIL, path);
    set_cheapest(keyed);
    add_paths_to_joinrel(root, join, fleet_is_inner ? WithoutNestedLoops(*outer) : keyed,
                         fleet_is_inner ? keyed : inner, type, extra->sjinfo, extra->restrictlist);
  }
}

}  // namespace

void InstallJoinPlanner() {
  next_join_hook = set_join_pathlist_hook;
  set_join_pathlist_hook = AddJoinPaths;
}

}  // namespace pgdiode::hub
