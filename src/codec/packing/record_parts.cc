#include "codec/packing/record_parts.h"

#include "codec/packing/flat_wal.h"

namespace pgdiode::packing {
namespace {

constexpr uint8_t kShortDataId = 255, kLongDataId = 254, kOriginId = 253, kTopXidId = 252;
constexpr uint8_t kHasImage = 0x10, kSameRelation = 0x80;
constexpr uint8_t kImageHasHole = 0x01;
constexpr size_t kRelationBytes = 12;
constexpr size_t kLowerAt = 12, kUpperAt = 14, kSpecialAt = 16, kPageSizeAt = 18;

// A compressed image with a hole has a longer header. The flags for that differ between versions, so the
// caller tries both ways.
bool Split(ByteView record, bool compressed, RecordParts& parts) {
  parts.blocks.clear();
  boost::container::static_vector<std::pair<uint16_t, uint16_t>, kMaxBlockId + 1> sizes;
  ByteView relation;
  size_t payload = 0;
  size_t at = kRecordHeaderBytes;
  while (at + payload < record.size()) {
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
    if (id > kMaxBlockId || sizes.size() > kMaxBlockId) return false;
    const auto flags = Field<uint8_t>(record, at + 1);
    const auto data_bytes = Field<uint16_t>(record, at + 2);
    uint16_t image_bytes = 0;
    at += 4;
    if (flags & kHasImage) {
      image_bytes = Field<uint16_t>(record, at);
      at += compressed && (Field<uint8_t>(record, at + 4) & kImageHasHole) ? 7 : 5;
    }
    if (!(flags & kSameRelation)) {
      if (at + kRelationBytes > record.size()) return false;
      relation = record.subspan(at, kRelationBytes);
      at += kRelationBytes;
    }
    parts.blocks.push_back({relation, Field<uint32_t>(record, at)});
    sizes.emplace_back(image_bytes, data_bytes);
    at += 4;
    payload += image_bytes + data_bytes;
  }
  if (at + payload != record.size()) return false;
  ByteReader in(record.subspan(at));
  for (size_t i = 0; i < sizes.size(); ++i) {
    parts.blocks[i].image = in.Raw(sizes[i].first);
    parts.blocks[i].data = in.Raw(sizes[i].second);
  }
  parts.main = in.rest();
  return true;
}

}  // namespace

RecordParts SplitRecord(ByteView record) {
  RecordParts parts;
  if (!Split(record, false, parts) && !Split(record, true, parts)) parts.blocks.clear();
  return parts;
}

PageBounds ReadPageBounds(ByteView image) {
  const size_t lower = Field<uint16_t>(image, kLowerAt);
  const size_t upper = Field<uint16_t>(image, kUpperAt);
  const size_t special = Field<uint16_t>(image, kSpecialAt);
  const size_t page_bytes = Field<uint16_t>(image, kPageSizeAt) & 0xFF00;
  const size_t hole = page_bytes - image.size();
  if (lower < PageBounds::kHeaderBytes || lower > upper || upper > special || special > page_bytes ||
      (hole != 0 && hole != upper - lower)) {
    return {};
  }
  return {(lower - PageBounds::kHeaderBytes) / PageBounds::kPointerBytes, upper, special, hole};
}

}  // namespace pgdiode::packing
