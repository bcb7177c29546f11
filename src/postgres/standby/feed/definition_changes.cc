#include "postgres/standby/feed/definition_changes.h"

#include "postgres/standby/feed/wal_records.h"
#include "postgres/wal/native.h"

namespace pgdiode {
namespace {

constexpr size_t kMostTransactions = 1000;  // One that aborts is never looked up.

// The system caches RELNAMENSP, RELOID, STATEXTDATASTXOID and STATRELATTINH, from utils/syscache.h.
struct Caches {
  uint8_t class_by_name, class_by_oid, extended_statistics, statistics;
};
Caches CachesOf(int major_version) {
  if (major_version >= 18) return {56, 57, 62, 65};
  return major_version >= 15 ? Caches{54, 55, 60, 63} : Caches{50, 51, 56, 59};
}

}  // namespace

// ANALYZE updates counts in pg_class in place, and its commit lists each such row and that row's relation
// once. Any other change to pg_class, or to a relation, adds to one of those two lists.
void DefinitionChanges::NoteUpdateInPlace(uint32_t xid) {
  if (xid == 0) return;
  if (updates_in_place_.size() >= kMostTransactions) updates_in_place_.clear();
  ++updates_in_place_[xid];
}

DefinitionChanges::Verdict DefinitionChanges::Judge(const WalRecord& record, ByteView commit) {
  const auto noted = updates_in_place_.extract(record.xid);
  const int in_place = noted ? noted.mapped() : 0;
  const std::optional<TransactionEnd> end = ParseTransactionEnd(record.info, commit, major_version_);
  if (!end) return {};
  const Caches caches = CachesOf(major_version_);
  int class_rows = 0;
  int relations = 0;
  for (size_t at = 0; at < end->invalidations.size(); at += kInvalidationBytes) {
    const uint8_t kind = end->invalidations[at];
    const auto database = LoadNative<uint32_t>(end->invalidations, at + 4);
    if (kind == caches.class_by_oid) {
      ++class_rows;
    } else if (kind == kRelationMessage) {
      ++relations;
    } else if (database != 0 && kind != caches.class_by_name && kind != caches.statistics &&
               kind != caches.extended_statistics) {
      return {};
    }
  }
  // DROP DATABASE updates pg_database in place.
  if (class_rows == 0 && relations == 0) return {.definitions = false};
  return {.definitions = class_rows != in_place || relations != in_place, .like_vacuum = in_place > 0};
}

}  // namespace pgdiode
