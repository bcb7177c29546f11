#include "postgres/standby/feed/wal_records.h"

#include <cstring>

#include "postgres/wal/headers.h"

namespace pgdiode {
namespace {

// From access/xlogrecord.h, access/xact.h, catalog/pg_control.h, storage/sinval.h and utils/syscache.h, of
// versions 14 to 18.
constexpr uint8_t kShutdownCheckpoint = 0x00, kOnlineCheckpoint = 0x10, kBackupEnd = 0x50;
constexpr uint8_t kParameterChange = 0x60;
constexpr uint8_t kShortData = 255, kLongData = 254, kOrigin = 253, kTopLevelXid = 252;
constexpr uint8_t kTablespaceManager = 5, kStandbyManager = 8, kHeapManager = 10, kDelete = 0x10;
constexpr uint8_t kOperationMask = 0x70, kCommit = 0x00, kCommitPrepared = 0x30, kHasInfo = 0x80;
constexpr uint32_t kHasDatabase = 1, kHasSubtransactions = 2, kHasFiles = 4, kHasInvalidations = 8;
constexpr uint32_t kHasPreparedXid = 16, kHasStatistics = 256;
constexpr size_t kInvalidationBytes = 16;
constexpr uint8_t kMembershipCache = 8, kRoleCache = 11, kFirstNonCache = 128;
constexpr uint8_t kUncachedCatalog = 251;  // The message names a catalog instead of a row.
constexpr uint32_t kSharedDependCatalog = 1214, kDependCatalog = 2608;
constexpr uint8_t kLastBlock = 32, kHasImage = 0x10, kSameFile = 0x80, kImageHasHole = 1;

// WAL is in the machine's byte order.
template <typename Number>
Number Native(ByteReader& reader) {
  Number value = 0;
  const ByteView bytes = reader.Raw(sizeof value);
  if (reader.ok()) std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

uint32_t Native32(ByteReader& reader) { return Native<uint32_t>(reader); }

// Reads the headers that follow those of the blocks, the first of which has `id`.
size_t MainDataSize(ByteReader& reader, uint8_t id) {
  for (; id == kOrigin || id == kTopLevelXid; id = reader.U8()) reader.Raw(id == kOrigin ? 2 : 4);
  return id == kShortData ? reader.U8() : id == kLongData ? Native32(reader) : 0;
}

// The payload of a record that names no blocks. Empty if it is malformed.
ByteView MainData(ByteView record) {
  ByteReader reader(record);
  reader.Raw(kRecordHeaderBytes);
  const size_t size = MainDataSize(reader, reader.U8());
  return size == reader.rest().size() ? reader.rest() : ByteView();
}

}  // namespace

uint32_t HashOid(uint32_t oid) {  // MurmurHash3's finalizer.
  oid = (oid ^ oid >> 16) * 0x85ebca6b;
  oid = (oid ^ oid >> 13) * 0xc2b2ae35;
  return oid ^ oid >> 16;
}

bool MayChangeCatalogs(uint8_t rmid, uint8_t info) {
  const uint8_t operation = info & kOperationMask;
  return rmid == RecordHeader::kTransaction && (info & kHasInfo) &&
         (operation == kCommit || operation == kCommitPrepared);
}

std::optional<CatalogChange> ParseCommit(ByteView record, int major_version) {
  ByteReader reader(MainData(record));
  const auto array = [&](size_t item_bytes) { return reader.Raw(Native32(reader) * item_bytes); };
  reader.Raw(8);  // The time.
  const uint32_t parts = Native32(reader);
  ByteReader database(reader.Raw(parts & kHasDatabase ? 8 : 0));
  ByteReader subtransactions(parts & kHasSubtransactions ? array(4) : ByteView());
  if (parts & kHasFiles) array(12);
  if (parts & kHasStatistics) array(major_version >= 18 ? 16 : 12);
  const ByteView messages = parts & kHasInvalidations ? array(kInvalidationBytes) : ByteView();
  if (!reader.ok()) return CatalogChange{.unknown = true};

  CatalogChange change{.database = Native32(database)};
  for (size_t at = 0; at < messages.size(); at += kInvalidationBytes) {
    const uint8_t cache = messages[at];
    ByteReader message(messages.subspan(at + 4));
    const bool shared = Native32(message) == 0;
    const uint32_t key = Native32(message);
    change.grants |= cache == kUncachedCatalog && key == kSharedDependCatalog;
    change.objects |= cache == kUncachedCatalog && key == kDependCatalog;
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
      !change.databases)
    return std::nullopt;
  ByteReader own_xid(record.subspan(offsetof(RecordHeader, xid)));
  change.xids.push_back(Native32(parts & kHasPreparedXid ? reader : own_xid));
  while (!subtransactions.rest().empty()) change.xids.push_back(Native32(subtransactions));
  return change;
}

bool DeletesRow(uint8_t rmid, uint8_t info) {
  return rmid == kHeapManager && (info & kOperationMask) == kDelete;
}

std::optional<SharedRow> DeletedSharedRow(ByteView record, int major_version) {
  const uint8_t compressed = major_version >= 15 ? 0x1C : 0x02;
  ByteReader reader(record);
  reader.Raw(kRecordHeaderBytes);
  ByteReader place{ByteView()};  // Of the first block, which is the row's.
  uint8_t id = reader.U8();
  for (; id <= kLastBlock && reader.ok(); id = reader.U8()) {
    const uint8_t flags = reader.U8();
    reader.Raw(flags & kHasImage ? 6 : 2);
    const uint8_t image = flags & kHasImage ? reader.U8() : 0;
    if ((image & kImageHasHole) && (image & compressed)) reader.Raw(2);
    const ByteView where = reader.Raw(flags & kSameFile ? 4 : 16);
    if (id == 0) place = ByteReader(where);
  }
  const size_t size = MainDataSize(reader, id);
  if (size > reader.rest().size()) return std::nullopt;
  ByteReader data(reader.rest().last(size));
  data.Raw(4);   // The transaction.
  place.Raw(4);  // The tablespace.
  const bool shared = Native32(place) == 0;
  const SharedRow row{Native32(place), Native32(place), Native<uint16_t>(data)};
  return shared && place.ok() && data.ok() ? std::optional(row) : std::nullopt;
}

bool TakesLocks(uint8_t rmid, uint8_t info) { return rmid == kStandbyManager && info >> 4 == 0; }

uint32_t LockEntries(uint8_t rmid, uint8_t info, uint32_t length) {
  constexpr uint32_t kLockBytes = 12;
  if (TakesLocks(rmid, info)) return (length - kRecordHeaderBytes) / kLockBytes;
  return rmid == RecordHeader::kDatabase ? 1 : 0;
}

bool ChangesParameters(uint8_t rmid, uint8_t info) {
  return rmid == RecordHeader::kXlog && (info & RecordHeader::kKindMask) == kParameterChange;
}

bool LowersWalLevel(ByteView record) {
  ByteReader reader(MainData(record));
  reader.Raw(5 * sizeof(uint32_t));  // The five limits.
  return Native32(reader) == 0 && reader.ok();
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
