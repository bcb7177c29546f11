// A closed day's file must not stand for rows that the plant has added, changed or corrected away since.
#pragma once

#include "pgext/history/bounds.h"
#include "pgext/history/changed_days.h"

namespace pgdiode::kept {

// Compares those days' files with the plant's rows, as far as a scan of these attnums within these bounds
// needs them. It fails if they differ by more than the plant's retention, by the rules of
// past/history/revision.cc.
void RefuseChangedRows(const Table& table, const ChangedDays& days, const List* columns,
                       std::span<const Bound> bounds, Snapshot snapshot);

}  // namespace pgdiode::kept
