#include "hub/fdw/planner.h"

#include "hub/fdw/each.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/parts.h"
#include "hub/fdw/plant_views.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/scan.h"

extern "C" {
#include <access/sysattr.h>
#include <optimizer/clauses.h>
#include <optimizer/cost.h>
#include <optimizer/optimizer.h>
#include <optimizer/pathnode.h>
#include <optimizer/paths.h>
#include <optimizer/planmain.h>
#include <optimizer/tlist.h>
#include <parser/parse_relation.h>
}

namespace pgdiode::hub {
namespace {

// The hub has no statistics. These figures make the planner send all that it can, and keep it from nested
// loops that would suit only a handful of rows.
constexpr double kAssumedTuples = 100'000;
constexpr double kFewestRows = 1000;
constexpr Cost kScanCost = 10'000;
// For each condition that stays on the hub. Some can be sent only if a parameter's value is known,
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
  ScanDeparser without_rows(FleetRelation{.table = relation.table});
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
  if (!IsA(node, List) && !IsA(node, CaseWhen) && ScanDeparser(relation).Sql(node) != nullptr) {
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

void SortConditions(RelOptInfo* rel, FleetRelation* relation) {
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
    List*& place = ScanDeparser(*relation).Sql(clause) != nullptr ? relation->on_mirrors : relation->on_hub;
    place = lappend(place, condition);
  }
  rel->fdw_private = relation;
}

void EstimateSize(PlannerInfo* root, RelOptInfo* rel, Oid table) {
  if (get_atttype(table, kHistorianColumn) != TEXTOID) {
    ereport(ERROR, errcode(ERRCODE_FDW_INVALID_DATA_TYPE),
            errmsg("the first column of \"%s\" must be the historian, of type text", get_rel_name(table)));
  }
  auto* const relation = New<FleetRelation>(
      FleetRelation{table, rel->relid, NamesWholeRow(*root, *rel),
                    ExcludesChildren(*root->simple_rte_array[rel->relid]), HasVolatileSubplan(*root)});
  SortConditions(rel, relation);
  RequireSendableCall(*relation);
  rel->tuples = kAssumedTuples;
  set_baserel_size_estimates(root, rel);
  rel->rows = Max(rel->rows, kFewestRows);
}

void AddScanPath(PlannerInfo* root, RelOptInfo* rel, Oid /*table*/) {
  StatementWriter writer(*As<FleetRelation>(rel->fdw_private));
  writer.SelectRows(*rel);
  writer.SelectCalls(*rel, StubCallsOfScan(*root, *rel));
  add_path(rel, ScanPath(root, rel, writer.Finish(), nullptr));
}

// The planner may have moved conditions down to the part. Its own path would call the function.
void AddPartPath(PlannerInfo* root, RelOptInfo* rel, Index varno, RangeTblEntry* entry) {
  if (IS_DUMMY_REL(rel)) return;
  const Part* part = PartIn(*entry);
  if (part == nullptr) part = PartOfEach(*entry);
  if (part == nullptr) return;
  auto* const relation = New<FleetRelation>(
      FleetRelation{.varno = varno, .volatile_subplans = HasVolatileSubplan(*root), .part = part});
  expandRTE(entry, static_cast<int>(varno), 0, SINCE_18(VAR_RETURNING_DEFAULT) - 1, false, nullptr,
            &relation->part_columns);
  SortConditions(rel, relation);
  rel->rows = kFewestRows;
  rel->pathlist = NIL;
  AddScanPath(root, rel, InvalidOid);
}

// A scan with lateral references may be given a join's conditions too.
List* ConditionsOnHub(const RelOptInfo& rel, const FleetRelation& relation, const List* conditions) {
  List* on_hub = NIL;
  for (const RestrictInfo* condition : Each<RestrictInfo>(conditions)) {
    if (list_member_ptr(relation.on_hub, condition) || !list_member_ptr(rel.baserestrictinfo, condition))
      on_hub = lappend(on_hub, condition->clause);
  }
  return on_hub;
}

List* ExpressionsOfScan(const PlannedStatement& planned) {
  return lcons(make_ands_explicit(planned.relation->historian_tests),
               list_copy(planned.statement.needs.parameters));
}

ForeignScan* MakePlan(PlannerInfo* /*root*/, RelOptInfo* rel, Oid /*table*/, ForeignPath* path,
                      List* target_list, List* conditions, Plan* keys) {
  const auto& planned = *As<PlannedStatement>(linitial(path->fdw_private));
  return make_foreignscan(target_list, ConditionsOnHub(*rel, *planned.relation, conditions), rel->relid,
                          ExpressionsOfScan(planned), planned.statement.ToNodes(),
                          add_to_flat_tlist(NIL, planned.scan_values), NIL, keys);
}

Plan* MakePartPlan(PlannerInfo* root, RelOptInfo* rel, CustomPath* path, List* target_list, List* conditions,
                   List* keys) {
  const auto& planned = *As<PlannedStatement>(linitial(path->custom_private));
  auto* const scan = makeNode(CustomScan);
  scan->scan.plan.targetlist = target_list;
  scan->scan.plan.qual = ConditionsOnHub(*rel, *planned.relation, conditions);
  scan->scan.plan.lefttree = keys == NIL ? nullptr : As<Plan>(linitial(keys));
  scan->flags = path->flags;
  scan->custom_exprs = ExpressionsOfScan(planned);
  scan->custom_private = planned.statement.ToNodes();
  scan->custom_scan_tlist = add_to_flat_tlist(NIL, planned.scan_values);
  int place = 0;
  for (const String* name : Each<String>(root->simple_rte_array[rel->relid]->eref->colnames))
    As<TargetEntry>(list_nth(scan->custom_scan_tlist, place++))->resname = name->sval;  // For a whole row.
  scan->methods = &kPartScanMethods;
  return As<Plan>(scan);
}

constexpr CustomPathMethods kPartPathMethods = {"Part", MakePartPlan};

}  // namespace

void SetPlannerCallbacks(FdwRoutine& routine) {
  routine.GetForeignRelSize = EstimateSize;
  routine.GetForeignPaths = AddScanPath;
  routine.GetForeignPlan = MakePlan;
}

void InstallPartPlanner() { set_rel_pathlist_hook = AddPartPath; }

// A hub has no other wrapper.
const FleetRelation* AsFleetRelation(const RelOptInfo& rel) {
  return rel.reloptkind == RELOPT_BASEREL ? As<FleetRelation>(rel.fdw_private) : nullptr;
}

Path* ScanPath(PlannerInfo* root, RelOptInfo* rel, PlannedStatement* planned, Path* keys) {
  const Part* const part = planned->relation->part;
  const Cost startup =
      kScanCost / (1 + list_length(planned->statement.keys) + (part == nullptr ? 0 : part->stages)) +
      kUnsentCost * list_length(planned->relation->on_hub);
  ForeignPath* const path = create_foreignscan_path(
      root, rel, nullptr, rel->rows, SINCE_18(0) startup, startup + cpu_tuple_cost * rel->rows, NIL,
      rel->lateral_relids, keys, SINCE_17(NIL) lappend(NIL, planned));
  if (part == nullptr) return &path->path;
  auto* const custom = makeNode(CustomPath);
  custom->path = path->path;
  custom->path.type = T_CustomPath;
  custom->path.pathtype = T_CustomScan;
  custom->flags = CUSTOMPATH_SUPPORT_PROJECTION;
  custom->custom_paths = keys == nullptr ? NIL : lappend(NIL, keys);
  custom->custom_private = path->fdw_private;
  custom->methods = &kPartPathMethods;
  return &custom->path;
}

}  // namespace pgdiode::hub
