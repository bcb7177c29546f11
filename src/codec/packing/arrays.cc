#include "codec/packing/arrays.h"

#include "codec/packing/index_tuple.h"
#include "codec/packing/plan.h"
#include "codec/packing/record_parts.h"

namespace pgdiode::packing {
namespace {

constexpr size_t kMultiInsertHeaderBytes = 7;  // From PostgreSQL's access/heapam_xlog.h.
constexpr size_t kMinRows = 4;
constexpr size_t kMinWidth = 8;

// Whether rows of this width resemble each other, even far apart. If items differ in size, they do not.
bool Repeats(ByteView bytes, size_t width) {
  if (width < kMinWidth || width > Plan::kMaxWidth || bytes.size() < kMinRows * width) return false;
  const size_t rows = bytes.size() / width;
  const size_t compared = std::min<size_t>(width, 32);
  const uint8_t* middle = &bytes[rows / 2 * width];
  for (const size_t row : {size_t{0}, rows / 4, rows - 2}) {
    size_t same = 0;
    for (size_t i = 0; i < compared; ++i) same += bytes[row * width + i] == middle[i];
    if (same * 5 < compared * 2) return false;
  }
  return true;
}

void FindInImage(ByteView image, size_t at, std::vector<Array>& arrays) {
  const auto [items, upper, special, hole] = ReadPageBounds(image);
  if (items < kMinRows) return;
  arrays.push_back({at + PageBounds::kHeaderBytes, PageBounds::kPointerBytes, items});

  // One item gives the width, and where rows begin: a B-tree's shorter high key may lie at either end.
  for (const size_t item : {items / 2, items - 1}) {
    const auto pointer = Field<uint32_t>(image, PageBounds::kHeaderBytes + item * PageBounds::kPointerBytes);
    const size_t offset = pointer & 0x7FFF;
    const size_t width = Align(pointer >> 17);
    if (width == 0 || offset < upper || offset >= special) continue;
    const size_t first = upper + (offset - upper) % width;
    if (!Repeats(image.subspan(first - hole, special - first), width)) continue;
    arrays.push_back({at + first - hole, width, (special - first) / width});
    return;
  }
}

void FindInData(ByteView data, size_t at, std::vector<Array>& arrays) {
  const size_t as_heap_tuples = Align(kMultiInsertHeaderBytes + Field<uint16_t>(data, 0), 2);
  const size_t as_index_tuples = Field<uint16_t>(data, IndexTuple::kInfoAt) & IndexTuple::kSizeMask;
  for (const size_t width : {as_heap_tuples, as_index_tuples}) {
    if (!Repeats(data, width)) continue;
    arrays.push_back({at, width, data.size() / width});
    return;
  }
}

}  // namespace

std::vector<Array> FindArrays(ByteView record) {
  std::vector<Array> arrays;
  DecodedRecord parts;
  if (!SplitRecord(record, parts)) return arrays;
  for (const BlockReference& block : parts) {
    const ByteView image = parts.ImageOf(block);
    const ByteView data = parts.DataOf(block);
    FindInImage(image, image.data() - record.data(), arrays);
    FindInData(data, data.data() - record.data(), arrays);
  }
  return arrays;
}

}  // namespace pgdiode::packing
