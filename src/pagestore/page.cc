#include "pagestore/page.h"

#include "pagestore/page_checksum.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

// Offsets in the header.
constexpr size_t kFlags = 10, kLower = 12, kUpper = 14, kSpecial = 16, kPruneXid = 20;
constexpr uint16_t kAllVisible = 0x4, kKnownFlags = 0x7;

// From access/htup_details.h. Both bits for xmin together mean frozen, which is no hint.
constexpr size_t kXmin = 0, kXmax = 4, kInfoMask = 20, kTupleHeaderBytes = 23;
constexpr uint16_t kXmaxOnlyLocks = 0x0080, kXminCommitted = 0x0100, kXminBits = 0x0300;
constexpr uint16_t kXmaxCommitted = 0x0400, kXmaxInvalid = 0x0800, kXmaxIsMulti = 0x1000;

uint16_t Field(ByteView page, size_t offset) { return LoadNative<uint16_t>(page, offset); }

void SetLsn(MutableBytes page, Lsn lsn) {
  StoreNative(page, 0, static_cast<uint32_t>(lsn >> 32));
  StoreNative(page, 4, static_cast<uint32_t>(lsn));
}

bool HasBounds(ByteView page) {
  return Field(page, kLower) <= Field(page, kUpper) && Field(page, kUpper) <= Field(page, kSpecial) &&
         Field(page, kSpecial) <= kPageBytes && Field(page, kSpecial) % 8 == 0;
}

// Calls `visit(offset)` for each row. False if the page is not laid out as a table's.
template <typename Visit>
bool ForEachTuple(ByteView page, Visit visit) {
  if (!HasBounds(page) || Field(page, kSpecial) != kPageBytes) return false;
  for (size_t at = kPageHeaderBytes; at + 4 <= Field(page, kLower); at += 4) {
    const auto pointer = LoadNative<uint32_t>(page, at);
    const size_t tuple = pointer & 0x7FFF;
    if ((pointer >> 15 & 3) != 1) continue;  // Unused, redirected or dead.
    if (tuple < Field(page, kUpper) || tuple + kTupleHeaderBytes > kPageBytes) return false;
    visit(tuple);
  }
  return true;
}

bool ClearHints(MutableBytes page) {
  const bool table = ForEachTuple(page, [&](size_t tuple) {
    uint16_t mask = Field(page, tuple + kInfoMask) & ~(kXmaxCommitted | kXmaxInvalid);
    if ((mask & kXminBits) != kXminBits) mask &= ~kXminBits;
    if (LoadNative<uint32_t>(page, tuple + kXmax) == 0) mask |= kXmaxInvalid;
    StoreNative(page, tuple + kInfoMask, mask);
  });
  if (!table) return false;
  std::fill_n(page.begin(), kLower, 0);
  StoreNative<uint32_t>(page, kPruneXid, 0);
  return true;
}

}  // namespace

PageState StateOfPage(ByteView page, uint32_t block) {
  if (Field(page, kUpper) == 0) {
    static constexpr std::array<uint8_t, kPageBytes> kZeros{};
    return std::memcmp(page.data(), kZeros.data(), kPageBytes) == 0 ? PageState::kZero : PageState::kInvalid;
  }
  const bool sound = (Field(page, kFlags) & ~kKnownFlags) == 0 && HasBounds(page) &&
                     Field(page, kChecksumOffset) == PageChecksum(page.data(), block);
  return sound ? PageState::kSound : PageState::kInvalid;
}

bool SetChecksum(MutableBytes page, uint32_t block) {
  if (Field(page, kUpper) == 0) return false;
  const uint16_t before = Field(page, kChecksumOffset);
  StoreNative(page, kChecksumOffset, PageChecksum(page.data(), block));
  return Field(page, kChecksumOffset) != before;
}

Lsn PageLsn(ByteView page) {
  CHECK(page.size() >= sizeof(Lsn));
  return page_layout::LsnOf(page.data());
}

bool IsAllVisible(ByteView page) { return Field(page, kFlags) & kAllVisible; }

bool HasChecksum(ByteView page) { return Field(page, kChecksumOffset) != 0; }

void SetAllVisible(MutableBytes page, bool all_visible) {
  StoreNative<uint16_t>(page, kFlags, (Field(page, kFlags) & ~kAllVisible) | (all_visible ? kAllVisible : 0));
}

void ForgetHints(MutableBytes page) {
  const auto header = LoadNative<std::array<uint8_t, kPageHeaderBytes>>(page, 0);
  ClearHints(page);
  StoreNative(page, 0, header);
}

bool HintsHold(ByteView page, const std::function<bool(uint32_t, bool)>& ended) {
  bool hold = true;
  ForEachTuple(page, [&](size_t tuple) {
    const uint16_t mask = Field(page, tuple + kInfoMask);
    if (const uint16_t bits = mask & kXminBits; bits != 0 && bits != kXminBits)
      hold &= ended(LoadNative<uint32_t>(page, tuple + kXmin), bits == kXminCommitted);
    const auto xmax = LoadNative<uint32_t>(page, tuple + kXmax);
    if (xmax != 0 && (mask & (kXmaxCommitted | kXmaxInvalid)) && !(mask & kXmaxOnlyLocks))
      hold &= !(mask & kXmaxIsMulti) && ended(xmax, !(mask & kXmaxInvalid));
  });
  return hold;
}

std::optional<uint32_t> DigestWithoutHints(ByteView page) {
  auto copy = LoadNative<std::array<uint8_t, kPageBytes>>(page, 0);
  return ClearHints(copy) ? std::optional(Crc32c(copy)) : std::nullopt;
}

void RestoreVisiblePage(MutableBytes page, uint32_t block, Lsn lsn) {
  CHECK(ClearHints(page));
  SetLsn(page, lsn);
  StoreNative(page, kFlags, kAllVisible);
  SetChecksum(page, block);
}

void MakeBlankPage(MutableBytes page, uint32_t block, Lsn lsn) {
  std::ranges::fill(page, 0);
  SetLsn(page, lsn);
  StoreNative<std::array<uint16_t, 4>>(page, kLower,
                                       {kPageHeaderBytes, kPageBytes, kPageBytes, kPageBytes | 4});
  SetChecksum(page, block);
}

bool IsBlankPage(ByteView page, uint32_t block) {
  std::array<uint8_t, kPageBytes> blank;
  MakeBlankPage(blank, block, PageLsn(page));
  return std::ranges::equal(page, blank);
}

}  // namespace pgdiode
