// The mirror's side of a start at a waypoint. See docs/internals/waypoints.md.
#pragma once

#include "pagestore/image_journal.h"
#include "pagestore/manifest.h"
#include "pagestore/shared_page_map.h"
#include "pagestore/stamps.h"

namespace pgdiode {

// Nothing unless the bytes are a whole waypoint.
std::optional<WaypointHeader> ParseWaypoint(ByteView bytes);

// The file that has the page.
Result<std::string> PathOf(const PriorImage::Place& place, const EffectReader& names);

// How many pages may wait in the page cache before the kernel begins to write them, and at least 1 GB.
uint64_t PagesThatMayWait();

struct Waypoint {
  WaypointHeader header;
  ImageJournals journals;

  // Nothing if there is none, or if it or the journals that it needs are damaged.
  static std::optional<Waypoint> Read(Disk& disk, const Path& pgdata);
  // Afterwards no power cut brings it back. Call before anything but a start from it changes a page.
  static Result<> Remove(Disk& disk, const Path& pgdata);

  // Puts each page that the records up to `until` change back as it was at the waypoint, unless the first of
  // them gives it whole. Files that they truncate or drop first get their length back, as holes. Such a page
  // then counts as written in `ledger`. Returns how many. It syncs none, but leaves no more than about
  // `may_wait` for the kernel to write later.
  Result<size_t> RestorePages(Disk& disk, const Path& pgdata, const EffectReader& names, Lsn until,
                              PageLedger& ledger, uint64_t may_wait = PagesThatMayWait()) const;
};

// For a standby that has replayed so far since its restartpoint at `redo`: why a crash would now have it
// replay several times as much WAL as lies between two waypoints. Empty if it would not.
std::string WhyNoWaypoint(const WaypointBoard& board, Lsn redo, Lsn replayed);

// A table's or an index's pages are verified as they are read. So if the WAL after `since` has changed its
// file, the length is all that a start must check. This does that for the files as they were `listed` before
// the start, and takes them out of `to_check`. It adds those that are too short, and the other files that
// this WAL has changed. The manifest must have been rewound to the waypoint.
void CheckLengths(const Manifest& manifest, Lsn since, const FileStamps& listed, FileStamps& to_check);

}  // namespace pgdiode
