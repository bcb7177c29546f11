// A page that the WAL has not changed between two readings has the same masked bytes, on the plant and on
// every mirror. This says which pages of two readings that covers, and which of them differ. It does no I/O.
#pragma once

#include "base/intervals.h"
#include "pagestore/page_mask.h"

namespace pgdiode {

struct PageReading {
  Lsn lsn = 0;
  PageDigest digest{};
  bool all_visible = false;
  bool sound = false;     // It has the right checksum, so it is not torn.
  bool replayed = false;  // Its database's copy is known to have lacked it, so it is from the WAL.
  bool grouped = false;   // All that is known is a PageGroup's digest, so the LSN is our own page's.
};

// The pages that a copy leaves out of a piece, and their DigestPiece(). They were so when the copy began.
struct PageGroup {
  PieceMap pages;
  PageDigest digest{};
};

// What one machine's disk held of a piece of a main fork.
struct PieceReading {
  // A redo point from before the reading. A page is as it was from its own LSN up to here.
  Lsn complete_to = 0;
  // If its server has no checksums: no change beyond here can have been under way. Otherwise 0.
  Lsn torn_until = 0;
  // Of our own, and not sent. After a redo point from here on, a page's first change came with its image.
  Lsn images_from = 0;
  std::vector<std::optional<PageReading>> pages;  // Nothing for one that has no mask.

  static PieceReading Of(ByteView piece, uint32_t first_block, Lsn complete_to);
  // A database that is made by copying files brings old pages to this path. As when one is made all-visible,
  // they then count from a later position with no new content.
  void NoteDatabaseMadeAt(Lsn made_at);
  // Adds what the plant's digest says of each of those pages, by our reading and our digest of the same. If
  // the two differ, any of them may be wrong. Returns whether it says so, which holds only if our files had
  // passed the copy's end, and our database is older than the copy.
  bool Add(const PageGroup& group, const PieceReading& ours, const std::optional<PageDigest>& our_digest);
  void Write(ByteWriter& out) const;
  // Of a mirror, so it has checksums.
  static std::optional<PieceReading> Read(ByteReader& in);
};

// Pages, counted from the start of the piece. The readings prove nothing of the rest.
struct Comparison {
  Intervals same;
  Intervals different;
};

// `ours` is a standby's. The two are known to be of one history up to `shared_to`. Before
// `known_from`, one of them may have had another database at this path and not know it.
Comparison ComparePieces(const PieceReading& ours, const PieceReading& theirs, Lsn shared_to,
                         Lsn known_from = 0);

}  // namespace pgdiode
