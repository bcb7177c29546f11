#include "postgres/standby/feed/wal_records.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "postgres/wal/headers.h"
#include "postgres/wal/native.h"

namespace pgdiode {
namespace {

// From access/xlogrecord.h, access/xact.h, catalog/pg_control.h, storage/sinval.h and utils/syscache.h, of
// versions 14 to 18.
constexpr uint8_t kShutdownCheckpoint = 0x00, kOnlineCheckpoint = 0x10, kBackupEnd = 0x50;
constexpr uint8_t kParameterChange = 0x60, kEndOfRecovery = 0x90;
constexpr uint8_t kTablespaceManager = 5, kStandbyManager = 8;
constexpr uint32_t kHasDatabase = 1, kHasSubtransactions = 2, kHasFiles = 4, kHasInvalidations = 8;
constexpr uint32_t kWasPrepared = 16, kHasStatistics = 256;
constexpr uint8_t kHasParts = 0x80;
constexpr uint8_t kStorageManager = 2, kCreateFile = 0x10;
constexpr uint32_t kLockBytes = 12;
constexpr uint8_t kMembershipCache = 8, kRoleCache = 11;
constexpr uint8_t kUncachedCatalog = 251;  // The message names a catalog instead of a row.
constexpr uint32_t kSharedDependCatalog = 1214;
constexpr uint32_t kRoleSettingCatalog = 2964;

// The numbers of the system caches LANGOID and PROCOID.
uint8_t LanguageCache(int major_version) { return major_version >= 18 ? 36 : 34; }
uint8_t FunctionCache(int major_version) { return major_version >= 18 ? 47 : major_version >= 15 ? 45 : 43; }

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

std::optional<TransactionEnd> ParseTransactionEnd(uint8_t info, ByteView record, int major_version) {
  ByteReader reader(MainData(record));
  const auto array = [&](size_t item_bytes) { return reader.Raw(ReadNative(reader) * item_bytes); };
  reader.Raw(8);  // The time.
  const uint32_t parts = info & kHasParts ? ReadNative(reader) : 0;
  ByteReader database(reader.Raw(parts & kHasDatabase ? 8 : 0));
  TransactionEnd end{.database = ReadNative(database)};
  if (parts & kHasSubtransactions) end.subtransactions = array(4);
  if (parts & kHasFiles) end.dropped_files = array(12);
  if (parts & kHasStatistics) array(major_version >= 18 ? 16 : 12);
  if (parts & kHasInvalidations) end.invalidations = array(kInvalidationBytes);
  if (parts & kWasPrepared) end.prepared = ReadNative(reader);
  return reader.ok() ? std::optional(end) : std::nullopt;
}

std::optional<CatalogChange> ParseCommit(ByteView record, int major_version) {
  const std::optional<TransactionEnd> end = ParseTransactionEnd(kHasParts, record, major_version);
  if (!end) return CatalogChange{.unknown = true};
  const ByteView messages = end->invalidations;

  CatalogChange change{.drops_files = !end->dropped_files.empty(), .database = end->database};
  for (size_t at = 0; at < messages.size(); at += kInvalidationBytes) {
    const uint8_t cache = messages[at];
    ByteReader message(messages.subspan(at + 4));
    const bool shared = ReadNative(message) == 0;
    const uint32_t key = ReadNative(message);
    change.grants |= cache == kUncachedCatalog && key == kSharedDependCatalog;
    change.settings |= cache == kUncachedCatalog && key == kRoleSettingCatalog;
    change.languages |= cache == LanguageCache(major_version);
    change.functions += cache == FunctionCache(major_version) ? 1 : 0;
    if (cache == kRelationMessage) change.others.insert(HashOid(key));
    if (cache >= kFirstNonCache) continue;
    if (shared && cache > kRoleCache) {
      change.databases =
          true;  // Its key, such as the number of a replication origin, could pass for a function's.
      continue;
    }
    auto& hashes = cache == kRoleCache         ? change.roles
                   : cache == kMembershipCache ? change.memberships
                                               : change.others;
    hashes.insert(key);
  }
  if (change.roles.empty() && change.memberships.empty() && change.others.empty() && !change.grants &&
      !change.databases && !change.settings)
    return std::nullopt;
  return change;
}

bool TakesLocks(uint8_t rmid, uint8_t info) { return rmid == kStandbyManager && info >> 4 == 0; }

std::vector<PlantLock> ListLocks(ByteView record) {
  ByteReader reader(MainData(record));
  std::vector<PlantLock> locks;
  for (ByteReader all(reader.Raw(size_t{ReadNative(reader)} * kLockBytes)); !all.rest().empty();)
    locks.push_back({ReadNative(all), ReadNative(all), ReadNative(all)});
  return locks;
}

LockedRelations ParseLocks(ByteView record) {
  const std::vector<PlantLock> locks = ListLocks(record);
  if (locks.empty()) return {.catalog = true};
  return {locks[0].database, locks[0].relation,
          std::ranges::any_of(locks, [](const PlantLock& lock) { return lock.relation < kFirstUserOid; })};
}

uint32_t LockEntries(uint8_t rmid, uint8_t info, uint32_t length) {
  if (TakesLocks(rmid, info)) return (length - kRecordHeaderBytes) / kLockBytes;
  return rmid == RecordHeader::kDatabase ? 1 : 0;
}

std::optional<NewFile> CreatedFile(uint8_t rmid, uint8_t info, ByteView record) {
  if (rmid != kStorageManager || (info & RecordHeader::kKindMask) != kCreateFile) return std::nullopt;
  ByteReader reader(MainData(record));
  const NewFile file{ReadNative(reader), ReadNative(reader), ReadNative(reader)};
  return ReadNative(reader) == 0 && reader.ok() ? std::optional(file) : std::nullopt;
}

bool MovesDatabase(ByteView record) {
  ByteReader reader(MainData(record));
  const uint32_t database = ReadNative(reader);
  reader.Raw(4);  // Its new tablespace.
  return ReadNative(reader) == database && reader.ok();
}

bool BeginsRun(uint8_t rmid, uint8_t info) {
  const uint8_t kind = info & RecordHeader::kKindMask;
  return rmid == RecordHeader::kXlog && (kind == kShutdownCheckpoint || kind == kEndOfRecovery);
}

bool ChangesParameters(uint8_t rmid, uint8_t info) {
  return rmid == RecordHeader::kXlog && (info & RecordHeader::kKindMask) == kParameterChange;
}

bool LowersWalLevel(ByteView record) {
  ByteReader reader(MainData(record));
  reader.Raw(5 * sizeof(uint32_t));  // The five limits.
  return ReadNative(reader) == 0 && reader.ok();
}

std::optional<Landmark::Kind> LandmarkKind(uint8_t rmid, uint8_t info) {
  if (CopiesFiles(rmid, info)) return Landmark::Kind::kFileCopy;
  if (rmid != RecordHeader::kXlog) return std::nullopt;
  const uint8_t kind = info & RecordHeader::kKindMask;
  if (kind == kShutdownCheckpoint || kind == kOnlineCheckpoint) return Landmark::Kind::kCheckpoint;
  return kind == kBackupEnd ? std::optional(Landmark::Kind::kBackupEnd) : std::nullopt;
}

Lsn WhereItBegan(ByteView record) {
  Lsn began = 0;
  if (const ByteView data = MainData(record); data.size() >= sizeof began)
    std::memcpy(&began, data.data(), sizeof began);
  return began;
}

bool CreatesTablespace(uint8_t rmid, uint8_t info) { return rmid == kTablespaceManager && info >> 4 == 0; }

bool MakeTablespaceInPlace(MutableBytes record) {
  const size_t size = MainData(record).size();
  constexpr size_t kPathOffset = 4;  // After the OID.
  if (size <= kPathOffset) return false;
  record.last(size)[kPathOffset] = 0;
  const uint32_t crc = RecordCrc(record);
  std::memcpy(&record[offsetof(RecordHeader, crc)], &crc, sizeof crc);
  return true;
}

}  // namespace pgdiode
