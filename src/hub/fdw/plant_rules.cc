#include "hub/fdw/plant_rules.h"

#include <utility>

#include "hub/fdw/bare_names.h"
#include "hub/fdw/catalog_check.h"
#include "hub/fdw/constants.h"
#include "hub/fdw/inlined_body.h"
#include "hub/fdw/opaque_check.h"
#include "hub/fdw/own_definitions.h"
#include "hub/fdw/setting_check.h"
#include "hub/fdw/text_check.h"
#include "hub/fdw/version_check.h"
#include "hub/fdw/widening_check.h"

extern "C" {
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

// What the checks have found of a query.
struct Findings {
  SettingSet settings = 0;     // Those that it may depend on.
  List* checked_bodies = NIL;  // The OIDs of functions that the planner may inline.
  List* named_bare = NIL;      // The OIDs of the tables that the search path may have found.
  UsedBuiltins builtins;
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
  const bool is_visited =
      list_member_oid(planned_query.checked_bodies, function) ||
      (code->proretset && !code->proisstrict && code->provolatile != PROVOLATILE_VOLATILE);
  return !is_visited && (UnchosenSettings() & ~kSettingsOfSyntax) != 0;
}

// The rules that need no plant's column, for `query` and for the expressions that may be inlined in it.
void CheckValues(Query* query, Findings& found) {
  const SettingSet used = SettingsOfValues(query);
  found.settings |= used;
  RequireChosenSettings(found.settings);
  RequirePlantsDefinitions(query, found.builtins);
  RequireSameMeaningInVersions(query, used);
  VisitQuery(query, [&](Node* node, const QueryScope& /*scope*/) {
    const Oid function = FunctionUse::Of(node).function;
    if (list_member_oid(found.checked_bodies, function)) return;
    if (Query* body = ScalarBodyOf(node)) {
      found.checked_bodies = lappend_oid(found.checked_bodies, function);
      CheckValues(body, found);
    }
  });
}

Findings CheckRules(Query* query, const char* text) {
  List* tables = NIL;
  bool has_code = running_code > 0;
  VisitQuery(query, [&](Node* node, const QueryScope& /*scope*/) {
    if (IsA(node, RangeTblEntry) && IsPlantTable(*As<RangeTblEntry>(node)))
      tables = list_append_unique_oid(tables, As<RangeTblEntry>(node)->relid);
    has_code = has_code || CodeOf(FunctionUse::Of(node).function) != nullptr;
  });
  if (tables == NIL && !(has_code && IsReadersSession())) return {};
  RequirePlantsTextRules(query, tables);
  RequireSameMeaningOfWidened(query, tables);
  RequireNoOwnDefinition(query, text, tables);
  if (tables != NIL) RequireOpaqueUnopened(query);
  if (tables != NIL) RequireConstantsCanMatch(query);
  Findings found;
  if (tables != NIL) {
    found.named_bare = TablesWithBareNames(query, text, tables);
    found.settings = found.named_bare == NIL ? kSettingsOfSyntax & ~kSearchPath : kSettingsOfSyntax;
  }
  CheckValues(query, found);
  if (has_code) settings_of_code |= found.settings & ~kSearchPath;
  return found;
}

// The planner's other arguments differ between versions.
template <typename... Others>
PlannedStmt* CheckRulesAndPlan(Query* query, const char* text, Others... others) {
  const Findings outer = std::exchange(planned_query, CheckRules(query, text));
  PlannedStmt* plan = nullptr;
  Finally([&] { plan = planner_after_rules(query, text, others...); }, [&] { planned_query = outer; });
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

SettingSet SettingsOfPlannedQuery(Oid table) {
  return planned_query.settings &
         (list_member_oid(planned_query.named_bare, table) ? kAllSettings : ~kSearchPath);
}

const char* ObjectionsToPlannedQuerySql() { return planned_query.builtins.ObjectionsSql(); }

// A plan's invalItems list the functions that are not built in.
SettingSet SettingsOfCodeAround(const PlannedStmt& plan) {
  return running_code > 0 || plan.invalItems != NIL ? settings_of_code : 0;
}

}  // namespace pgdiode::hub
