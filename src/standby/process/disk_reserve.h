#pragma once

#include <algorithm>
#include <cstdint>

namespace pgdiode {

// A standby that runs out of disk dies, so this much is left to it. All else that grows stops short of it.
inline uint64_t DiskReserve(uint64_t capacity) { return std::min<uint64_t>(512 << 20, capacity / 20); }

}  // namespace pgdiode
