#include "standby/feed/whole_tables.h"

#include "pgformat/decoded_record.h"
#include "standby/feed/omissions.h"
#include "standby/feed/wal_records.h"

namespace pgdiode {
namespace {

constexpr size_t kMostTables = 10'000;

}  // namespace

// A table with an extension's access method may lose rows unseen, so it counts once a page of it is written.
bool WholeTables::Heeds(uint8_t rmid, uint8_t info) {
  return OmissionFinder::DeletesRow(rmid, info) || WritesWholePages(rmid, info) || rmid == pg::kRmDbaseId ||
         (rmid >= pg::kRmGenericId && rmid != pg::kRmLogicalmsgId);
}

void WholeTables::Note(const WalRecord& record, ByteView bytes) {
  if (databases_.empty() || !Heeds(record.rmid, record.info)) return;
  DecodedRecord named;
  // A new database can have the OID of an old one.
  if (record.rmid == pg::kRmDbaseId || !named.Decode(bytes, format_.bkpimage)) return Forget();
  for (const BlockReference& page : named) databases_.erase(page.relation[2]);
}

void WholeTables::NoteCreated(uint32_t database, uint32_t table) {
  if (databases_.size() >= kMostTables) databases_.erase(databases_.begin());
  databases_[table] = database;
}

bool WholeTables::Contains(uint32_t database, uint32_t table) const {
  const auto found = databases_.find(table);
  return found != databases_.end() && found->second == database;
}

}  // namespace pgdiode
