#include "base/result.h"
#include "postgres/standby/feed/wal_records.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pgdiode::Bytes record(data, data + size);
  for (const int major_version : {14, 15, 18}) pgdiode::ParseCommit(record, major_version);
  pgdiode::ParseLocks(record);
  pgdiode::LowersWalLevel(record);
  pgdiode::WhereItBegan(record);
  if (pgdiode::MakeTablespaceInPlace(record)) {
    pgdiode::Bytes again = record;
    CHECK(pgdiode::MakeTablespaceInPlace(again) && again == record);
  }
  return 0;
}
