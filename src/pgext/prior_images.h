// full_page_writes, done by the standby: it keeps an image of each page as it first changes that page after a
// waypoint. The mirror takes the images from the WaypointBoard.
#pragma once

#include "pagestore/waypoint_board.h"
#include "pgext/compat/server.h"

namespace pgdiode {

// All of these are for the startup process.

// From now on, it keeps images of pages that are no newer than `waypoint`, for the records that end after
// `logged_to`. Once `owes_from` images wait in the ring, it leaves what it can to late_images.h.
void LogImagesSince(WaypointBoard& board, XLogRecPtr waypoint, XLogRecPtr logged_to,
                    uint64 owes_from = UINT64_MAX);

// Call before each record is applied, in the WAL's order.
void LogPriorImages(XLogReaderState* reader);

}  // namespace pgdiode
