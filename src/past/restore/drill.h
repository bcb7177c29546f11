// The two halves of a restore drill that a plain restore lacks: choosing a moment, and checking the result.
#pragma once

#include "past/restore/past_server.h"

namespace pgdiode {

// A moment of the vault, with each that can be named equally likely.
Result<RestorePlan> DrawMoment(Vault& vault, uint64_t seed);

// Reads all of the snapshot, and every table of the restored server. Returns a sentence on what was checked,
// or fails with the first fault.
Result<std::string> CheckRestore(const RestorePlan& plan, RestoreSource& source, const PastServer& server,
                                 const OnRestoreProgress& progress, const std::stop_token& stop);

}  // namespace pgdiode
