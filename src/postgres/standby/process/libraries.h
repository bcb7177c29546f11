// The libraries of this directory, as bytes inside our own program. So they are wherever it is.
#pragma once

#include <string_view>

namespace pgdiode {

// Empty if that major version's headers were absent from the build.
std::string_view CarriedReplayLibrary(int major);

}  // namespace pgdiode
