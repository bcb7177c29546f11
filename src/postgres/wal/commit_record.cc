#include "postgres/wal/commit_record.h"

#include "postgres/wal/native.h"

namespace pgdiode {
namespace {

constexpr uint8_t kShortData = 255, kLongData = 254, kOrigin = 253, kTopLevelXid = 252;
constexpr uint8_t kHasInfo = 0x80;
constexpr uint32_t kHasInvalidations = 8;
// The time, the flags, the database and its tablespace, and a list of one cache entry.
constexpr size_t kLeastCatalogCommit = 8 + 4 + 8 + 4 + 16;
constexpr uint8_t kOnlineCheckpoint = 0x10;

Bytes Gather(const WalLayout& layout, const WalRecord& record, Lsn from, ByteView wal) {
  Bytes whole;
  ForEachPart(layout, record,
              [&](Lsn at, size_t size) { ByteWriter(whole).Raw(wal.subspan(at - from, size)); });
  return whole;
}

}  // namespace

ByteView MainData(ByteView record) {
  ByteReader reader(record);
  reader.Raw(kRecordHeaderBytes);
  uint8_t id = reader.U8();
  for (; id == kOrigin || id == kTopLevelXid; id = reader.U8()) reader.Raw(id == kOrigin ? 2 : 4);
  const size_t size = id == kShortData ? reader.U8() : id == kLongData ? ReadNative(reader) : 0;
  return size == reader.rest().size() ? reader.rest() : ByteView();
}

bool MayChangeCatalogs(uint8_t rmid, uint8_t info) {
  return RecordHeader{.info = info, .rmid = rmid}.Commits() && (info & kHasInfo);
}

std::optional<uint32_t> ChangedDatabase(const WalLayout& layout, const WalRecord& record, Lsn from,
                                        ByteView wal) {
  if (!MayChangeCatalogs(record.rmid, record.info) ||
      record.total_length < kRecordHeaderBytes + kLeastCatalogCommit) {
    return std::nullopt;
  }
  if (record.start < from) return kAnyDatabase;
  const Bytes whole = Gather(layout, record, from, wal);
  const ByteView data = MainData(whole);
  if (data.size() < kLeastCatalogCommit || !(LoadNative<uint32_t>(data, 8) & kHasInvalidations))
    return std::nullopt;
  return LoadNative<uint32_t>(data, 12);
}

std::optional<Lsn> RedoPoint(const WalLayout& layout, const WalRecord& record, Lsn from, ByteView wal) {
  const uint8_t kind = record.info & RecordHeader::kKindMask;
  if (record.rmid != RecordHeader::kXlog || record.start < from ||
      (kind != RecordHeader::kShutdown && kind != kOnlineCheckpoint)) {
    return std::nullopt;
  }
  const Bytes whole = Gather(layout, record, from, wal);
  const ByteView data = MainData(whole);
  return data.size() < sizeof(Lsn) ? std::nullopt : std::optional(LoadNative<Lsn>(data, 0));
}

}  // namespace pgdiode
