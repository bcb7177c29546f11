// Reads a relation's row in pg_class, for stale_snapshots.cc.
#pragma once

#include <optional>

#include "pgext/compat/server.h"

namespace pgdiode {

struct ClassRow {
  TransactionId xmin;
  Oid relfilenode;
};

// From the catalog cache.
std::optional<ClassRow> CurrentClassRow(Oid relation);
// As the active snapshot sees it. This scans an index.
std::optional<ClassRow> SnapshotClassRow(Oid relation);

}  // namespace pgdiode
