// PostgreSQL reads rows by the statement's snapshot, but finds tables by the newest catalogs. These tell
// whether the snapshot's own catalogs would have led to other rows.
#pragma once

#include <cstdint>

namespace pgdiode {

struct StoredRow;

// Whether this transaction has locked it.
[[gnu::visibility("hidden")]] bool HasOpened(uint32_t relation);

// One that a statement names, or that a view does.
struct NamedRelation {
  uint32_t oid;
  bool with_children;
  uint32_t role;        // Whose rights count, or 0 for the current one.
  const void* columns;  // The Bitmapset of those that it reads.
};

// These go by the active snapshot.
[[gnu::visibility("hidden")]] bool MeantOtherRows(const NamedRelation& named);
// Whether the snapshot may see such a row there, or in a descendant.
[[gnu::visibility("hidden")]] bool MayHaveRow(uint32_t relation, bool (*test)(const StoredRow&));
// Whether a table that this transaction has opened has lost a child that it has opened, or gained another.
[[gnu::visibility("hidden")]] bool ChildrenChangedSince(void* older, bool count_empty);

}  // namespace pgdiode
