// The planner lists a table's children, and then waits for their locks. Under READ COMMITTED the statement
// goes on to run under a new snapshot, which may have other children, or other words for a function that
// was inlined. So such a plan is made again. So is a finished one, as it starts, if a child has come since.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <cstring>
#include <utility>

#include "catalog_rows.h"
#include "function_calls.h"
#include "known_children.h"
#include "newer_catalogs.h"
#include "snapshot_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
using Planner = void*(void* query, const char* text, int options, void* parameters);
[[gnu::weak]] extern Planner* planner_hook;
[[gnu::weak]] extern void (*get_relation_info_hook)(void* planner, uint32_t table, bool with_children,
                                                    void* facts);
[[gnu::weak]] extern void (*ExecutorStart_hook)(void* query, int flags);
[[gnu::weak]] extern void* CurrentMemoryContext;
[[gnu::weak]] extern void* error_context_stack;
[[gnu::weak]] extern const char* debug_query_string;
[[gnu::weak]] Planner standard_planner;
[[gnu::weak]] void* copyObjectImpl(const void* node);
[[gnu::weak]] void ResetPlanCache();
[[gnu::weak]] void InvalidateSystemCaches();
[[gnu::weak]] void PushActiveSnapshot(void* snapshot);
[[gnu::weak]] void PopActiveSnapshot();
[[gnu::weak]] void* GetCatalogSnapshot(uint32_t catalog);
[[gnu::weak]] void* RegisterSnapshot(void* snapshot);
[[gnu::weak]] void UnregisterSnapshot(void* snapshot);
[[gnu::weak]] void* AllocSetContextCreateInternal(void* parent, const char* name, size_t least, size_t first,
                                                  size_t most);
[[gnu::weak]] void MemoryContextSetParent(void* memory, void* parent);
[[gnu::weak]] void* GetMemoryChunkContext(void* chunk);  // Up to version 15, it is the word before.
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

void NoteTable(void* planner, uint32_t table, bool with_children, void* /*facts*/) {
  if (!with_children || began_after == kNoReader) return;
  ++parents_planned;
  NoteChildrenOf(table, planner);
}

void* Plan(void* query, const char* text, int options, void* parameters) {
  constexpr int kMostTries = 10;  // Each keeps its memory until the statement ends.
  if (began_after == kNoReader || !ActiveSnapshotSet())
    return standard_planner(query, text, options, parameters);
  // The planner writes on its query.
  void* const unplanned = copyObjectImpl(query);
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
    if (!stale || RunsUnderActiveSnapshot(text) || tries == kMostTries) {
      // PostgreSQL may store it, as if it were made after all that has been heard.
      if (parameters == nullptr && (stale || SharedInvalidMessageCounter != heard_by_planner))
        ResetPlanCache();
      NoteSourceOf(plan, {unplanned, options});
      return plan;
    }
    query = copyObjectImpl(unplanned);
  }
}

struct StartingQuery {  // The start of QueryDesc, from executor/execdesc.h.
  int operation;
  void* plan;
  const char* text;
  std::array<void*, 3> snapshots_and_receiver;
  void* parameters;
  std::array<void*, 3> environment_options_and_columns;
  void** executor;
};

// Null if no plan can have the children of the active snapshot.
void* PlanAgain(const StartingQuery& query, int flags) {
  constexpr int kGoesBack = 4 | 8;  // From executor/executor.h, where the bit depends on the version.
  constexpr int kScroll = 2;        // From nodes/parsenodes.h.
  const PlanSource source = SourceOf(query.plan);
  // An extension that plans tables in its own way may rely on its hook around the planner.
  if (source.query == nullptr || get_relation_info_hook != NoteTable) return nullptr;
  const int options = source.options | ((flags & kGoesBack) != 0 ? kScroll : 0);
  // Replay shows a commit to snapshots before it tells sessions what has changed.
  for (void (*catch_up)() : {AcceptInvalidationMessages, InvalidateSystemCaches}) {
    catch_up();
    void* const plan = Plan(copyObjectImpl(source.query), query.text, options, query.parameters);
    if (!LacksChild(plan)) return plan;
  }
  return nullptr;
}

void (*next_start)(void* query, int flags) = nullptr;

// An attachment locks nothing that a plan reads, so it can come between the plan and its snapshot.
void StartFreshPlan(void* description, int flags) {
  auto& query = *static_cast<StartingQuery*>(description);
  if (!CatalogsMayBeNewer() || !LacksChild(query.plan)) return next_start(description, flags);
  // A function may start the same stale plan for each row, so the new one is freed with its run.
  constexpr size_t kBlock = 8192;
  void* const memory = AllocSetContextCreateInternal(CurrentMemoryContext, "new plan", 0, kBlock, kBlock);
  void* const outer = std::exchange(CurrentMemoryContext, memory);
  void* const plan = PlanAgain(query, flags);
  CurrentMemoryContext = outer;
  if (plan == nullptr) FailAsConflict("changed the parts of a table");
  query.plan = plan;
  next_start(description, flags);
  MemoryContextSetParent(
      memory, &GetMemoryChunkContext != nullptr ? GetMemoryChunkContext(query.executor) : query.executor[-1]);
}

// The hook for a query's start goes around those of the preloaded extensions, so that they see the plan that
// runs.
void* HookAndPlan(void* query, const char* text, int options, void* parameters) {
  if (next_start == nullptr) next_start = std::exchange(ExecutorStart_hook, StartFreshPlan);
  return Plan(query, text, options, parameters);
}

// No extension is loaded yet, so each will call these from its own hooks.
[[gnu::constructor]] void InstallPlannerHooks() {
  if (&planner_hook == nullptr) return;
  planner_hook = HookAndPlan;
  get_relation_info_hook = NoteTable;
}

}  // namespace
}  // namespace pgdiode
