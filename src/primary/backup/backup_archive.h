#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/disk.h"
#include "base/result.h"

namespace pgdiode {

// Those that every data directory has, whether or not a copy has files in them.
std::span<const char* const> StandardDirectories();

// Unpacks a base copy that an older release stored as one tar archive. `pgdata` must be missing or empty.
// `next` gives the archive piece by piece, then an empty piece; if it fails, so does this, with that error.
//
// Refuses links, files that do not belong in a backup, and an archive that was cut short. After success,
// everything is on disk and for its owner alone; configuration files are the caller's to write. After a
// failure, the caller removes `pgdata`.
Result<> UnpackBackup(const Path& pgdata, const std::function<Result<Bytes>()>& next);

}  // namespace pgdiode
