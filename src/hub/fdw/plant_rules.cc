#include "hub/fdw/plant_rules.h"

#include "hub/fdw/query_tree.h"
#include "hub/fdw/setting_check.h"
#include "hub/fdw/text_check.h"
#include "hub/fdw/widening_check.h"

extern "C" {
#include <optimizer/planner.h>
}

namespace pgdiode::hub {
namespace {

planner_hook_type planner_after_rules = nullptr;

// The planner's other arguments differ between versions.
template <typename... Others>
PlannedStmt* CheckRulesAndPlan(Query* query, Others... others) {
  List* tables = NIL;
  VisitQuery(query, [&](Node* node, const QueryScope& /*scope*/) {
    if (IsA(node, RangeTblEntry) && IsPlantTable(*As<RangeTblEntry>(node)))
      tables = list_append_unique_oid(tables, As<RangeTblEntry>(node)->relid);
  });
  if (tables != NIL) {
    RequirePlantsTextRules(query, tables);
    RequireSameMeaningOfWidened(query, tables);
    RequireChosenSettings(query);
  }
  return planner_after_rules(query, others...);
}

}  // namespace

void InstallPlantRules() {
  planner_after_rules = planner_hook != nullptr ? planner_hook : standard_planner;
  planner_hook = CheckRulesAndPlan;
}

}  // namespace pgdiode::hub
