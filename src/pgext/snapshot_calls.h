// On an audit mirror, readers/rebuild_guard.h goes by the start that each transaction shows in
// pg_stat_activity. So a transaction that imports a snapshot shows the start of the one that took it.
#pragma once

namespace pgdiode {

// Call before each fopen(). It does nothing unless `path` is of an exported snapshot. False, with errno set,
// if that must not be opened.
bool PassOnSnapshotsAge(const char* path, const char* mode);

}  // namespace pgdiode
