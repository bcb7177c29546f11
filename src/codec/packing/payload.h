// What zstd is given, with hints at where its statistics change.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace pgdiode::packing {

struct Payload {
  Bytes bytes;
  std::vector<size_t> block_ends;  // Each block has its own Huffman code.
  size_t cheap_bytes = 0;          // Of the input, in tables whose rows cost only a few bytes each.
  size_t own_block_bytes = 0;      // A column that should pack to this much gets a block to itself.

  // Seven bits to a byte, lowest first.
  void Varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<uint8_t>(value | 0x80));
    bytes.push_back(static_cast<uint8_t>(value));
  }
  void EndBlock() {
    if (block_ends.empty() || block_ends.back() != bytes.size()) block_ends.push_back(bytes.size());
  }
};

// Reads at most five bytes, so the result is below 2^35.
inline uint64_t ReadVarint(ByteReader& in) {
  uint64_t value = 0;
  for (int shift = 0; shift < 35; shift += 7) {
    const uint64_t byte = in.U8();
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

}  // namespace pgdiode::packing
