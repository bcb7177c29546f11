// A start at a waypoint replays records of files that a later record has already cut short or removed. So
// replay journals each such file's length first, and that start makes the file as long again.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Call before each record is replayed. If the record truncates or drops relations, it returns once their
// lengths and all images so far are durable, or no waypoint needs them.
void LogRemovedFiles(XLogReaderState* reader);

// A start at a checkpoint meets such files too, and after a promotion the WAL may lack their images. All redo
// functions bear a missing page, except that of BRIN. So this leaves a record of BRIN out if its first page
// is missing. PostgreSQL then fails unless a later record removes that page.
void RedoBrin(XLogReaderState* reader, RedoFunction redo);

}  // namespace pgdiode
