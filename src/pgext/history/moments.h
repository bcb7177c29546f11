// Where the moments at which the keeper read the plant lie for this mirror and this query. The vault can be
// ahead of replay, or beyond a fork at which the mirror has halted, and a snapshot can be older than both.
#pragma once

#include "pgext/history/tables.h"

namespace pgdiode::kept {

// The time of the last replayed commit. No statement can see a retention that ran later.
int64 PlantsClock();

// Whether it is proven to be of the history that this mirror serves, though replay may have yet to reach it.
// 0.6.0 recorded nothing to tell by, so its moments pass.
bool IsOfServedHistory(const HistoryIndex::Moment& moment);

// Marks the entries that were read at a moment which the active snapshot does not see. If there is such a
// moment, the cut goes back to the first day that the plant must still have.
void KeepToSnapshot(HistoryIndex& index, int64 plant_keeps);

}  // namespace pgdiode::kept
