// The checks of a restore drill.
#pragma once

#include "past/restore/past_server.h"

namespace pgdiode {

// Reads all of the snapshot, and every table of the restored server. Returns a sentence on what was checked,
// or fails with the first fault.
Result<std::string> CheckRestore(const RestorePlan& plan, RestoreSource& source, const PastServer& server,
                                 const OnRestoreProgress& progress, const std::stop_token& stop);

}  // namespace pgdiode
