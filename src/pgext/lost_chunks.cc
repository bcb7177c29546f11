#include "lost_chunks.h"

#include <utility>

#include "server_calls.h"
#include "snapshot_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern pgdiode::ErrorWatch* error_context_stack;
[[gnu::weak]] extern void* CurrentMemoryContext;
[[gnu::weak]] extern void* TopTransactionContext;
[[gnu::weak]] int geterrcode();
[[gnu::weak]] int64_t GetCurrentTransactionStartTimestamp();
[[gnu::weak]] const char** CopyErrorData();
[[gnu::weak]] void FreeErrorData(const char** error);
[[gnu::weak]] void PushActiveSnapshot(void* snapshot);
[[gnu::weak]] void PopActiveSnapshot();
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

bool IsLostChunk() {
  constexpr int kDataCorrupted = 40 | 40 << 6 | 1 << 24;  // SQLSTATE XX001
  constexpr int kRaisedIn = 3;                            // The word in ErrorData, from utils/elog.h.
  if (geterrcode() != kDataCorrupted) return false;
  void* const memory = std::exchange(CurrentMemoryContext, TopTransactionContext);
  const char** const error = CopyErrorData();
  const bool lost = error[kRaisedIn] != nullptr && strcmp(error[kRaisedIn], "heap_fetch_toast_slice") == 0;
  FreeErrorData(error);
  CurrentMemoryContext = memory;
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
  if (AnyWasRebuilt()) DescribeConflict("rebuilt a table or an index");
  PopActiveSnapshot();
}

}  // namespace

void WatchForLostChunks(ErrorWatch& watch) {
  watch = {error_context_stack, AtError, &watch, ActiveSnapshotSet() ? GetActiveSnapshot() : nullptr,
           GetCurrentTransactionStartTimestamp()};
  error_context_stack = &watch;
}

void EndWatch(const ErrorWatch& watch) { error_context_stack = watch.outer; }

}  // namespace pgdiode
