#include "base/result.h"
#include "standby/access/role_updates.h"
#include "standby/feed/rebuilds.h"
#include "standby/feed/wal_records.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pgdiode::Bytes record(data, data + size);
  for (const int major_version : {14, 15, 18}) pgdiode::ParseCommit(record, major_version);
  pgdiode::ParseSharedRowUpdate(pgdiode::pg::kXlogHeapUpdate, record, 15);
  pgdiode::ParseLocks(record);
  pgdiode::MovesDatabase(record);
  pgdiode::RebuildFinder finder(15);
  // As a file's creation, a lock, a sequence's page and a commit.
  finder.Note({.end = 1, .xid = 1, .rmid = 2, .info = 0x10}, record, 0);
  finder.Note({.end = 2, .xid = 1, .rmid = 8}, record, 1);
  finder.Note({.end = 3, .xid = 1, .rmid = 15}, record, 2);
  finder.Note({.end = 4, .xid = 1, .rmid = 1, .info = 0x80}, record, 3);
  // As a deletion and its commit, the split of a hash bucket, and a BRIN range's placeholder and summary.
  // Then as a GIN page that is freed and used again.
  pgdiode::Lsn end = 4;
  for (const auto& [rmid, info] : {std::pair<uint8_t, uint8_t>{10, 0x10},
                                   {1, 0},
                                   {12, 0x60},
                                   {17, 0x10},
                                   {17, 0x30},
                                   {13, 0x50},
                                   {13, 0x30}})
    finder.Note({.end = ++end, .xid = 2, .rmid = rmid, .info = info}, record, 3);
  pgdiode::LowersWalLevel(record);
  pgdiode::WhereItBegan(record);
  if (pgdiode::MakeTablespaceInPlace(record)) {
    pgdiode::Bytes again = record;
    CHECK(pgdiode::MakeTablespaceInPlace(again) && again == record);
  }
  return 0;
}
