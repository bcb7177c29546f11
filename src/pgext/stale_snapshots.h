// The sessions' side of readers/rebuild_guard.h. A statement fails if its transaction has opened a relation
// that was rebuilt since its snapshot was taken. PostgreSQL itself says what the snapshot sees, so it does
// not matter where that came from. The same checks serve withheld_pages.h and outlived_sessions.h.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Replay was this far before the transaction began, and before any whose snapshot it has imported.
inline constexpr XLogRecPtr kNoReader = UINT64_MAX;
inline XLogRecPtr began_after = kNoReader;

// Call as a reader's session reads a command outside a transaction.
void NoteTransactionMayBegin();

// Whether the active snapshot shows what that transaction has committed.
bool SnapshotSees(TransactionId commit);

// Each of these raises an error if the statement could give another answer than the plant.
void CheckRangeTable(List* range_table);
void CheckStartedQuery();  // Only then has a stored plan locked its indexes.
void CheckRunQuery();
void CheckFunctionCall(Oid function);  // A client can call one with no query.
void CheckWithheld();

// The planner drops a join, or takes only its first match, on the word of a unique index that it never scans.
// This withdraws that word for an index that is too new, since a snapshot may still show duplicates.
void DistrustNewUniqueIndexes(PlannerInfo& planner, const RelOptInfo& table);

// Ends the session if its caches may hold rows of a catalog's withheld page. CheckWithheld() does so too.
void EndIfCachedWithheld();

// Call before each statement. See BulletinPage::closed.
void EndIfBegunWhileClosed();

// Whether the active snapshot is too old for a rebuild of any relation. It reads no catalog.
bool AnyWasRebuilt();
// Turns the error that is being raised into 40001.
int DescribeRebuildConflict();

}  // namespace pgdiode
