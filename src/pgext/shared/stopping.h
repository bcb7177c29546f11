// What the mirror and its standby agree on about a stop.
#pragma once

namespace pgdiode {

// A fast shutdown that takes longer becomes an immediate one, even if the mirror has died.
inline constexpr int kLongestShutdownSeconds = 30;

}  // namespace pgdiode
