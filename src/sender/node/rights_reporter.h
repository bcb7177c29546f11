#pragma once

#include "base/task.h"
#include "sender/sender.h"

namespace pgdiode {

// A task that tells the mirrors who may read what on the plant: what changes at once, and all of it each
// minute.
Task::Step ReportRights(Sender& sender, const PrimaryConfig& config);

}  // namespace pgdiode
