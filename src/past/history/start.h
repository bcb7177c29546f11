// Where a history starts, and what its first step may have missed.
#pragma once

#include "past/history/outline.h"
#include "past/history/shelf.h"

namespace pgdiode::history {

// Call before the first step is recorded, whose slices have been read at `moment`. Until the siblings have
// answered, the history then refuses the times before its first day.
Result<> ListStart(const Series& series, Shelf& shelf, const Moment& moment);

// Scans refuse a table that a sibling keeps and this mirror does not. This needs no lock.
Result<> NoteTablesOfSiblings(const Config& config, const SiblingsOutlines& siblings);

// Gives a list of 0.6.0 its start, from the file `lacks-until` if it has one. It leaves any other alone.
Result<> UpgradeStart(const Series& series, Shelf& shelf);

// Does UpgradeStart() for each series, and writes its index in this release's form, unless another command is
// writing.
Result<> UpgradeHistory(const Config& config);

}  // namespace pgdiode::history
