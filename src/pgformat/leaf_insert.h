// The commonest record in a historian's WAL: one small tuple goes into a leaf of a B-tree.
//
// It is a header, a reference to one block, and the sizes of what follows: the tuple and its place.
//
//      0  length      4  transaction   8  previous record   16  kind, resource manager   20  CRC
//     24  block id   25  flags        26  tuple's size      28  file                     40  block number
//     44  "main data follows"         45  its size, 2       46  tuple                   end  place
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>

#include "pgformat/format.h"

namespace pgdiode::replay {

struct LeafInsert {
  static constexpr size_t kTupleOffset = 46;
  static constexpr uint8_t kMainForkWithData = pg::kMainForknum | pg::kBkpblockHasData;

  size_t record_bytes() const { return kTupleOffset + tuple_bytes + sizeof place; }

  uint64_t previous;
  uint32_t transaction;
  uint32_t crc;                  // As the record claims it.
  std::array<uint32_t, 3> file;  // Tablespace, database and number.
  uint32_t block;
  uint16_t place;
  uint16_t tuple_bytes;
  alignas(8) std::array<char, 48> tuple;
};

// Whether `wal` begins with a whole record of exactly that form. If so, `insert` has it.
inline bool ParseLeafInsert(std::span<const uint8_t> wal, LeafInsert& insert) {
  const auto load = [&](size_t offset, auto& value) { std::memcpy(&value, &wal[offset], sizeof value); };
  if (wal.size() < LeafInsert::kTupleOffset || wal[17] != pg::kRmBtreeId ||
      wal[16] != pg::kXlogBtreeInsertLeaf || wal[24] != 0 || wal[25] != LeafInsert::kMainForkWithData ||
      wal[44] != pg::kXlrBlockIdDataShort || wal[45] != sizeof insert.place)
    return false;
  uint32_t length = 0;
  load(0, length);
  load(26, insert.tuple_bytes);
  if (insert.tuple_bytes == 0 || insert.tuple_bytes > insert.tuple.size() ||
      length != insert.record_bytes() || length > wal.size())
    return false;
  load(4, insert.transaction);
  load(8, insert.previous);
  load(20, insert.crc);
  load(28, insert.file);
  load(40, insert.block);
  load(length - sizeof insert.place, insert.place);
  std::memcpy(insert.tuple.data(), &wal[LeafInsert::kTupleOffset], insert.tuple_bytes);
  return true;
}

}  // namespace pgdiode::replay
