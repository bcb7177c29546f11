// An index-only scan trusts a page of the visibility map only if the page has gained no bit lately: see
// index_only_scans.h. From PostgreSQL 17.11 and 18.6 on, the page's LSN does not tell that, because a record
// that clears a bit stamps the page too, and may bring an image of it.
//
// So replay compares the page before and after each such record, and notes in shared memory the stamps that
// added no bit. A note that is missing or overwritten only makes a scan look at the table.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode::replay {

// Replays a record by calling `redo`.
void RedoNotingClears(XLogReaderState* reader, RedoFunction redo);

#if PG_VERSION_NUM >= 190000
// Call after replaying a record. If the plant's map had lost a bit already, as by a bad page, the record that
// changes the table names no page of the map. PostgreSQL 19 then leaves the standby's bit set, and index-only
// scans would show dead rows. This clears it, as earlier versions do.
void ClearBitsOfChangedPages(XLogReaderState* reader);
#endif

// An LSN after which the pinned page of a map had gained no bit when its own LSN was `stamp`.
XLogRecPtr LastBitSetAt(Buffer map, XLogRecPtr stamp);

}  // namespace pgdiode::replay
