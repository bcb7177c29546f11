#pragma once

namespace pgdiode {

// In the server's data directory, with a file for each historian and role. See past_refusals.h. The
// supervisor carries it over to each new data directory.
inline constexpr const char* kHubRefusalsDirectory = "refusals";

}  // namespace pgdiode
