// PostgreSQL plans a query by the newest bounds, constraints and states of chunks, and then reads rows as of
// its snapshot. A hub's statement keeps one snapshot for several queries, so a later one could be planned to
// pass over the place where that snapshot has a row. The same statement on the plant is planned at its start.
//
// Whatever changes how a table must be planned has to tell the plant's sessions, so its commit names the
// tables. A hub's query fails if such a commit is later than the snapshot and names one of the query's
// tables, unless all the tables that it names still have the snapshot's rows.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Call before a commit's record is replayed.
void NoteReplannedTables(XLogReaderState* reader);

// Call once a query is planned, if its snapshot may be older than the plan.
void RefuseMovedRows(List* range_table);

}  // namespace pgdiode
