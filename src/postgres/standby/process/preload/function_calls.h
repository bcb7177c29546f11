// When a function is held to the snapshot: as it is looked up, and at each call that may compile it anew.
#pragma once

#include <cstdint>

namespace pgdiode {

// The active snapshot as a volatile function, DO or CALL began, or null. Under READ COMMITTED their
// statements are planned under it, but run under new ones.
[[gnu::visibility("hidden")]] inline const void* callers_snapshot = nullptr;

// Call as PostgreSQL asks whether a plan may execute it.
[[gnu::visibility("hidden")]] void BeforeExecuting(uint32_t function);

// Call before each run of a query. A later statement may have stored a plan that has inlined a function which
// the query's snapshot does not see. It is then planned again, and so checked.
[[gnu::visibility("hidden")]] void DropNewerPlans();

// It counts the functions that were looked up for a plan that will run under a new snapshot.
[[gnu::visibility("hidden")]] uint64_t FunctionsPlanned();
// Whether one of those, from the number `first` on, has been replaced since the snapshot `older`. It raises
// an error if another is gone too, since the query could not be planned again.
[[gnu::visibility("hidden")]] bool FunctionsChangedSince(void* older, uint64_t first);

}  // namespace pgdiode
