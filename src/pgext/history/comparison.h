// Compares what the files have of one column with the rows that the plant still has for the same days.
#pragma once

#include "pgext/history/tables.h"

namespace pgdiode::kept {

// How many slices agree and differ. Those that the plant no longer has, and those with only nulls and zeros,
// which most expressions leave as they are, count as neither.
struct Likeness {
  uint64 same = 0;
  uint64 changed = 0;
};

// `entries` are a run of the index, in whole slices. Slices with a file from before `fewest_rewrites` are
// passed over, and with `only_if_lacking` so are those whose files have the column.
struct ColumnComparison {
  const Table& table;
  AttrNumber column;
  Snapshot snapshot;
  uint64 fewest_rewrites = 0;
  bool only_if_lacking = false;

  Likeness Run(std::span<const HistoryIndex::Entry> entries) const;
  // Whether any has something but nulls and zeros in that column, as far as the footers tell.
  bool HasValues(std::span<const HistoryIndex::Entry> entries) const;
};

}  // namespace pgdiode::kept
