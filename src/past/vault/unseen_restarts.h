// A plant that is restored to a point beyond a vault's end simply continues that vault's period. Its WAL
// shows only that the primary has restarted, and the history that it has abandoned may never cross. So
// between the commits around a restart, a time is the period's only if one run of the sender looked before it
// and went on after it.
#pragma once

#include "past/vault/coverage.h"

namespace pgdiode::vault {

// If the plant may have been in another history at `time`, the next time at which it was seen in the cover's.
Result<std::optional<WallTime>> EndOfUnseenRestart(const Cover& cover, WallTime time);
RestoreRefusal RefuseUnseenRestart(WallTime time, Lsn stop, WallTime until);

}  // namespace pgdiode::vault
