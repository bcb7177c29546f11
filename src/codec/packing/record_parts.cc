#include "codec/packing/record_parts.h"

#include "codec/packing/flat_wal.h"

namespace pgdiode::packing {
namespace {

constexpr size_t kLowerAt = 12, kUpperAt = 14, kSpecialAt = 16, kPageSizeAt = 18;

}  // namespace

// A compressed image with a hole has a longer header. The flags for that differ between versions, so first no
// image is taken to be compressed, and then each one with a hole.
bool SplitRecord(ByteView record, DecodedRecord& parts) {
  return parts.Decode(record, {}) || parts.Decode(record, {.compress_pglz = pg::kBkpimageHasHole});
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
