#pragma once

#include "pagestore/waypoint_board.h"

namespace pgdiode {

// Call before a relation's page with that LSN is written. It returns once the page's image is durable, or no
// waypoint needs it. False, with errno set, if the page must not be written.
bool AwaitImageBeforeWrite(WaypointBoard& board, uint64_t lsn);

}  // namespace pgdiode
