// Clears away what a program has left in a directory. An operator may have made that directory a link to, or
// the mount point of, a disk that holds other files. So a sweep goes by the names that the program can make,
// and follows no link among them.
#pragma once

#include <functional>
#include <regex>

#include "base/disk.h"

namespace pgdiode {

// The entries whose whole name matches `ours`. There are none if the directory is missing.
Result<std::vector<Path>> OwnEntries(Disk& disk, const Path& directory, const std::regex& ours);

// Removes those of them that are not `wanted`.
Result<> Sweep(Disk& disk, const Path& directory, const std::regex& ours,
               const std::function<bool(const Path&)>& wanted = {});

}  // namespace pgdiode
