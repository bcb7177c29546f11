// ALTER COLUMN ... TYPE ... USING can give a column other values, as can making its table again, and no file
// follows. No catalog keeps that expression, so only the rows that the plant and the files both have can
// tell.
#pragma once

#include "pgext/history/bounds.h"

namespace pgdiode::kept {

// Whether RefuseRewritten() can fail for that column.
bool MayBeRewritten(const Table& table, AttrNumber column);
// Fails if a file within the bounds has values of that column which an operator has yet to decide on.
void RefuseRewritten(const Table& table, AttrNumber column, std::span<const Bound> bounds, Snapshot snapshot);

// The keeper asks its server of the past the same, through pgdiode.history_rewritten.
void DefineRewrittenSetting();

}  // namespace pgdiode::kept
