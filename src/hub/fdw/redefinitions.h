// Finds what a plant has redefined since a mirror's transaction took its snapshot.
//
// PostgreSQL reads rows as of the snapshot, but finds names, partitions and views as they are now. A query of
// the catalog sees the snapshot, and a built-in function sees the present, so SQL can compare the two.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Statements to run in turn, which cover all the transaction's scans so far. A row from any of them names
// something that was redefined. With `coarse`, they need only the rights by which a hub follows the plant's
// tables, and any change of any table or function counts.
// `prepared` says that the connection has run them before.
List* RedefinitionCheckSql(bool coarse, bool prepared);

}  // namespace pgdiode::hub
