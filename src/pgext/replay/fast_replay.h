// Speeds up the replay of tables and indexes. docs/internals/extension.md has the design.
// It needs PostgreSQL 15 or later.
//
// PostgreSQL's own functions still apply every record, in order. We write nothing to shared memory.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode::replay {

// Why fast replay cannot use this server's WAL reader, or null.
const char* FindObstacle();

// Has `redo` replay the reader's current record, after any leaf inserts that were taken from before it.
// `before_each` is called before each of those, and before that record.
void RedoFast(XLogReaderState* reader, RedoFunction redo, RedoFunction before_each);

#if PG_VERSION_NUM >= 150000
// The record whose pages recovery_prefetch is asking for, if it is. Null in any other process than replay's.
const DecodedXLogRecord* NewestDecodedRecord();
#endif

}  // namespace pgdiode::replay
