// How a data directory comes to have page checksums and a Manifest.
#pragma once

#include <functional>
#include <stop_token>

#include "base/disk.h"
#include "pagestore/copy_sums.h"
#include "pagestore/flat_manifest.h"

namespace pgdiode {

// The files that a copy is better without. The plant may cut or drop a relation between the readings of two
// of its files. The server sees no further than the first that is not full, so replay would neither cut nor
// drop the rest. Any page of theirs that still counts was written after the shorter one was read, and so is
// in the WAL.
std::vector<std::string> HiddenSegments(const std::map<std::string, uint64_t>& sizes);

// Bytes so far, and in all.
using OnBytes = std::function<void(uint64_t, uint64_t)>;

// For each piece of a file, the pages that are all-visible on the plant, whatever their flags say here.
using VisiblePages = std::map<std::string, std::vector<PieceMap>, std::less<>>;

// For a plant's base copy that has just been unpacked, or the stopped standby of a release that kept no
// manifest. It reads all that is not `known`, and if those pages have no checksums, writes them. What it
// reads must have its sum, if `sums` has one. After a crash or a failure, call it again if there is no
// manifest yet.
Result<> TakeIn(const Path& pgdata, const OnBytes& progress, const std::stop_token& stop,
                KnownTags known = {}, const PieceSums& sums = {}, const VisiblePages& visible = {});

// For a sibling's copy, with the sibling's ExportFlat() from after the copy's end. All its files
// will be held against that before they are served.
Result<> TakeInFromSibling(const Path& pgdata, const ByteSource& flat_manifest);

// Whether the directory in this place was ever taken in. The mark lies beside it, so that neither losing the
// manifest nor putting back older files can pass for an upgrade.
bool WasTakenIn(const Path& pgdata);
Result<> MarkTakenIn(const Path& pgdata);

}  // namespace pgdiode
