#include "standby/feed/wal_records.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "pgformat/headers.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

constexpr uint32_t kSharedDependCatalog = 1214;
constexpr uint32_t kRoleSettingCatalog = 2964;

}  // namespace

uint32_t HashOid(uint32_t oid) {  // MurmurHash3's finalizer.
  oid = (oid ^ oid >> 16) * 0x85ebca6b;
  oid = (oid ^ oid >> 13) * 0xc2b2ae35;
  return oid ^ oid >> 16;
}

// No other command touches the rows in pg_attribute of all six system columns, unless each has a grant.
bool CreatesOrDrops(const CatalogChange& change, uint32_t table) {
  for (int32_t column = -6; column < 0; ++column) {
    if (!change.others.contains(table ^ std::rotl(HashOid(column), 8))) return false;
  }
  return true;
}

std::optional<CatalogChange> ParseCommit(ByteView record, int major_version) {
  const pg::Format& format = pg::FormatOf(major_version);
  const std::optional<TransactionEnd> end =
      ParseTransactionEnd(pg::kXlogXactHasInfo, MainData(record), format);
  if (!end) return CatalogChange{.unknown = true};

  CatalogChange change{.drops_files = !end->dropped_files.empty(), .database = end->database};
  for (const pg::SharedInvalidationMessage message : end->invalidations) {
    const int8_t cache = message.id;
    const bool shared = message.database == 0;
    const uint32_t key = message.key;
    change.grants |= cache == pg::kSharedInvalSnapshotId && key == kSharedDependCatalog;
    change.settings |= cache == pg::kSharedInvalSnapshotId && key == kRoleSettingCatalog;
    change.languages |= cache == format.syscache.langoid;
    change.functions += cache == format.syscache.procoid ? 1 : 0;
    if (cache == pg::kSharedInvalRelcacheId) change.others.insert(HashOid(key));
    if (cache < 0) continue;
    if (shared && cache > pg::kAuthOid) {
      change.databases =
          true;  // Its key, such as the number of a replication origin, could pass for a function's.
      continue;
    }
    auto& hashes = cache == pg::kAuthOid          ? change.roles
                   : cache == pg::kAuthMemMemRole ? change.memberships
                                                  : change.others;
    hashes.insert(key);
  }
  if (change.roles.empty() && change.memberships.empty() && change.others.empty() && !change.grants &&
      !change.databases && !change.settings)
    return std::nullopt;
  return change;
}

bool TakesLocks(uint8_t rmid, uint8_t info) {
  return rmid == pg::kRmStandbyId && KindOf(info) == pg::kXlogStandbyLock;
}

NativeArray<pg::XlStandbyLock> ListLocks(ByteView record) {
  ByteReader reader(MainData(record));
  return ReadCountedArray<pg::XlStandbyLock>(reader);
}

LockedRelations ParseLocks(ByteView record) {
  const NativeArray<pg::XlStandbyLock> locks = ListLocks(record);
  if (locks.empty()) return {.catalog = true};
  const pg::XlStandbyLock first = *locks.begin();
  LockedRelations locked{first.database, first.relation};
  for (const pg::XlStandbyLock lock : locks) locked.catalog |= lock.relation < kFirstUserOid;
  return locked;
}

uint32_t LockEntries(uint8_t rmid, uint8_t info, uint32_t length) {
  if (TakesLocks(rmid, info)) return (length - kRecordHeaderBytes) / sizeof(pg::XlStandbyLock);
  return rmid == pg::kRmDbaseId ? 1 : 0;
}

std::optional<pg::RelFileLocator> CreatedFile(uint8_t rmid, uint8_t info, ByteView record) {
  if (rmid != pg::kRmSmgrId || KindOf(info) != pg::kXlogSmgrCreate) return std::nullopt;
  const auto create = Leading<pg::XlSmgrCreate>(MainData(record));
  return create && create->fork == pg::kMainForknum ? std::optional(create->rlocator) : std::nullopt;
}

bool MovesDatabase(ByteView record) {
  const auto copy = Leading<pg::XlDbaseCreateFileCopyRec>(MainData(record));
  return copy && copy->db_id == copy->src_db_id;
}

bool BeginsRun(uint8_t rmid, uint8_t info) {
  const RecordHeader header{.info = info, .rmid = rmid};
  return header.ShutsDown() || header.IsXlog(pg::kXlogEndOfRecovery);
}

bool ChangesParameters(uint8_t rmid, uint8_t info) {
  return RecordHeader{.info = info, .rmid = rmid}.IsXlog(pg::kXlogParameterChange);
}

bool LowersWalLevel(ByteView record) {
  const auto change = Leading<pg::XlParameterChange>(MainData(record));
  return change && change->wal_level == pg::kWalLevelMinimal;
}

std::optional<Landmark::Kind> LandmarkKind(uint8_t rmid, uint8_t info) {
  if (CopiesFiles(rmid, info)) return Landmark::Kind::kFileCopy;
  const RecordHeader header{.info = info, .rmid = rmid};
  if (header.IsCheckpoint()) return Landmark::Kind::kCheckpoint;
  return header.IsXlog(pg::kXlogBackupEnd) ? std::optional(Landmark::Kind::kBackupEnd) : std::nullopt;
}

Lsn WhereItBegan(ByteView record) { return Leading<Lsn>(MainData(record)).value_or(0); }

bool CreatesTablespace(uint8_t rmid, uint8_t info) {
  return rmid == pg::kRmTblspcId && KindOf(info) == pg::kXlogTblspcCreate;
}

std::string TablespacePath(ByteView record) {
  std::string_view path = AsText(MainData(record));
  path.remove_prefix(std::min(sizeof(pg::XlTblspcCreateRec), path.size()));
  return std::string(path.substr(0, path.find('\0')));
}

uint32_t TablespaceOid(ByteView record) {
  pg::XlTblspcCreateRec created{};
  if (const ByteView data = MainData(record); data.size() >= sizeof created)
    std::memcpy(&created, data.data(), sizeof created);
  return created.ts_id;
}

bool MakeTablespaceInPlace(MutableBytes record) {
  const size_t size = MainData(record).size();
  constexpr size_t kPathOffset = sizeof(pg::XlTblspcCreateRec);
  if (size <= kPathOffset) return false;
  record.last(size)[kPathOffset] = 0;
  const uint32_t crc = RecordCrc(record);
  std::memcpy(&record[offsetof(RecordHeader, crc)], &crc, sizeof crc);
  return true;
}

}  // namespace pgdiode
