// The standby's library includes this too, and links with nothing but the C library.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace pgdiode {

inline constexpr size_t kChecksumOffset = 8;  // In a page's header.

// Of a page of 8 kB. The format is that of storage/checksum_impl.h: a variant of FNV-1a over 32 columns of
// words.
inline uint16_t PageChecksum(const void* page, uint32_t block) {
  using Row = std::array<uint32_t, 32>;
  Row sums = {0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
              0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
              0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
              0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756};
  const auto mix = [&](const Row& row) {
    for (size_t column = 0; column < row.size(); ++column) {
      const uint32_t word = sums[column] ^ row[column];
      sums[column] = word * 16777619 ^ word >> 17;
    }
  };
  for (size_t at = 0; at < 8192; at += sizeof(Row)) {
    Row row;
    __builtin_memcpy(row.data(), static_cast<const char*>(page) + at, sizeof row);
    if (at == 0) __builtin_memset(reinterpret_cast<char*>(row.data()) + kChecksumOffset, 0, sizeof(uint16_t));
    mix(row);
  }
  mix({});
  mix({});
  for (const uint32_t sum : sums) block ^= sum;
  return static_cast<uint16_t>(block % 65535 + 1);
}

// A page of zeros needs none.
inline bool FailsChecksum(const void* page, uint32_t block) {
  static constexpr std::array<char, 8192> kZeros{};
  uint16_t stored = 0;
  __builtin_memcpy(&stored, static_cast<const char*>(page) + kChecksumOffset, sizeof stored);
  return stored != 0 ? stored != PageChecksum(page, block)
                     : __builtin_memcmp(page, kZeros.data(), kZeros.size()) != 0;
}

}  // namespace pgdiode
