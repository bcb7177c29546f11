#include "standby/wal_records.h"

#include <cstring>

#include "wal/headers.h"

namespace pgdiode {
namespace {

// From access/xlogrecord.h, access/xact.h, catalog/pg_control.h, storage/sinval.h and utils/syscache.h, of
// versions 14 to 18.
constexpr uint8_t kShutdownCheckpoint = 0x00, kOnlineCheckpoint = 0x10, kBackupEnd = 0x50;
constexpr uint8_t kParameterChange = 0x60;
constexpr uint8_t kShortData = 255, kLongData = 254, kOrigin = 253, kTopLevelXid = 252;
constexpr uint8_t kTablespaceManager = 5, kStandbyManager = 8;
constexpr uint8_t kOperationMask = 0x70, kCommit = 0x00, kCommitPrepared = 0x30, kHasInfo = 0x80;
constexpr uint32_t kHasDatabase = 1, kHasSubtransactions = 2, kHasFiles = 4, kHasInvalidations = 8;
constexpr uint32_t kHasStatistics = 256;
constexpr size_t kInvalidationBytes = 16;
constexpr uint8_t kMembershipCache = 8, kRoleCache = 11, kFirstNonCache = 128;

// WAL is in the machine's byte order.
uint32_t Native32(ByteReader& reader) {
  uint32_t value = 0;
  const ByteView bytes = reader.Raw(sizeof value);
  if (reader.ok()) std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

// The payload of a record that names no blocks. Empty if it is malformed.
ByteView MainData(ByteView record) {
  ByteReader reader(record);
  reader.Raw(kRecordHeaderBytes);
  uint8_t id = reader.U8();
  for (; id == kOrigin || id == kTopLevelXid; id = reader.U8()) reader.Raw(id == kOrigin ? 2 : 4);
  if (id != kShortData && id != kLongData) return {};
  const size_t size = id == kShortData ? reader.U8() : Native32(reader);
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
  if (parts & kHasDatabase) reader.Raw(8);
  if (parts & kHasSubtransactions) array(4);
  if (parts & kHasFiles) array(12);
  if (parts & kHasStatistics) array(major_version >= 18 ? 16 : 12);
  const ByteView messages = parts & kHasInvalidations ? array(kInvalidationBytes) : ByteView();
  if (!reader.ok()) return CatalogChange{.unknown = true};

  std::optional<CatalogChange> change;
  for (size_t at = 0; at < messages.size(); at += kInvalidationBytes) {
    const uint8_t cache = messages[at];
    if (cache >= kFirstNonCache) continue;
    ByteReader message(messages.subspan(at + 8));
    if (!change) change.emplace();
    auto& hashes = cache == kRoleCache         ? change->roles
                   : cache == kMembershipCache ? change->memberships
                                               : change->others;
    hashes.insert(Native32(message));
  }
  return change;
}

bool TakesLocks(uint8_t rmid, uint8_t info) { return rmid == kStandbyManager && info >> 4 == 0; }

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
