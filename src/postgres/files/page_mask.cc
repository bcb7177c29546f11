#include "postgres/files/page_mask.h"

#include "postgres/files/file_name.h"
#include "postgres/wal/native.h"

namespace pgdiode {
namespace {

// From storage/bufpage.h and storage/itemid.h.
constexpr size_t kBoundsOffset = 12;
struct Bounds {
  uint16_t lower, upper, special, size_and_version;
};
constexpr uint16_t kSizeAndVersion = kPageBytes | 4;
constexpr uint32_t kPointerState = 3 << 15, kNormalPointer = 1 << 15;

// From access/htup_details.h and storage/itemptr.h. Both bits for xmin together mean frozen, which is no
// hint.
constexpr size_t kCommandId = 8, kNextVersion = 12, kInfoMask = 20, kTupleHeaderBytes = 23;
constexpr uint16_t kComboCommand = 0x0020, kXminBits = 0x0300, kXmaxHints = 0x0C00;
constexpr uint16_t kSpeculativeToken = 0xFFFE;
using TupleId = std::array<uint16_t, 3>;  // The block's two halves, and the item.

// From access/nbtree.h. Other indexes with as much special space end in a number above any cycle id.
constexpr size_t kTreeSpecial = kPageBytes - 16, kTreeFlags = kPageBytes - 4, kCycleId = kPageBytes - 2;
constexpr size_t kIndexTupleHeaderBytes = 8;
constexpr uint16_t kMaxCycleId = 0xFF7F;
constexpr uint16_t kDeleted = 4, kMeta = 8, kHalfDead = 16, kSplitEnd = 32, kHasGarbage = 64;

// Lock bits stay, though heap_mask() clears them: replay restores them, and a row's life depends on them.
void MaskTuple(MutableBytes tuple, uint32_t block, uint16_t item) {
  StoreNative<uint32_t>(tuple, kCommandId, 0);
  uint16_t bits = LoadNative<uint16_t>(tuple, kInfoMask) & ~(kComboCommand | kXmaxHints);
  if ((bits & kXminBits) != kXminBits) bits &= ~kXminBits;
  StoreNative(tuple, kInfoMask, bits);
  // Until INSERT ... ON CONFLICT confirms a row, the primary has a token where replay puts the row's own
  // place.
  if (LoadNative<TupleId>(tuple, kNextVersion)[2] == kSpeculativeToken)
    StoreNative(tuple, kNextVersion,
                TupleId{static_cast<uint16_t>(block >> 16), static_cast<uint16_t>(block), item});
}

}  // namespace

bool IsMainFork(std::string_view path) {
  const FileName name = FileName::Of(path);
  return name.kind == FileName::kPages && name.fork == name.relation;
}

bool MaskPage(ByteView page, uint32_t block, MutableBytes masked) {
  CHECK(page.size() == kPageBytes && masked.size() == kPageBytes);
  const auto bounds = LoadNative<Bounds>(page, kBoundsOffset);
  const auto tree_flags = LoadNative<uint16_t>(page, kTreeFlags);
  const bool heap = bounds.special == kPageBytes;
  const bool tree = bounds.special == kTreeSpecial && LoadNative<uint16_t>(page, kCycleId) <= kMaxCycleId &&
                    !(tree_flags & (kDeleted | kMeta | kHalfDead));
  if (!(heap || tree) || bounds.size_and_version != kSizeAndVersion || bounds.lower < kPageHeaderBytes ||
      bounds.lower % 4 != 0 || bounds.lower > bounds.upper || bounds.upper > bounds.special) {
    return false;
  }

  std::ranges::fill(masked, 0);
  const auto keep = [&](size_t at, size_t size) { std::memcpy(&masked[at], &page[at], size); };
  keep(kBoundsOffset, sizeof bounds);
  if (tree) {
    keep(kTreeSpecial, kTreeFlags - kTreeSpecial);
    StoreNative<uint16_t>(masked, kTreeFlags, tree_flags & ~(kSplitEnd | kHasGarbage));
  }
  uint16_t item = 1;
  for (size_t at = kPageHeaderBytes; at < bounds.lower; at += 4, ++item) {
    const auto pointer = LoadNative<uint32_t>(page, at);
    // Any reader may mark an index's item dead.
    StoreNative(masked, at, tree ? pointer & ~kPointerState : pointer);
    if (heap && (pointer & kPointerState) != kNormalPointer) continue;
    const size_t start = pointer & 0x7FFF;
    const size_t size = pointer >> 17;
    if (start < bounds.upper || start + size > bounds.special ||
        size < (heap ? kTupleHeaderBytes : kIndexTupleHeaderBytes)) {
      return false;
    }
    keep(start, size);
    if (heap) MaskTuple(masked.subspan(start, size), block, item);
  }
  return true;
}

std::optional<PageDigest> DigestPage(ByteView page, uint32_t block) {
  std::array<uint8_t, kPageBytes> masked;
  if (!MaskPage(page, block, masked)) return std::nullopt;
  Sha256 hash;
  hash.Add(masked);
  return hash.value();
}

std::optional<PageDigest> DigestPiece(ByteView piece, uint32_t first_block, const PieceMap& chosen) {
  Sha256 hash;
  std::array<uint8_t, kPageBytes> masked;
  for (uint8_t index = 0; index < kPagesPerPiece; ++index) {
    if (!chosen[index]) continue;
    const size_t at = index * kPageBytes;
    if (at + kPageBytes > piece.size() ||
        !MaskPage(piece.subspan(at, kPageBytes), first_block + index, masked))
      return std::nullopt;
    hash.Add({&index, 1});
    hash.Add(masked);
  }
  return hash.value();
}

}  // namespace pgdiode
