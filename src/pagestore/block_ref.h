// The standby's library includes this too, and links with nothing but the C library. So all of it is inline.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace pgdiode {

// In the data directory. docs/internals/page-map.md has the format.
inline constexpr const char* kPageMapName = "pgdiode.pagemap";

// Names a block of the page map's file and what it must hold. Since the checksum is kept outside the block, a
// lost or misplaced write is detected just as rot is.
struct alignas(uint64_t) BlockRef {
  static constexpr size_t kBytes = 4096;

  uint32_t number = 0;  // 0 for a block of zeros, which is not stored.
  uint32_t crc = 0;

  explicit operator bool() const { return number != 0; }
  bool operator==(const BlockRef&) const = default;
};

static_assert(std::endian::native == std::endian::little, "blocks hold arrays as they are in memory");

}  // namespace pgdiode
