#include "hub/fdw/plant_rules.h"

#include <utility>

#include "hub/fdw/assumptions.h"
#include "hub/fdw/constants.h"
#include "hub/fdw/disputed_times.h"
#include "hub/fdw/each.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/halves.h"
#include "hub/fdw/mixed_reals.h"
#include "hub/fdw/needed_columns.h"
#include "hub/fdw/oid_check.h"
#include "hub/fdw/opaque_check.h"
#include "hub/fdw/parts.h"
#include "hub/fdw/plant_views.h"
#include "hub/fdw/readings.h"
#include "hub/fdw/setting_check.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/stub_check.h"
#include "hub/fdw/text_check.h"
#include "hub/fdw/ties.h"

extern "C" {
#include <catalog/pg_constraint.h>
#include <catalog/pg_language.h>
#include <catalog/pg_proc.h>
#include <optimizer/planner.h>
}

namespace pgdiode::hub {
namespace {

planner_hook_type planner_after_rules = nullptr;

// "Code" is a DO, or a function of the operator's or a reader's. Its variables carry values between the
// plants' rows and queries that name no plant's table.
int running_code = 0;
SettingSet settings_of_code = 0;  // Of all that the session has planned, since code keeps its plans.

// A primary key that lets a query use columns which are not in its GROUP BY.
struct GroupKey {
  Oid table;  // InvalidOid for a local one.
  List* columns = NIL;
};

// What the checks have found of a query.
struct Findings {
  bool reads_plants = false;
  SettingSet settings = 0;  // Those that it may depend on.
  List* keys = NIL;         // Of GroupKey.
  NeededColumns needed;
  Assumptions assumptions;
};
Findings planned_query;

// The supervisor's own functions and the SQL files must run whatever the plants have.
bool IsReadersSession() { return !superuser_arg(GetSessionUserId()); }

// The function's row of pg_proc if it is code, or else null.
const FormData_pg_proc* CodeOf(Oid function) {
  if (function < FirstNormalObjectId) return nullptr;
  HeapTuple row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr) return nullptr;
  const auto* const code = As<FormData_pg_proc>(GETSTRUCT(row));
  return code->prolang == ClanguageId || code->prolang == INTERNALlanguageId ? nullptr : code;
}

// PostgreSQL inlines no function that is watched, so its body then comes to the planner as a query.
bool MustWatch(Oid function) {
  const FormData_pg_proc* const code = CodeOf(function);
  if (code == nullptr || !IsReadersSession()) return false;
  if (code->prolang != SQLlanguageId) return true;
  const bool is_visited = code->proretset && !code->proisstrict && code->provolatile != PROVOLATILE_VOLATILE;
  return !is_visited && (UnchosenSettings() != 0 || !DisputedSpans().empty());
}

// A reader's view outlasts the key that it was grouped by. See notes.sql.
void AddKeysOfGroups(const Query& query, List*& keys) {
  for (int i = 0; i < list_length(query.constraintDeps); ++i) {
    HeapTuple row = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(list_nth_oid(query.constraintDeps, i)));
    if (row == nullptr) {
      ereport(ERROR, errcode(ERRCODE_GROUPING_ERROR),
              errmsg("the GROUP BY of a view or a function rests on a primary key that has changed"),
              errhint("Make it again, with all its columns in the GROUP BY."));
    }
    const auto* const constraint = As<FormData_pg_constraint>(GETSTRUCT(row));
    if (constraint->contype != CONSTRAINT_PRIMARY) continue;
    bool is_null = false;
    ArrayType* const numbers =
        DatumGetArrayTypeP(SysCacheGetAttr(CONSTROID, row, Anum_pg_constraint_conkey, &is_null));
    auto* const key = New<GroupKey>(GroupKey{TableShownBy(constraint->conrelid)});
    for (const int16 column : std::span(As<int16>(ARR_DATA_PTR(numbers)), ARR_DIMS(numbers)[0])) {
      if (column != kHistorianColumn) key->columns = lappend_int(key->columns, column);
    }
    keys = lappend(keys, key);
  }
}

Findings CheckRules(Query* query) {
  List* tables = NIL;
  List* keys = NIL;
  bool has_code = running_code > 0;
  bool reads_plants = false;
  VisitQuery(query, [&](Node* node, const QueryScope& /*scope*/) {
    if (IsA(node, RangeTblEntry) && IsPlantTable(*As<RangeTblEntry>(node)))
      tables = list_append_unique_oid(tables, As<RangeTblEntry>(node)->relid);
    if (IsA(node, Query)) AddKeysOfGroups(*As<Query>(node), keys);
    reads_plants = reads_plants || tables != NIL || IsCallOfEach(node);
    has_code = has_code || CodeOf(FunctionUse::Of(node).function) != nullptr;
  });
  if (!reads_plants && !(has_code && IsReadersSession())) return {};
  if (!reads_plants) RequireStubsInPlace(query, false);
  Findings found{.reads_plants = reads_plants, .settings = SettingsOfValues(query), .keys = keys};
  RequireChosenSettings(found.settings);
  if (has_code) settings_of_code |= found.settings;
  if (!reads_plants) return found;
  RequireConstantsCanMatch(query);
  RequireTiedJoins(query);
  found.assumptions.AddFrom(query);
  RequirePlantsTextRules(query, tables, found.assumptions.stubs());
  found.needed.AddFrom(query, tables);
  RequireOpaqueUnopened(query);
  RequireOidsApart(query);
  GuardMixedReals(query, tables);
  return found;
}

// The planner's other arguments differ between versions.
template <typename... Others>
PlannedStmt* PlanInParts(Query* query, const char* text, int options, ParamListInfo parameters,
                         Others... others) {
  if (WasSimpleExpression(*query)) parameters = nullptr;
  auto* const global = makeNode(PlannerGlobal);
  global->boundParams = parameters;
  Query* const cut = planned_query.reads_plants && settings.pushdown ? CutParts(query, global) : nullptr;
  if (cut != nullptr) query = cut;
  if (planned_query.reads_plants) RequireStubsInPlace(query, true);
  if ((planned_query.settings & kSettingsOfTimes) != 0) query = WithTimesChecked(query);
  PlannedStmt* const plan = planner_after_rules(query, text, options, parameters, others...);
  if (cut == nullptr) return plan;
  plan->invalItems = list_concat(plan->invalItems, global->invalItems);
  ForgetHalves(plan->invalItems);
  plan->dependsOnRole |= global->dependsOnRole;
  return plan;
}

template <typename... Others>
PlannedStmt* CheckRulesAndPlan(Query* query, Others... others) {
  const Findings outer = std::exchange(planned_query, CheckRules(query));
  PlannedStmt* plan = nullptr;
  Finally([&] { plan = PlanInParts(query, others...); }, [&] { planned_query = outer; });
  return plan;
}

}  // namespace

void InstallPlantRules() {
  planner_after_rules = planner_hook != nullptr ? planner_hook : standard_planner;
  planner_hook = CheckRulesAndPlan;
  needs_fmgr_hook = MustWatch;
  fmgr_hook = [](FmgrHookEventType event, FmgrInfo*, Datum*) {
    running_code += event == FHET_START ? 1 : -1;
  };
  InstallDateOrderWatch();
}

void CheckCodeOfCommand(const Node& command, Callback<> run) {
  if (!IsA(&command, DoStmt)) return run();
  ++running_code;
  Finally(run, [] { --running_code; });
}

bool PlannedQueryReadsPlants() { return planned_query.reads_plants; }

SettingSet SettingsOfPlannedQuery() { return planned_query.settings; }

List* KeyOfPlannedQuery(Oid table) {
  for (const GroupKey* key : Each<GroupKey>(planned_query.keys)) {
    if (key->table == table) return key->columns;
  }
  return NIL;
}

List* ColumnsNeededByPlannedQuery(Oid table) { return planned_query.needed.Of(table); }

const char* ObjectionsToPlannedScanSql(const List* tables, const List* called) {
  return planned_query.assumptions.ObjectionsSql(tables, called);
}

// A plan's invalItems list the functions that are not built in.
SettingSet SettingsOfCodeAround(const PlannedStmt& plan) {
  return running_code > 0 || plan.invalItems != NIL ? settings_of_code : 0;
}

}  // namespace pgdiode::hub
