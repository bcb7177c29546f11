// Tells the kinds of page that have a mask, as in page_mask.h, from all others.
// The standby's library includes this too, and links with nothing but the C library.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace pgdiode {

inline constexpr size_t kPageBytes = 8192;
inline constexpr size_t kPageHeaderBytes = 24;
// Lower LSNs are of pages that were never logged, or count something else, as a GiST build's do.
inline constexpr uint64_t kFirstComparedLsn = 1001;

namespace page_layout {

template <typename T>
T FieldAt(const void* page, size_t offset) {
  T value;
  __builtin_memcpy(&value, static_cast<const char*>(page) + offset, sizeof value);
  return value;
}

inline uint64_t LsnOf(const void* page) {
  return uint64_t{FieldAt<uint32_t>(page, 0)} << 32 | FieldAt<uint32_t>(page, 4);
}

// From storage/bufpage.h.
inline constexpr size_t kBoundsOffset = 12;
struct Bounds {
  uint16_t lower, upper, special, size_and_version;
};

// The last word of an index's page tells its access method. B-trees and BRIN have their flags before it.
inline constexpr size_t kLastWord = kPageBytes - 2, kFlagsWord = kPageBytes - 4;

// From access/nbtree.h. The last word is a cycle id.
inline constexpr size_t kTreeSpecial = kPageBytes - 16;
inline constexpr uint16_t kMaxCycleId = 0xFF7F;
inline constexpr uint16_t kDeleted = 4, kMeta = 8, kHalfDead = 16, kSplitEnd = 32, kHasGarbage = 64;

// From access/brin_page.h and access/spgist_private.h.
inline constexpr size_t kShortSpecial = kPageBytes - 8, kBrinMetaBytes = 16;
inline constexpr uint16_t kBrinMetaType = 0xF091, kBrinRegularType = 0xF093, kBrinEvacuate = 1;
inline constexpr uint16_t kSpgistId = 0xFF82, kSpgistMeta = 1;

// From access/hash.h and access/gist.h. Their special space is as long as a B-tree's.
inline constexpr uint16_t kHashId = 0xFF80, kHashTuples = 1 | 2, kHashBitmapOrMeta = 4 | 8,
                          kHashHasDead = 128;
inline constexpr uint16_t kGistId = 0xFF81, kGistDeleted = 2;
inline constexpr uint16_t kGistTuplesDeleted = 4, kGistFollowRight = 8, kGistHasGarbage = 16;

// From access/ginblock.h. The last word has its flags.
inline constexpr uint16_t kGinData = 1, kGinDeleted = 4, kGinMeta = 8, kGinFlags = 0xFF;
inline constexpr uint64_t kSequenceMagic = 0x1717;

// The content of kPlain is all that lies before pd_lower. kItems has line pointers, and no hints.
enum class Kind { kHeap, kBtree, kBrin, kHash, kGist, kPlain, kItems };

// A meta page that an old version has made may have its content beyond pd_lower, which is then left out.
inline std::optional<Kind> KindOfGin(uint16_t flags) {
  if (flags & kGinDeleted) return std::nullopt;
  return flags & (kGinData | kGinMeta) ? Kind::kPlain : Kind::kItems;
}

// Nothing if the page has no mask.
inline std::optional<Kind> KindOf(const void* page) {
  const auto bounds = FieldAt<Bounds>(page, kBoundsOffset);
  if (bounds.special == kPageBytes) return Kind::kHeap;
  const auto last = FieldAt<uint16_t>(page, kLastWord);
  if (const auto flags = FieldAt<uint16_t>(page, kFlagsWord); bounds.special == kTreeSpecial) {
    if (last <= kMaxCycleId && !(flags & (kDeleted | kMeta | kHalfDead))) return Kind::kBtree;
    if (last == kHashId && (flags & kHashTuples)) return Kind::kHash;
    if (last == kHashId && (flags & kHashBitmapOrMeta)) return Kind::kPlain;
    if (last == kGistId && !(flags & kGistDeleted)) return Kind::kGist;
  }
  if (bounds.special != kShortSpecial) return std::nullopt;
  // CREATE DATABASE can log a page without what lies between pd_lower and pd_upper. That is all of a BRIN
  // range map's page, and of a meta page from before version 11, so those differ on a sound standby. A wrong
  // entry in the range map loses no row: brinGetTupleForHeapBlock() checks the summary that it leads to.
  if (last == kBrinRegularType) return Kind::kBrin;
  if (last == kBrinMetaType && bounds.lower == kPageHeaderBytes + kBrinMetaBytes) return Kind::kPlain;
  // SP-GiST's meta page holds only hints for inserts, and they change without WAL.
  if (last == kSpgistId && !(FieldAt<uint16_t>(page, kShortSpecial) & kSpgistMeta)) return Kind::kItems;
  // A primary's sequence moves on without WAL, and a standby's is ahead of it.
  if (last <= kGinFlags && FieldAt<uint64_t>(page, kShortSpecial) != kSequenceMagic) return KindOfGin(last);
  return std::nullopt;
}

}  // namespace page_layout
}  // namespace pgdiode
