#include "hub/fdw/planner.h"

#include "hub/fdw/fleet_table.h"
#include "hub/fdw/plant_views.h"
#include "hub/fdw/query_tree.h"

extern "C" {
#include <access/sysattr.h>
#include <optimizer/clauses.h>
#include <optimizer/cost.h>
#include <optimizer/optimizer.h>
#include <optimizer/pathnode.h>
#include <optimizer/planmain.h>
#include <optimizer/planner.h>
#include <optimizer/prep.h>
#include <optimizer/tlist.h>
#include <parser/parse_relation.h>
}

namespace pgdiode::hub {
namespace {

// The hub has no statistics. These figures make the planner send all that it can, and keep it from nested
// loops that would suit only a handful of rows.
constexpr double kAssumedTuples = 100'000;
constexpr double kFewestRows = 1000;
constexpr double kAssumedGroups = 200;
constexpr Cost kScanCost = 10'000;
// For each condition or limit that stays on the hub. Some can be sent only if a parameter's value is known,
// and a prepared statement must then not change to its generic plan.
constexpr Cost kUnsentCost = 10'000;

// A condition on `historian` alone that `clause` implies, or null. It is `clause` itself if that is one.
Node* HistorianTest(Node* clause, const FleetRelation& relation) {
  if (DependsOnlyOnHistorian(clause, relation)) return clause;
  if ((!is_andclause(clause) && !is_orclause(clause)) || contain_subplans(clause)) return nullptr;
  List* tests = NIL;
  for (Node* part : Each<Node>(As<BoolExpr>(clause)->args)) {
    if (Node* test = HistorianTest(part, relation)) {
      tests = lappend(tests, test);
    } else if (is_orclause(clause)) {
      return nullptr;
    }
  }
  return As(is_orclause(clause) ? make_orclause(tests) : make_ands_explicit(tests));
}

bool NamesWholeRow(const PlannerInfo& root, const RelOptInfo& rel) {
  RangeTblEntry* const entry = root.simple_rte_array[rel.relid];
#if PG_VERSION_NUM >= 160000
  if (entry->perminfoindex == 0) return true;
  const Bitmapset* const named = getRTEPermissionInfo(root.parse->rteperminfos, entry)->selectedCols;
#else
  const Bitmapset* const named = entry->selectedCols;
#endif
  return bms_is_member(InvalidAttrNumber - FirstLowInvalidHeapAttributeNumber, named);
}

// contain_volatile_functions() does not look inside a SubPlan. Those of this query level are planned by now.
bool HasVolatileSubplan(const PlannerInfo& root) {
  for (const PlannerInfo* subquery : Each<PlannerInfo>(root.glob->subroots)) {
    if (subquery != nullptr && contain_volatile_functions(As(subquery->parse))) return true;
  }
  return false;
}

// The arguments of a function that returns rows must be known before there is a row.
void RequireSendableCall(const FleetRelation& relation) {
  const Stub* const stub = StubBehind(relation.table);
  if (stub == nullptr) return;
  Deparser without_rows(relation.table, 0);
  if (relation.arguments != NIL &&
      without_rows.StubSql(*stub, list_copy_tail(relation.arguments, 1)) != nullptr)
    return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("the hub cannot send these arguments to the plants' own function %s", stub->name_sql),
          errhint("Give it constants or parameters. For each row of a table, call it in a subquery of the "
                  "select list."));
}

// The largest parts of `node` that call a stub and can be sent. Those within an aggregate go with that or not
// at all.
void FindStubCalls(Node* node, const FleetRelation& relation, List*& calls) {
  if (!ContainsStub(node) || IsA(node, Aggref) || IsA(node, WindowFunc)) return;
  if (!IsA(node, List) && !IsA(node, CaseWhen) &&
      Deparser(relation.table, relation.varno).Sql(node) != nullptr) {
    calls = list_append_unique(calls, node);
  } else {
    VisitChildren(node, [&](Node* child) { FindStubCalls(child, relation, calls); });
  }
}

// PostgreSQL takes a value from the scan's rows in place of an equal expression in the scan's own plan node.
List* StubCallsOfScan(const PlannerInfo& root, const RelOptInfo& rel) {
  const auto& relation = *As<FleetRelation>(rel.fdw_private);
  List* calls = NIL;
  for (const RestrictInfo* condition : Each<RestrictInfo>(relation.on_hub))
    FindStubCalls(As(condition->clause), relation, calls);
  if (!bms_equal(root.all_baserels, rel.relids)) return calls;
  for (TargetEntry* output : Each<TargetEntry>(root.processed_tlist)) {
    if (output->ressortgroupref == 0)
      RemoveAnchors(As(output->expr));  // Or it would be put off until after a sort.
    FindStubCalls(As(output->expr), relation, calls);
  }
  return calls;
}

void EstimateSize(PlannerInfo* root, RelOptInfo* rel, Oid table) {
  if (get_atttype(table, kHistorianColumn) != TEXTOID) {
    ereport(ERROR, errcode(ERRCODE_FDW_INVALID_DATA_TYPE),
            errmsg("the first column of \"%s\" must be the historian, of type text", get_rel_name(table)));
  }
  auto* const relation = New<FleetRelation>(
      FleetRelation{table, rel->relid, NamesWholeRow(*root, *rel),
                    ExcludesChildren(*root->simple_rte_array[rel->relid]), HasVolatileSubplan(*root)});

  for (RestrictInfo* condition : Each<RestrictInfo>(rel->baserestrictinfo)) {
    if (condition->pseudoconstant) continue;  // PostgreSQL tests it above the scan.
    Node* const clause = As(condition->clause);
    if (List* given = ArgumentsGivenBy(clause)) {
      relation->arguments = given;
      continue;
    }
    Node* const test = HistorianTest(clause, *relation);
    if (test != nullptr) relation->historian_tests = lappend(relation->historian_tests, test);
    if (test == clause) continue;
    List*& place =
        Deparser(table, rel->relid).Sql(clause) != nullptr ? relation->on_mirrors : relation->on_hub;
    place = lappend(place, condition);
  }
  RequireSendableCall(*relation);
  rel->fdw_private = relation;
  rel->tuples = kAssumedTuples;
  set_baserel_size_estimates(root, rel);
  rel->rows = Max(rel->rows, kFewestRows);
}

// Whether the query's LIMIT counts this scan's rows, so that each historian's first rows hold the fleet's.
bool LimitAppliesToScan(const PlannerInfo& root, const RelOptInfo& rel) {
  const Query& query = *root.parse;
  const FleetRelation* const relation = AsFleetRelation(rel);
  return relation != nullptr && relation->on_hub == NIL && bms_equal(root.all_baserels, rel.relids) &&
         query.limitCount != nullptr && query.limitOption != LIMIT_OPTION_WITH_TIES &&
         query.groupClause == NIL && query.groupingSets == NIL && query.distinctClause == NIL &&
         !query.hasAggs && !query.hasWindowFuncs && !query.hasTargetSRFs && !root.hasHavingQual;
}

void AddScanPaths(PlannerInfo* root, RelOptInfo* rel, Oid /*table*/) {
  const List* const calls = StubCallsOfScan(*root, *rel);
  const auto write = [&](bool limited) {
    StatementWriter writer(*As<FleetRelation>(rel->fdw_private));
    writer.SelectRows(*rel);
    writer.SelectCalls(*rel, calls);
    if (limited) writer.KeepFirstRows(*root->parse);
    return writer.Finish();
  };
  const bool has_limit = LimitAppliesToScan(*root, *rel);
  PlannedStatement* const limited = has_limit ? write(true) : nullptr;
  Path* const path = ScanPath(root, rel, limited != nullptr ? limited : write(false), nullptr);
  if (has_limit && limited == nullptr) {
    path->startup_cost += kUnsentCost;
    path->total_cost += kUnsentCost;
  }
  add_path(rel, path);
}

// What the second half of the aggregation reads, as in PostgreSQL's make_partial_grouping_target().
PathTarget* PartialTarget(PlannerInfo* root, const PathTarget* final_target, List* group_clause,
                          Node* having) {
  PathTarget* const target = create_empty_pathtarget();
  List* others = lappend(NIL, having);
  int place = 0;
  for (Expr* value : Each<Expr>(final_target->exprs)) {
    const Index reference = get_pathtarget_sortgroupref(final_target, place);
    ++place;
    if (reference != 0 && get_sortgroupref_clause_noerr(reference, group_clause) != nullptr) {
      add_column_to_pathtarget(target, value, reference);
    } else {
      others = lappend(others, value);
    }
  }
  constexpr int kParts = PVC_INCLUDE_AGGREGATES | PVC_RECURSE_WINDOWFUNCS | PVC_INCLUDE_PLACEHOLDERS;
  for (Expr* part : Each<Expr>(pull_var_clause(As(others), kParts))) {
    if (IsA(part, Aggref)) {
      part = As<Expr>(copyObjectImpl(part));
      mark_partial_aggref(As<Aggref>(part), AGGSPLIT_INITIAL_SERIAL);
    }
    add_new_column_to_pathtarget(target, part);
  }
  return set_pathtarget_cost_width(root, target);
}

void AddAggregatePaths(PlannerInfo* root, UpperRelationKind stage, RelOptInfo* input, RelOptInfo* output,
                       void* extra) {
  const FleetRelation* const relation = AsFleetRelation(*input);
  const Query& query = *root->parse;
  if (stage != UPPERREL_GROUP_AGG || relation == nullptr || relation->on_hub != NIL || IS_DUMMY_REL(input) ||
      query.groupingSets != NIL || root->hasNonPartialAggs || root->hasNonSerialAggs) {
    return;
  }
#if PG_VERSION_NUM >= 160000
  List* const group_clause = root->processed_groupClause;
#else
  List* const group_clause = query.groupClause;
#endif
  if (!grouping_is_hashable(group_clause)) return;

  // Nothing above this scan tests the conditions that use no column, so they choose all historians or none.
  auto* const gated = New<FleetRelation>(*relation);
  for (RestrictInfo* condition : Each<RestrictInfo>(input->baserestrictinfo)) {
    if (condition->pseudoconstant)
      gated->historian_tests = lcons(condition->clause, list_copy(gated->historian_tests));
  }
  Node* const having = As<GroupPathExtraData>(extra)->havingQual;
  PathTarget* const target = PartialTarget(root, output->reltarget, group_clause, having);
  StatementWriter writer(*gated);
  writer.SelectGroups(target->exprs);
  PlannedStatement* const planned = writer.Finish();
  if (planned == nullptr) return;

  ForeignPath* const partial =
      create_foreign_upper_path(root, output, target, kAssumedGroups, SINCE_18(0) kScanCost / 2,
                                kScanCost / 2, NIL, nullptr, SINCE_17(NIL) lappend(NIL, planned));
  AggClauseCosts costs{};
  get_agg_clause_costs(root, AGGSPLIT_FINAL_DESERIAL, &costs);
  // If the planner has found every grouping column redundant, no rows must still make no group.
  const AggStrategy strategy = group_clause != NIL        ? AGG_HASHED
                               : query.groupClause != NIL ? AGG_SORTED
                                                          : AGG_PLAIN;
  add_path(output, As<Path>(create_agg_path(root, output, As<Path>(partial), output->reltarget, strategy,
                                            AGGSPLIT_FINAL_DESERIAL, group_clause, As<List>(having), &costs,
                                            kAssumedGroups)));
}

ForeignScan* MakePlan(PlannerInfo* /*root*/, RelOptInfo* rel, Oid /*table*/, ForeignPath* path,
                      List* target_list, List* conditions, Plan* keys) {
  const auto& planned = *As<PlannedStatement>(linitial(path->fdw_private));
  const FleetRelation& relation = *planned.relation;
  List* on_hub = NIL;
  for (const RestrictInfo* condition : Each<RestrictInfo>(conditions)) {
    // A scan with lateral references may be given a join's conditions too.
    if (list_member_ptr(relation.on_hub, condition) || !list_member_ptr(rel->baserestrictinfo, condition))
      on_hub = lappend(on_hub, condition->clause);
  }

  List* const expressions =
      lcons(make_ands_explicit(relation.historian_tests), list_copy(planned.parameters));
  return make_foreignscan(target_list, on_hub, rel->relid, expressions, planned.statement.ToNodes(),
                          add_to_flat_tlist(NIL, planned.scan_values), NIL, keys);
}

}  // namespace

void SetPlannerCallbacks(FdwRoutine& routine) {
  routine.GetForeignRelSize = EstimateSize;
  routine.GetForeignPaths = AddScanPaths;
  routine.GetForeignUpperPaths = AddAggregatePaths;
  routine.GetForeignPlan = MakePlan;
}

const FleetRelation* AsFleetRelation(const RelOptInfo& rel) {
  const bool ours = rel.reloptkind == RELOPT_BASEREL && rel.rtekind == RTE_RELATION &&
                    rel.fdwroutine != nullptr && rel.fdwroutine->GetForeignRelSize == EstimateSize;
  return ours ? As<FleetRelation>(rel.fdw_private) : nullptr;
}

Path* ScanPath(PlannerInfo* root, RelOptInfo* rel, PlannedStatement* planned, Path* keys) {
  const Cost startup = kScanCost / (1 + list_length(planned->statement.keys)) +
                       kUnsentCost * list_length(planned->relation->on_hub);
  return As<Path>(create_foreignscan_path(root, rel, nullptr, rel->rows, SINCE_18(0) startup,
                                          startup + cpu_tuple_cost * rel->rows, NIL, rel->lateral_relids,
                                          keys, SINCE_17(NIL) lappend(NIL, planned)));
}

}  // namespace pgdiode::hub
