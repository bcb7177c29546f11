#include "pagestore/page_mask.h"

#include "pagestore/file_name.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

using namespace page_layout;

// From storage/bufpage.h and storage/itemid.h.
constexpr uint16_t kSizeAndVersion = kPageBytes | 4;
constexpr uint32_t kPointerState = 3 << 15, kNormalPointer = 1 << 15;

// From access/htup_details.h and storage/itemptr.h. Both bits for xmin together mean frozen, which is no
// hint.
constexpr size_t kCommandId = 8, kNextVersion = 12, kInfoMask = 20, kTupleHeaderBytes = 23;
constexpr uint16_t kComboCommand = 0x0020, kXminBits = 0x0300, kXmaxHints = 0x0C00;
constexpr uint16_t kSpeculativeToken = 0xFFFE;
using TupleId = std::array<uint16_t, 3>;  // The block's two halves, and the item.

constexpr size_t kIndexTupleHeaderBytes = 8;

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
  const std::optional<Kind> kind = KindOf(page.data());
  if (!kind || bounds.size_and_version != kSizeAndVersion || bounds.lower < kPageHeaderBytes ||
      (bounds.lower % 4 != 0 && kind != Kind::kPlain) || bounds.lower > bounds.upper ||
      bounds.upper > bounds.special) {
    return false;
  }

  std::ranges::fill(masked, 0);
  const auto keep = [&](size_t at, size_t size) { std::memcpy(&masked[at], &page[at], size); };
  const auto clear = [&](size_t at, uint16_t bits) {
    StoreNative<uint16_t>(masked, at, LoadNative<uint16_t>(masked, at) & ~bits);
  };
  keep(kBoundsOffset, sizeof bounds);
  if (kind != Kind::kHeap) keep(bounds.special, kPageBytes - bounds.special);
  if (kind == Kind::kBtree) clear(kFlagsWord, kSplitEnd | kHasGarbage), clear(kLastWord, UINT16_MAX);
  if (kind == Kind::kBrin) clear(kFlagsWord, kBrinEvacuate);
  if (kind == Kind::kHash) clear(kFlagsWord, kHashHasDead);
  if (kind == Kind::kGist) {  // As gist_mask() does.
    StoreNative<Lsn>(masked, kTreeSpecial, 0);
    clear(kFlagsWord, kGistTuplesDeleted | kGistFollowRight | kGistHasGarbage);
  }
  if (kind == Kind::kPlain) return keep(kPageHeaderBytes, bounds.lower - kPageHeaderBytes), true;

  const bool heap = kind == Kind::kHeap;
  const bool hinted = kind == Kind::kBtree || kind == Kind::kHash || kind == Kind::kGist;
  uint16_t item = 1;
  for (size_t at = kPageHeaderBytes; at < bounds.lower; at += 4, ++item) {
    const auto pointer = LoadNative<uint32_t>(page, at);
    // Any reader may mark an item of those indexes dead.
    StoreNative(masked, at, hinted ? pointer & ~kPointerState : pointer);
    if (!hinted && (pointer & kPointerState) != kNormalPointer) continue;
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
