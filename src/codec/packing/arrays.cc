#include "codec/packing/arrays.h"

#include "codec/packing/plan.h"

namespace pgdiode::packing {
namespace {

// From PostgreSQL's access/xlogrecord.h, storage/bufpage.h, access/itup.h and access/heapam_xlog.h.
constexpr uint8_t kMaxBlockId = 32;
constexpr uint8_t kShortDataId = 255, kLongDataId = 254, kOriginId = 253, kTopXidId = 252;
constexpr uint8_t kHasImage = 0x10, kSameRelation = 0x80;
constexpr uint8_t kImageHasHole = 0x01;
constexpr size_t kDataPageHeaderBytes = 24;
constexpr size_t kLowerAt = 12, kUpperAt = 14, kSpecialAt = 16, kPageSizeAt = 18;
constexpr size_t kLinePointerBytes = 4;
constexpr size_t kIndexTupleSizeAt = 6;
constexpr size_t kMultiInsertHeaderBytes = 7;

constexpr size_t kMinRows = 4;
constexpr size_t kMinWidth = 8;

struct Block {
  size_t image_bytes = 0;
  size_t data_bytes = 0;
};

// Reads the block references, and moves `at` to the first one's payload. A compressed image with a hole has
// a longer header. The flags for that differ between versions, so the caller tries both ways.
std::vector<Block> ReadBlocks(ByteView record, bool compressed, size_t& at) {
  std::vector<Block> blocks;
  size_t payload = 0;
  for (at = kRecordHeaderBytes; at + payload < record.size() && blocks.size() <= kMaxBlockId + 1;) {
    const uint8_t id = record[at];
    if (id == kShortDataId || id == kLongDataId) {
      payload += id == kShortDataId ? Field<uint8_t>(record, at + 1) : Field<uint32_t>(record, at + 1);
      at += id == kShortDataId ? 2 : 5;
      break;
    }
    if (id == kOriginId || id == kTopXidId) {
      at += id == kOriginId ? 3 : 5;
      continue;
    }
    if (id > kMaxBlockId) return {};
    const auto flags = Field<uint8_t>(record, at + 1);
    Block block{.data_bytes = Field<uint16_t>(record, at + 2)};
    at += 4;
    if (flags & kHasImage) {
      block.image_bytes = Field<uint16_t>(record, at);
      at += compressed && (Field<uint8_t>(record, at + 4) & kImageHasHole) ? 7 : 5;
    }
    at += (flags & kSameRelation) ? 4 : 16;
    payload += block.image_bytes + block.data_bytes;
    blocks.push_back(block);
  }
  if (at + payload != record.size()) return {};
  return blocks;
}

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
  const size_t lower = Field<uint16_t>(image, kLowerAt);
  const size_t upper = Field<uint16_t>(image, kUpperAt);
  const size_t special = Field<uint16_t>(image, kSpecialAt);
  const size_t page_bytes = Field<uint16_t>(image, kPageSizeAt) & 0xFF00;
  const size_t hole = page_bytes - image.size();
  if (lower < kDataPageHeaderBytes + kMinRows * kLinePointerBytes || lower > upper || upper > special ||
      special > page_bytes || (hole != 0 && hole != upper - lower)) {
    return;
  }
  const size_t items = (lower - kDataPageHeaderBytes) / kLinePointerBytes;
  arrays.push_back({at + kDataPageHeaderBytes, kLinePointerBytes, items});

  // One item gives the width, and where rows begin: a B-tree's shorter high key may lie at either end.
  for (const size_t item : {items / 2, items - 1}) {
    const auto pointer = Field<uint32_t>(image, kDataPageHeaderBytes + item * kLinePointerBytes);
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
  const size_t as_index_tuples = Field<uint16_t>(data, kIndexTupleSizeAt) & 0x1FFF;
  for (const size_t width : {as_heap_tuples, as_index_tuples}) {
    if (!Repeats(data, width)) continue;
    arrays.push_back({at, width, data.size() / width});
    return;
  }
}

}  // namespace

std::vector<Array> FindArrays(ByteView record) {
  size_t at = 0;
  std::vector<Block> blocks = ReadBlocks(record, false, at);
  if (blocks.empty()) blocks = ReadBlocks(record, true, at);
  std::vector<Array> arrays;
  for (const Block& block : blocks) {
    FindInImage(record.subspan(at, block.image_bytes), at, arrays);
    at += block.image_bytes;
    FindInData(record.subspan(at, block.data_bytes), at, arrays);
    at += block.data_bytes;
  }
  return arrays;
}

}  // namespace pgdiode::packing
