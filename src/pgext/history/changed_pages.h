// Replay notes where it has added and removed rows, so that a scan of history need not read the other pages.
// The notes lie in shared memory, and begin anew with each start. Places are shared by hash, which can only
// make a page pass for changed.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode::kept {

// For the postmaster. False if this server keeps no history, and so takes no notes.
bool KeepChangedPages();
// Call before a record is replayed: the first of this start, and each of the two heap managers'.
void NoteFirstRecord(XLogReaderState* reader);
void NoteChangedPages(XLogReaderState* reader);

// Whether the notes have all changes after that position.
bool AreChangesNotedAfter(XLogRecPtr position);
// The end of the last record that has done so, or a later position. `range` is one of PageDays::kRangePages.
XLogRecPtr LastChangeOf(Oid file);
XLogRecPtr LastChangeOf(Oid file, BlockNumber range);
XLogRecPtr LastDeleteFrom(Oid file, BlockNumber range);
XLogRecPtr LastUpdateIn(Oid file, BlockNumber range);

// Zeros that all of the server's processes share. Call it as the extension is loaded.
void* MapSharedZeros(size_t bytes);

}  // namespace pgdiode::kept
