// Decides whether a standby gets the library of postgres/replay, which speeds up its replay.
#pragma once

#include <string_view>

#include "base/disk.h"

namespace pgdiode {

// The library's bytes, if it fits the server in `bin_dir`. Otherwise the error says why replay will be
// slower, which is the only harm.
Result<std::string_view> FastReplayLibrary(const Path& bin_dir, int major);

}  // namespace pgdiode
