// Where PostgreSQL's programs are. An empty `configured` means the usual places. Paths are those inside
// `root`.
#pragma once

#include "base/root_directory.h"

namespace pgdiode {

Result<Path> FindPrograms(const Path& configured, int major, const RootDirectory& root = {});
// As in server_version_num.
Result<int> VersionOfPrograms(const Path& bin_dir, const RootDirectory& root);
// As much of that as can be told before the plant's version is known.
Result<> CheckBinDir(const Path& configured, const RootDirectory& root = {});

// The number that follows `label` in what one of them printed, or 0.
int64_t NumberAfter(const std::string& text, std::string_view label);

}  // namespace pgdiode
