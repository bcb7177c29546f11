#pragma once

#include "link/spool/spool.h"
#include "mirror/branch.h"

namespace pgdiode {

// The frames of a run that begin with the one which holds a position. Their signatures have been checked.
using FetchFrames = std::function<std::vector<Frame>(RunId run, Lsn from, Lsn until)>;

// Puts legs in front of the branch's, as far as it takes to reach back to `from`. Each is of one of `runs`,
// and is proven to lead on to the next. Returns whether the branch has changed.
bool TraceBack(Branch& branch, Lsn from, const std::vector<RunSummary>& runs, const FetchFrames& fetch);

}  // namespace pgdiode
