// Reaches a standby that another process of the same user runs.
#pragma once

#include "base/disk.h"
#include "primary/connection.h"

namespace pgdiode {

// A note in the standby's private subdirectory, with the superuser that last logged in. Replay may be far
// from the one that the plant now names.
inline constexpr const char* kSuperuserNote = "superuser";

// Returns a function that opens a session in a database, as OpenOwnSession() does.
Result<std::function<Result<Connection>(const std::string&)>> ConnectToRunningStandby(const Path& pgdata);

}  // namespace pgdiode
