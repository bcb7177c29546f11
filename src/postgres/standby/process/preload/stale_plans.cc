// The planner lists a table's children, and then waits for their locks. Under READ COMMITTED the statement
// goes on to run under a new snapshot, which may have other children, or other words for a function that
// was inlined. So such a plan is made again.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <cstring>

#include "catalog_rows.h"
#include "function_calls.h"
#include "newer_catalogs.h"
#include "snapshot_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
using Planner = void*(void* query, const char* text, int options, void* parameters);
[[gnu::weak]] extern Planner* planner_hook;
[[gnu::weak]] extern void (*get_relation_info_hook)(void* planner, uint32_t table, bool with_children,
                                                    void* facts);
[[gnu::weak]] extern void* error_context_stack;
[[gnu::weak]] extern const char* debug_query_string;
[[gnu::weak]] Planner standard_planner;
[[gnu::weak]] void* copyObjectImpl(const void* node);
[[gnu::weak]] void ResetPlanCache();
[[gnu::weak]] void PushActiveSnapshot(void* snapshot);
[[gnu::weak]] void PopActiveSnapshot();
[[gnu::weak]] void* GetCatalogSnapshot(uint32_t catalog);
[[gnu::weak]] void* RegisterSnapshot(void* snapshot);
[[gnu::weak]] void UnregisterSnapshot(void* snapshot);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// A command such as DECLARE, COPY or EXECUTE plans its query while it runs, and keeps its snapshot. The older
// list of children is then the right one.
bool RunsUnderActiveSnapshot(const char* text) {
  const bool outside_functions =
      error_context_stack == nullptr ||
      (text != nullptr && debug_query_string != nullptr && strcmp(text, debug_query_string) == 0);
  return KeepsOneSnapshot() || (ActivePortal != nullptr && outside_functions);
}

constexpr uint32_t kInherits = 2611;  // It has no cache, so each snapshot for it is new.

// Amid a run of attachments, a plan will do if it lacks only empty tables.
void FailUnlessRowsStayed(void* before) {
  PushActiveSnapshot(GetCatalogSnapshot(kInherits));
  if (ChildrenChangedSince(before, /*count_empty=*/false))
    FailAsConflict("kept changing the parts of a table");
  PopActiveSnapshot();
}

uint64_t parents_planned = 0;

void NoteTable(void* /*planner*/, uint32_t /*table*/, bool with_children, void* /*facts*/) {
  if (with_children) ++parents_planned;
}

void* Plan(void* query, const char* text, int options, void* parameters) {
  constexpr int kMostTries = 10;  // Each keeps its memory until the statement ends.
  if (began_after == kNoReader || !ActiveSnapshotSet())
    return standard_planner(query, text, options, parameters);
  // The planner writes on its query.
  const void* const unplanned = RunsUnderActiveSnapshot(text) ? nullptr : copyObjectImpl(query);
  for (int tries = 1;; ++tries) {
    void* const before = RegisterSnapshot(tries == 1 ? GetActiveSnapshot() : GetCatalogSnapshot(kInherits));
    AcceptInvalidationMessages();
    const uint64_t heard = SharedInvalidMessageCounter;
    const uint64_t parents = parents_planned;
    const uint64_t functions = FunctionsPlanned();
    void* const plan = standard_planner(query, text, options, parameters);
    const uint64_t heard_by_planner = SharedInvalidMessageCounter;
    if (parents_planned == parents) return UnregisterSnapshot(before), plan;
    AcceptInvalidationMessages();
    const bool stale =
        SharedInvalidMessageCounter != heard &&
        (ChildrenChangedSince(before, /*count_empty=*/true) || FunctionsChangedSince(before, functions));
    if (stale && tries == kMostTries) FailUnlessRowsStayed(before);
    UnregisterSnapshot(before);
    if (!stale || unplanned == nullptr || tries == kMostTries) {
      // PostgreSQL may store it, as if it were made after all that has been heard.
      if (parameters == nullptr && (stale || SharedInvalidMessageCounter != heard_by_planner))
        ResetPlanCache();
      return plan;
    }
    query = copyObjectImpl(unplanned);
  }
}

// No extension is loaded yet, so each will call these from its own hooks.
[[gnu::constructor]] void InstallPlannerHooks() {
  if (&planner_hook == nullptr) return;
  planner_hook = Plan;
  get_relation_info_hook = NoteTable;
}

}  // namespace
}  // namespace pgdiode
