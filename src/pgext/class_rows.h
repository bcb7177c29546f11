// Reads a relation's row in pg_class, for stale_snapshots.cc.
#pragma once

#include <cstdint>
#include <optional>

namespace pgdiode {

inline constexpr uint32_t kPgClass = 1259;

struct ClassRow {
  uint32_t xmin;
  uint32_t relfilenode;
};

// From the catalog cache.
[[gnu::visibility("hidden")]] std::optional<ClassRow> CurrentClassRow(uint32_t relation);
// As the active snapshot sees it. This scans an index.
[[gnu::visibility("hidden")]] std::optional<ClassRow> SnapshotClassRow(uint32_t relation);

}  // namespace pgdiode
