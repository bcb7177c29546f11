// The standby's library includes this too, and links with nothing but the C library.
#pragma once

#include <cstdint>

namespace pgdiode {

// Two bytes stand for each page of a relation. The low 15 bits are a hash of its LSN, or one of the first two
// of these. A page's own checksum ties the rest of it to that LSN and to its place.
using PageTag = uint16_t;
inline constexpr PageTag kZeroTag = 0;
inline constexpr PageTag kUnlearnedTag = 1;  // Any page that PostgreSQL accepts, until one has been seen.
inline constexpr PageTag kNotAllVisible = 0x8000;  // The visibility map must not say otherwise.

inline PageTag TagOfLsn(uint64_t lsn) {
  return static_cast<PageTag>(2 + ((lsn * 0x9E3779B97F4A7C15) >> 32) % (kNotAllVisible - 2));
}

}  // namespace pgdiode
