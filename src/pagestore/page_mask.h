// The bytes of a page on which a primary and all its standbys agree, in PostgreSQL 14 to 19, and their
// digests.
//
// Only pages of a main fork may be given: a map's page can look like an empty page of a table.
#pragma once

#include <bitset>
#include <optional>

#include "base/crypto/sha256.h"
#include "pagestore/page.h"

namespace pgdiode {

using PageDigest = Sha256::Value;

// Whether the path is that of a segment of a relation's main fork.
bool IsMainFork(std::string_view path);

// Writes the page to `masked` with zeros for all that a server changes without WAL, or that replay does not
// restore: the LSN, the checksum, hints, command ids, free space and padding. `block` counts from the start
// of the relation.
//
// False unless it is one of these:
//   - a table's page;
//   - a B-tree's that is not its meta page, deleted or half dead;
//   - a BRIN index's that is not of its range map;
//   - an SP-GiST index's that is not its meta page;
//   - a hash, GIN or GiST index's that is in use.
[[nodiscard]] bool MaskPage(ByteView page, uint32_t block, MutableBytes masked);

// SHA-256 of the masked page, if it has a mask.
std::optional<PageDigest> DigestPage(ByteView page, uint32_t block);

// A piece is a MiB of a file, or the rest of it.
inline constexpr uint32_t kPagesPerPiece = 128;
using PieceMap = std::bitset<kPagesPerPiece>;

// One digest of the `chosen` pages of a piece that begins at `first_block`, and of their places. Nothing if
// one of them is missing or has no mask.
std::optional<PageDigest> DigestPiece(ByteView piece, uint32_t first_block, const PieceMap& chosen);

}  // namespace pgdiode
