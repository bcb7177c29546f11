// The checks by which a scan fails, where its two halves together would lack rows or have some twice.
#pragma once

#include "pgext/history/open_file.h"

namespace pgdiode::kept {

// For days that are expired or in doubt, and those that the plant may have removed before they were closed.
void RefuseHoles(const Table& table, std::span<const Bound> bounds);

// For a plant that has removed rows sooner than it said. It compares the table, as `snapshot` has it, with
// the drafts of the days after the cut, and fails where the keeper would dispute one. It uses `file` up.
void RefuseVanishedRows(const Table& table, std::span<const Bound> bounds, Snapshot snapshot, OpenFile& file);

}  // namespace pgdiode::kept
