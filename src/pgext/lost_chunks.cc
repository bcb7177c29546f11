#include "pgext/lost_chunks.h"

#include "pgext/stale_snapshots.h"

namespace pgdiode {
namespace {

bool IsLostChunk() {
  if (geterrcode() != ERRCODE_DATA_CORRUPTED) return false;
  MemoryContext before = MemoryContextSwitchTo(TopTransactionContext);
  ErrorData* const error = CopyErrorData();
  const bool lost = error->funcname != nullptr && strcmp(error->funcname, "heap_fetch_toast_slice") == 0;
  FreeErrorData(error);
  MemoryContextSwitchTo(before);
  return lost;
}

// No catalog may be read amid an error, so any rebuild counts. Real damage shows at the next try.
void AtError(void* argument) {
  const auto& watch = *static_cast<const ErrorWatch*>(argument);
  if (!IsLostChunk() || !ActiveSnapshotSet()) return;
  // A function that was given the value may have a newer snapshot.
  const bool kept =
      watch.snapshot != nullptr && watch.transaction_start == GetCurrentTransactionStartTimestamp();
  PushActiveSnapshot(kept ? watch.snapshot : GetActiveSnapshot());
  if (AnyWasRebuilt()) DescribeRebuildConflict();
  PopActiveSnapshot();
}

}  // namespace

void WatchForLostChunks(ErrorWatch& watch) {
  watch = {{error_context_stack, AtError, &watch},
           ActiveSnapshotSet() ? GetActiveSnapshot() : nullptr,
           GetCurrentTransactionStartTimestamp()};
  error_context_stack = &watch.callback;
}

void EndWatch(const ErrorWatch& watch) { error_context_stack = watch.callback.previous; }

}  // namespace pgdiode
