#include "pgext/history/paths.h"

#include "pgext/history/bounds.h"
#include "pgext/history/scan.h"

extern "C" {
#include <optimizer/cost.h>
#include <optimizer/pathnode.h>
#include <optimizer/paths.h>
#include <optimizer/restrictinfo.h>
}

namespace pgdiode::kept {
namespace {

constexpr double kGroupRows = 16'384;
constexpr Cost kFileCost = 2;
constexpr Cost kDecodedRowCost = 0.001;

Plan* MakePlan(PlannerInfo* root, RelOptInfo* rel, CustomPath* path, List* targets, List* clauses,
               List* /*children*/) {
  CustomScan* const plan = makeNode(CustomScan);
  plan->methods = &ScanMethods();
  plan->flags = path->flags;
  plan->scan.plan.targetlist = targets;
  plan->scan.plan.qual = extract_actual_clauses(clauses, false);
  const PlannedBounds bounds = PlanBounds(root, *rel, plan->scan.plan.qual);
  plan->custom_exprs = bounds.values;
  List* columns = NIL;
  List* const uses = list_concat_copy(path->path.pathtarget->exprs, plan->scan.plan.qual);
  for (Var* var : Items<Var>(pull_var_clause(As(uses), PVC_RECURSE_PLACEHOLDERS))) {
    if (std::cmp_not_equal(var->varno, rel->relid) || list_member_int(columns, var->varattno)) continue;
    if (var->varattno <= 0) {
      ereport(
          ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg_internal("history cannot be read under a policy that uses a whole row or a system column"));
    }
    columns = lappend_int(columns, var->varattno);
    plan->custom_scan_tlist = lappend(
        plan->custom_scan_tlist,
        makeTargetEntry(As<Expr>(var), static_cast<AttrNumber>(list_length(columns)), nullptr, false));
  }
  plan->custom_private = list_make3(linitial(path->custom_private), columns, bounds.descriptions);
  return &plan->scan.plan;
}

constexpr CustomPathMethods kPathMethods = {"History", MakePlan};

// `outer` has the relations whose join clauses it is to search for.
Path* MakePath(PlannerInfo* root, RelOptInfo* rel, Const* constant, Relids outer) {
  const Table& table = TableIn(constant);
  CustomPath* const custom = makeNode(CustomPath);
  custom->methods = &kPathMethods;
  custom->custom_private = list_make1(constant);
#if PG_VERSION_NUM >= 150000
  custom->flags = CUSTOMPATH_SUPPORT_PROJECTION;
#endif
  Path& path = custom->path;
  path.pathtype = T_CustomScan;
  path.parent = rel;
  path.pathtarget = rel->reltarget;
  path.param_info = get_baserel_parampathinfo(root, rel, outer);
  path.parallel_safe = rel->consider_parallel;

  List* const clauses =
      list_concat_copy(rel->baserestrictinfo, outer != nullptr ? path.param_info->ppi_clauses : NIL);
  const auto share = [&](AttrNumber column) {
    List* chosen = NIL;
    for (RestrictInfo* clause : Items<RestrictInfo>(clauses)) {
      const Expr* const bound = AsBound(root, *rel, clause->clause);
      if (bound != nullptr && ColumnOfBound(bound).varattno == column) chosen = lappend(chosen, clause);
    }
    return clauselist_selectivity(root, chosen, static_cast<int>(rel->relid), JOIN_INNER, nullptr);
  };
  const double files = std::max(1.0, static_cast<double>(table.index().entry_count) * share(table.time));
  const double in_files = rel->tuples * share(table.time);
  const double searched = in_files * share(table.key);
  path.rows = clamp_row_est(
      rel->tuples * clauselist_selectivity(root, clauses, static_cast<int>(rel->relid), JOIN_INNER, nullptr));
  path.total_cost = files * kFileCost + std::min(in_files, searched + files * kGroupRows) * kDecodedRowCost +
                    searched * (cpu_tuple_cost + rel->baserestrictcost.per_tuple);
  return &path;
}

// The planner has added up the rows of a UNION ALL before it asks for paths.
void SetRows(PlannerInfo* root, RelOptInfo* rel, double tuples) {
  const double before = rel->rows;
  rel->tuples = tuples;
  set_baserel_size_estimates(root, rel);
  for (Index at = rel->relid; root->append_rel_array != nullptr && root->append_rel_array[at] != nullptr;) {
    at = root->append_rel_array[at]->parent_relid;
    RelOptInfo& parent = *root->simple_rel_array[at];
    parent.rows = clamp_row_est(parent.rows + rel->rows - before);
    parent.tuples = std::max(parent.tuples, parent.rows);
  }
}

}  // namespace

void AddPaths(PlannerInfo* root, RelOptInfo* rel, const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_FUNCTION || IS_DUMMY_REL(rel)) return;
  Node* const call = linitial_node(RangeTblFunction, entry.functions)->funcexpr;
  if (!IsA(call, FuncExpr) || As<FuncExpr>(call)->funcid != F_JSON_OBJECT_KEYS) return;
  auto* const constant = As<Const>(linitial(As<FuncExpr>(call)->args));
  if (!IsA(constant, Const) || constant->consttype != INTERNALOID) return;
  const Table& table = TableIn(constant);
  double tuples = 0;
  for (const HistoryIndex::Entry& each : table.index().entries())
    tuples += each.from < table.index().cut ? static_cast<double>(each.rows) : 0;
  SetRows(root, rel, tuples);

  rel->pathlist = NIL;
  add_path(rel, MakePath(root, rel, constant, rel->lateral_relids));
  if (rel->consider_parallel && !table.IsOneFile() && rel->lateral_relids == nullptr &&
      max_parallel_workers_per_gather > 0) {
    Path* const part = MakePath(root, rel, constant, nullptr);
    part->parallel_aware = true;
    part->parallel_workers = max_parallel_workers_per_gather;
    part->rows = clamp_row_est(part->rows / (part->parallel_workers + 0.5));
    part->total_cost /= part->parallel_workers + 0.5;
    add_partial_path(rel, part);
  }

  // A join on the key or the time reads only those rows' groups.
  List* joins = list_copy(rel->joininfo);
  for (AttrNumber column : {table.key, table.time}) {
    const auto is_column = [](PlannerInfo*, RelOptInfo*, EquivalenceClass*, EquivalenceMember* member,
                              void* wanted) {
      const Node* const value = Unlabelled(As(member->em_expr));
      return IsA(value, Var) && As<Var>(value)->varattno == *As<AttrNumber>(wanted);
    };
    if (rel->has_eclass_joins)
      joins = list_concat(joins, generate_implied_equalities_for_column(root, rel, is_column, &column,
                                                                        rel->lateral_referencers));
  }
  for (RestrictInfo* join : Items<RestrictInfo>(joins)) {
    if (join_clause_is_movable_to(join, rel) && AsBound(root, *rel, join->clause) != nullptr)
      add_path(rel,
               MakePath(root, rel, constant,
                        bms_union(bms_difference(join->clause_relids, rel->relids), rel->lateral_relids)));
  }
}

}  // namespace pgdiode::kept
