// A page of a table or an index, as storage/bufpage.h lays it out in PostgreSQL 14 to 19.
#pragma once

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "pagestore/page_kind.h"
#include "pgformat/lsn.h"

namespace pgdiode {

inline constexpr uint32_t kPagesPerSegment = 131072;  // A relation is kept in files of 1 GB.

enum class PageState { kZero, kSound, kInvalid };

// What a server with checksums makes of the page. `block` counts from the start of the relation.
PageState StateOfPage(ByteView page, uint32_t block);
// Gives it the checksum that such a server would. Returns whether that changed it.
bool SetChecksum(MutableBytes page, uint32_t block);

Lsn PageLsn(ByteView page);
bool HasChecksum(ByteView page);  // Right or wrong. No checksum is zero.
bool IsAllVisible(ByteView page);
// These two leave the checksum stale. Only a table's page has hints.
void SetAllVisible(MutableBytes page, bool all_visible);
void ForgetHints(MutableBytes page);
// Whether each hint that decides if a row is seen tells of an end for which `ended(xid, committed)` vouches.
bool HintsHold(ByteView page, const std::function<bool(uint32_t, bool)>& ended);

// Covers a table's page but for its LSN, checksum, flags and the hints that readers set. Nothing if it is not
// laid out as a table's page.
std::optional<uint32_t> DigestWithoutHints(ByteView page);
// Rewrites just those fields of a page that has such a digest: no hints, all visible as of `lsn`, and sound.
void RestoreVisiblePage(MutableBytes page, uint32_t block, Lsn lsn);
// Makes it an empty, sound page. Replay applies no record to it that ends by `lsn`, except an image.
void MakeBlankPage(MutableBytes page, uint32_t block, Lsn lsn = 0);
// Whether it is as that makes it, with any LSN.
bool IsBlankPage(ByteView page, uint32_t block);

}  // namespace pgdiode
