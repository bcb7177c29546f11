// Where PostgreSQL's programs are. An empty `configured` means the usual places.
#pragma once

#include "base/disk.h"

namespace pgdiode {

Result<Path> FindPrograms(const Path& configured, int major);
// As in server_version_num.
Result<int> VersionOfPrograms(const Path& bin_dir);
// As much of that as can be told before the plant's version is known.
Result<> CheckBinDir(const Path& configured);

// The number that follows `label` in what one of them printed, or 0.
int64_t NumberAfter(const std::string& text, std::string_view label);

}  // namespace pgdiode
