// Plans the scan of a history's files.
#pragma once

#include "pgext/history/nodes.h"

namespace pgdiode::kept {

// For set_rel_pathlist_hook. It does nothing unless the entry is one that rewrite.cc has made for files.
void AddPaths(PlannerInfo* root, RelOptInfo* rel, const RangeTblEntry& entry);

}  // namespace pgdiode::kept
