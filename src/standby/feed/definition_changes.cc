#include "standby/feed/definition_changes.h"

#include "pgformat/native.h"
#include "standby/feed/wal_records.h"

namespace pgdiode {
namespace {

constexpr size_t kMostTransactions = 1000;  // One that aborts is never looked up.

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
  const std::optional<TransactionEnd> end = ParseTransactionEnd(record.info, MainData(commit), format_);
  if (!end) return {};
  const pg::SysCacheIds& caches = format_.syscache;
  int class_rows = 0;
  int relations = 0;
  for (const pg::SharedInvalidationMessage message : end->invalidations) {
    if (message.id == caches.reloid) {
      ++class_rows;
    } else if (message.id == pg::kSharedInvalRelcacheId) {
      ++relations;
    } else if (message.database != 0 && message.id != caches.relnamensp &&
               message.id != caches.statrelattinh && message.id != caches.statextdatastxoid) {
      return {};
    }
  }
  // DROP DATABASE updates pg_database in place.
  if (class_rows == 0 && relations == 0) return {.definitions = false};
  return {.definitions = class_rows != in_place || relations != in_place, .like_vacuum = in_place > 0};
}

}  // namespace pgdiode
