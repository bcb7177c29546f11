#pragma once

#include <stop_token>

#include "base/disk.h"

namespace pgdiode {

// The standby of a mirror that was killed shuts down by itself, and leaves a stand-in checkpoint if it can
// finish. This waits while one is doing so, for at most as long as a shutdown may take.
void AwaitOrphanedStandby(const Path& pgdata, const std::stop_token& stop);

}  // namespace pgdiode
