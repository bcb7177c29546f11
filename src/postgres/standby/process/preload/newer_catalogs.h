// PostgreSQL reads rows by the statement's snapshot, but finds tables by the newest catalogs. These tell
// whether the snapshot's own catalogs would have led to other rows.
#pragma once

#include <cstdint>

namespace pgdiode {

// Whether this transaction has locked it.
[[gnu::visibility("hidden")]] bool HasOpened(uint32_t relation);

// For a relation that a statement names, or that a view does. It goes by the active snapshot.
[[gnu::visibility("hidden")]] bool MeantOtherRows(uint32_t relation);

}  // namespace pgdiode
