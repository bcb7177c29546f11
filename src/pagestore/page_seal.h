// No other machine is asked about some pages, so damage that passed their 16-bit checksum would never be
// found. Those pages get a seal, from their bytes in memory, before they reach the disk.
// The standby's library includes this too, and links with nothing but the C library.
#pragma once

#include "pagestore/block_reader.h"
#include "pagestore/page_checksum.h"
#include "pagestore/page_kind.h"

namespace pgdiode {

// For a page of a table or an index. A page that a GiST build has logged has no true LSN on the plant, though
// replay gives it one.
inline bool NeedsSeal(const void* page) {
  using page_layout::Kind;
  if (page_layout::FieldAt<page_layout::Bounds>(page, page_layout::kBoundsOffset).upper == 0) return false;
  return page_layout::LsnOf(page) < kFirstComparedLsn ||
         page_layout::KindOf(page).value_or(Kind::kGist) == Kind::kGist;
}

struct PageSeal {
  // The CRC-32C of the page's LSN and checksum. The seal says nothing of a page with another head.
  uint32_t head = 0;
  uint32_t whole = 0;

  static PageSeal Of(const void* page) {
    const auto* bytes = static_cast<const char*>(page);
    return {InlineCrc32c({bytes, kChecksumOffset + sizeof(uint16_t)}), InlineCrc32c({bytes, kPageBytes})};
  }
  bool operator==(const PageSeal&) const = default;
};

// The standby appends a record to this file before it writes a page that needs a seal, and syncs the file
// before it syncs that page. So the mirror gets the seal even if it is dead at the time, or the power fails.
inline constexpr const char* kSealLogName = "pgdiode.seals";

struct SealRecord {
  std::array<char, 96> path{};
  uint64_t lsn = 0;  // The page's.
  PageSeal seal;
  uint32_t page = 0;
  uint32_t copied = 0;  // 1 if replay has read it from another database's file.
  uint32_t unused = 0;
  uint32_t crc = 0;

  uint32_t Crc() const {
    return InlineCrc32c({reinterpret_cast<const char*>(this), offsetof(SealRecord, crc)});
  }
};
// No record spans two sectors, so a full disk takes all of one or nothing.
static_assert(sizeof(SealRecord) == 128);

}  // namespace pgdiode
