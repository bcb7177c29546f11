// XLOG_HEAP2_VISIBLE sets a bit in the visibility map, and PD_ALL_VISIBLE on the table's page. No scan of a
// hot standby trusts that flag, and later records clear the bit by flags of their own. So a mirror replays
// only the map's half, and a vacuum of cold pages reads and writes none of them.
//
// Such files must never serve a primary with their maps: it would not clear a bit whose page lacks the flag.
// docs/internals/vacuums.md has the rest.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

inline constexpr int kTableBlockOfVisible = 1;

// Whether the reader's record is one of which only the map's half is replayed.
bool SetsOnlyMapBit(XLogReaderState* reader);
#if PG_VERSION_NUM >= 150000
bool SetsOnlyMapBit(const DecodedXLogRecord& record);
#endif

// Replays such a record.
void RedoMapBit(XLogReaderState* reader);

}  // namespace pgdiode
