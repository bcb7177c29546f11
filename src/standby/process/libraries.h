// The libraries of src/pgext, as bytes inside our own program. So they are wherever it is.
#pragma once

#include <string_view>

#include "base/result.h"

namespace pgdiode {

// For LD_PRELOAD. It fits any version of PostgreSQL.
std::string_view ShimLibrary();
// The same for a hub. It only watches allocations.
std::string_view HubShimLibrary();

// For shared_preload_libraries. Fails if the build found no headers of that major version.
Result<std::string_view> ExtensionLibrary(int major);

// The path by which a standby finds the extension.
inline constexpr const char* kExtensionPath = "/proc/self/fd/4";

}  // namespace pgdiode
