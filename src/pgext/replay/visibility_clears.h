// An index-only scan trusts a page of the visibility map only if the page has gained no bit lately: see
// index_only_scans.h. From PostgreSQL 17.11 and 18.6 on, the page's LSN does not tell that, because a record
// that clears a bit stamps the page too, and may bring an image of it.
//
// So replay compares the page before and after each such record, and notes in shared memory the stamps that
// added no bit. A note that is missing or overwritten only makes a scan look at the table.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode::replay {

// Replays a record by calling `redo`. Use it even if fast replay is off.
void RedoGuardingMaps(XLogReaderState* reader, RedoFunction redo);

// An LSN after which the pinned page of a map had gained no bit when its own LSN was `stamp`.
XLogRecPtr LastBitSetAt(Buffer map, XLogRecPtr stamp);

}  // namespace pgdiode::replay
