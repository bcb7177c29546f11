// The standby's library includes this too, and links with nothing but the C library.
#pragma once

#include <cstdint>

#include "pagestore/page_checksum.h"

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

// All pages that were never logged, as with wal_level = minimal, have the LSN 0, or 1 in a GiST index. So
// their tags cover the checksum too. A standby with checksums writes no page without giving it a real LSN. Up
// to 0.5.0 these pages had TagOfLsn(), which stands until they are next checked.
inline PageTag TagOfPage(uint64_t lsn, const void* page) {
  uint16_t checksum = 0;
  __builtin_memcpy(&checksum, static_cast<const char*>(page) + kChecksumOffset, sizeof checksum);
  return TagOfLsn(lsn <= 1 ? lsn + checksum * uint64_t{2} : lsn);
}

}  // namespace pgdiode
