#pragma once

#include "base/task.h"
#include "sender/sender.h"

namespace pgdiode {

// While nothing is under way, it runs only beside the beacons. So wake it within one of these ticks after a
// commit to a catalog, and when a run begins.
inline constexpr Duration kRightsTick = 100ms;

// A task that tells the mirrors who may read what on the plant: what changes at once, and all of it each
// minute.
Task::Step ReportRights(Sender& sender, const PrimaryConfig& config);

}  // namespace pgdiode
