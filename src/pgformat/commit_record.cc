#include "pgformat/commit_record.h"

#include "pgformat/changed_relations.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

// The time, the flags, the database and its tablespace, and a list of one cache entry.
constexpr size_t kLeastCatalogCommit = 8 + 4 + 8 + 4 + 16;

Bytes Gather(const WalLayout& layout, const WalRecord& record, Lsn from, ByteView wal) {
  Bytes whole;
  ForEachPart(layout, record,
              [&](Lsn at, size_t size) { ByteWriter(whole).Raw(wal.subspan(at - from, size)); });
  return whole;
}

}  // namespace

std::optional<TransactionEnd> ParseTransactionEnd(uint8_t info, ByteView data, const pg::Format& format) {
  ByteReader in(data);
  TransactionEnd end{.time = ReadNative<uint64_t>(in)};
  const uint32_t xinfo = info & pg::kXlogXactHasInfo ? ReadNative(in) : 0;
  if (xinfo & pg::kXactXinfoHasDbinfo) {
    end.database = ReadNative(in);
    ReadNative(in);  // Its tablespace.
  }
  if (xinfo & pg::kXactXinfoHasSubxacts) end.subtransactions = ReadCountedArray<uint32_t>(in);
  if (xinfo & pg::kXactXinfoHasRelfilelocators) end.dropped_files = ReadCountedArray<pg::RelFileLocator>(in);
  if (xinfo & pg::kXactXinfoHasDroppedStats) in.Raw(ReadNative(in) * format.xl_xact_stats_item_bytes);
  if (xinfo & pg::kXactXinfoHasInvals)
    end.invalidations = ReadCountedArray<pg::SharedInvalidationMessage>(in);
  if (xinfo & pg::kXactXinfoHasTwophase) end.prepared = ReadNative(in);
  // The time at its origin comes last.
  if ((xinfo & pg::kXactXinfoHasOrigin) && in.rest().size() >= sizeof end.time)
    end.time = LoadNative<uint64_t>(in.rest().last(sizeof end.time), 0);
  return in.ok() ? std::optional(end) : std::nullopt;
}

bool MayChangeCatalogs(uint8_t rmid, uint8_t info) {
  return RecordHeader{.info = info, .rmid = rmid}.Commits() && (info & pg::kXlogXactHasInfo);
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
  if (data.size() < kLeastCatalogCommit || !(LoadNative<uint32_t>(data, 8) & pg::kXactXinfoHasInvals))
    return std::nullopt;
  return LoadNative<uint32_t>(data, 12);
}

void AddRelations(std::set<uint32_t>& relations, const std::set<uint32_t>& more) {
  constexpr size_t kMostRelations = 2000;
  relations.insert(more.begin(), more.end());
  if (relations.size() > kMostRelations || relations.contains(kAnyRelation)) relations = {kAnyRelation};
}

std::optional<CommitScope> ScopeOfCommit(const WalLayout& layout, int major, const WalRecord& record,
                                         Lsn from, ByteView wal) {
  const std::optional<uint32_t> database = ChangedDatabase(layout, record, from, wal);
  if (!database) return std::nullopt;
  CommitScope scope{.xid = record.xid, .database = *database};
  if (major == 0 || *database == kAnyDatabase) return scope;
  const Bytes whole = Gather(layout, record, from, wal);
  const auto end = ParseTransactionEnd(record.info, MainData(whole), pg::FormatOf(major));
  if (!end) return scope;
  if (end->prepared != 0) scope.xid = end->prepared;
  scope.relations.clear();
  for (const pg::SharedInvalidationMessage message : end->invalidations) {
    if (message.id == pg::kSharedInvalRelcacheId) AddRelations(scope.relations, {message.key});
  }
  return scope;
}

std::optional<Lsn> RedoPoint(const WalLayout& layout, const WalRecord& record, Lsn from, ByteView wal) {
  if (!RecordHeader{.info = record.info, .rmid = record.rmid}.IsCheckpoint() || record.start < from)
    return std::nullopt;
  const Bytes whole = Gather(layout, record, from, wal);
  const ByteView data = MainData(whole);
  return data.size() < sizeof(Lsn) ? std::nullopt : std::optional(LoadNative<Lsn>(data, 0));
}

}  // namespace pgdiode
