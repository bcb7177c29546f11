// The plant can give a column another meaning, and no file follows: by ALTER COLUMN ... TYPE ... USING, by
// filling a new column, by another label, field or formula, by making its table again, or by a restore.
// No catalog keeps what was done to the values, so the rows that both the plant and the files have must tell.
#pragma once

#include "pgext/history/bounds.h"

namespace pgdiode::kept {

// Whether RefuseRewritten() can fail for that column.
bool MayBeRewritten(const Table& table, AttrNumber column);
// Fails if a file within the bounds has values of that column which an operator has yet to decide on.
// `proven` begins as false, and saves the later passes of one scan the comparison.
void RefuseRewritten(const Table& table, AttrNumber column, std::span<const Bound> bounds, Snapshot snapshot,
                     bool& proven);

// The keeper asks its server of the past about a column by setting pgdiode.history_column to a word, a
// table's OID and an attnum. The setting then shows the answer:
//
//   definition        See definition.h.
//   missing           A letter and the text of MissingValueOf(), or nothing for null.
//   rewritten         "yes" or "no", since the keeper last saw the table. The first and the last number of
//   each
//                     run of closed days that may have changed follow the attnum.
//   rewritten-broken  The same, if a gap or a fork has come since.
void DefineColumnSetting();

}  // namespace pgdiode::kept
