// A short B-tree tuple, as whole words. From PostgreSQL's access/itup.h and access/nbtree.h.
#pragma once

#include "codec/packing/flat_wal.h"

namespace pgdiode::packing {

// Where a row lies in its table.
struct TupleId {
  uint32_t block = 0;
  uint16_t offset = 0;

  bool operator==(const TupleId&) const = default;
};

struct IndexTuple {
  static constexpr size_t kHeaderBytes = 8;
  static constexpr size_t kMaxWords = 8;
  static constexpr size_t kInfoAt = 6;
  static constexpr uint16_t kSizeMask = 0x1FFF;

  // Whether a tuple with this `info` can be held here.
  static bool Fits(uint16_t info) {
    const size_t size = info & kSizeMask;
    return size % 8 == 0 && size >= kHeaderBytes && size <= kHeaderBytes + 8 * kMaxWords;
  }

  // Of a tuple that Fits().
  static TupleId IdOf(const uint8_t* bytes) {
    const ByteView header(bytes, kHeaderBytes);
    return {std::rotl(Field<uint32_t>(header, 0), 16), Field<uint16_t>(header, 4)};
  }
  static uint16_t InfoOf(const uint8_t* bytes) { return Field<uint16_t>({bytes, kHeaderBytes}, kInfoAt); }
  static size_t WordsOf(uint16_t info) { return (info & kSizeMask) / 8 - 1; }
  static uint64_t WordOf(const uint8_t* bytes, size_t word) {
    return Field<uint64_t>({bytes + kHeaderBytes + 8 * word, 8}, 0);
  }

  size_t size() const { return info & kSizeMask; }
  size_t words() const { return WordsOf(info); }

  void Read(const uint8_t* bytes) {
    id = IdOf(bytes);
    info = InfoOf(bytes);
    for (size_t word = 0; word < words(); ++word) Store(&key[word], WordOf(bytes, word));
  }
  void Write(uint8_t* bytes) const {
    Store(bytes, uint64_t{info} << 48 | uint64_t{id.offset} << 32 | std::rotl(id.block, 16));
    for (size_t word = 0; word < words(); ++word) Store(bytes + kHeaderBytes + 8 * word, key[word]);
  }

  TupleId id;
  uint16_t info = kHeaderBytes;  // The size, and flags.
  std::array<uint64_t, kMaxWords> key{};
};

}  // namespace pgdiode::packing
