#pragma once

#include "past/restore/past_server.h"
#include "past/restore/unpacking.h"

namespace pgdiode {

// Writes the database as it was at the plan's stop into `out`, which must be missing or empty. The result is
// a data directory that was shut down cleanly, on a new timeline, and needs nothing of pgdiode's. After a
// failure `out` is empty, and after a crash PostgreSQL refuses it or completes the same recovery.
Result<> WritePlainDirectory(const RestorePlan& plan, RestoreSource& source, const Path& out,
                             const StandbyConfig& standby, const OnRestoreProgress& progress,
                             const std::stop_token& stop);

// The same database, only for a patch to be laid over by the result.
Result<std::unique_ptr<PassUnpacker>> WriteBasisOfPatch(const RestorePlan& plan, RestoreSource& source,
                                                        const Path& out, const StandbyConfig& standby,
                                                        const OnRestoreProgress& progress,
                                                        const std::stop_token& stop);

}  // namespace pgdiode
