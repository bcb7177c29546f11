// What the library's fopen() and recv() do for readers/rebuild_guard.h.
#pragma once

#include <cstdint>

namespace pgdiode {

// Replay was this far before the transaction began, and before any whose snapshot it has imported.
inline constexpr uint64_t kNoReader = UINT64_MAX;
[[gnu::visibility("hidden")]] inline uint64_t began_after = kNoReader;

// Does nothing unless `path` is of an exported snapshot. False, with errno set, if it must not be opened.
[[gnu::visibility("hidden")]] bool PassOnSnapshotsAge(const char* path, const char* mode);
// Call as a reader's session reads a command outside a transaction.
[[gnu::visibility("hidden")]] void NoteTransactionMayBegin();
// Call before each statement. See BulletinPage::closed.
[[gnu::visibility("hidden")]] void EndIfBegunWhileClosed();
// Raises an error if a reader's transaction may have read a page that is withheld.
[[gnu::visibility("hidden")]] void CheckWithheld();
// Whether the active snapshot is too old for a rebuild of any relation. It reads no catalog.
[[gnu::visibility("hidden")]] bool AnyWasRebuilt();
// Turns the error that is being raised into 40001, for what the plant has done.
[[gnu::visibility("hidden")]] void DescribeConflict(const char* deed);

}  // namespace pgdiode
