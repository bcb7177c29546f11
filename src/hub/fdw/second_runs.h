// Runs a client's query again at a later moment, if a mirror has lost the statement's moment before any row
// has left. See journal/one-moment-for-a-statement.md.
#pragma once

#include "hub/fdw/server.h"

extern "C" {
#include <executor/execdesc.h>
}

namespace pgdiode::hub {

// Whether it is the client's own, and all of it is wanted at once. It must not have begun to run.
bool MayRunAgain(const QueryDesc& query, ScanDirection direction, uint64 count);

// Call it for each function that a query sets up. One whose effects may outlast a rollback ends the tries.
void NoteCallForSecondRun(Oid function);

// Call it before failing because a local table is newer than the snapshot. The next try takes a new one.
void NoteOldSnapshotForSecondRun();

// Takes the place of the run. Each try is a copy of the query, in a subtransaction.
void RunUntilItKeepsItsMoment(QueryDesc& query);

}  // namespace pgdiode::hub
