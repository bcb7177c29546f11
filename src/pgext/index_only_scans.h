// An index-only scan copies a leaf's entries, and later takes each for a row if the visibility map calls its
// page all-visible. On the plant, a vacuum waits for the scan's pin on a B-tree's leaf before it frees any
// row. Replay does not, and no vacuum does for GiST or SP-GiST. So a dead row's entry can outlast the row,
// whose page is then all-visible.
//
// Here an index gives such a scan an entry only if its page has been all-visible since before the scan began,
// or else if the table has that row for its snapshot. The answer is then right whatever the executor finds in
// the map.
//
// The WAL can also bring a page of the map whole, with a wrong bit from the plant's disk. So that page must
// be one that the mirror has judged.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// These take the place of bthandler(), gisthandler() and spghandler().
Datum DescribeBtree(FunctionCallInfo call, PGFunction stock);
Datum DescribeGist(FunctionCallInfo call, PGFunction stock);
Datum DescribeSpGist(FunctionCallInfo call, PGFunction stock);

}  // namespace pgdiode
