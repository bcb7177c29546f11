// The executor's node that gives the rows of a history's files.
#pragma once

#include "pgext/history/nodes.h"

namespace pgdiode::kept {

// Its plan's custom_private has the table, the number of each column of custom_scan_tlist, and a
// Bound::Describe() for each of custom_exprs.
const CustomScanMethods& ScanMethods();

}  // namespace pgdiode::kept
