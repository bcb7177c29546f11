// Reads a relation's row in pg_class, as it is now and as a snapshot has it.
#pragma once

#include <optional>

#include "pgext/compat/server.h"

namespace pgdiode {

struct ClassRow {
  TransactionId xmin;
  Oid relfilenode;
  bool is_plain_table;  // It is logged, and may be a partition.
  bool is_temporary;
};

// From the catalog cache.
std::optional<ClassRow> CurrentClassRow(Oid relation);
// As the active snapshot sees it. This scans an index.
std::optional<ClassRow> SnapshotClassRow(Oid relation);

}  // namespace pgdiode
