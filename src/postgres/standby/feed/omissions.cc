#include "postgres/standby/feed/omissions.h"

#include <algorithm>
#include <utility>

#include "postgres/standby/feed/wal_records.h"

namespace pgdiode {
namespace {

// From access/heapam_xlog.h, access/hash_xlog.h, access/brin_xlog.h and access/brin_tuple.h.
constexpr uint8_t kInsert = 0x00, kUpdate = 0x20, kMultiInsert = 0x50;
constexpr uint8_t kSplitComplete = 0x60, kMovePageContents = 0x70, kSqueezePage = 0x80;
constexpr uint8_t kNewSummary = 0x10, kMovedSummary = 0x20, kChangedSummary = 0x30;
constexpr uint8_t kPlaceholder = 0x40;
constexpr uint32_t kMostPagesPerRange = 131072;

constexpr size_t kMostIndexes = 10'000;
constexpr size_t kMostFreedPages = 100'000;

}  // namespace

std::optional<OmissionFinder::Omission> OmissionFinder::Note(const WalRecord& record, ByteView bytes) {
  hashes_ |= record.rmid == kHash;
  const uint8_t kind = record.info & RecordHeader::kKindMask;
  if (record.rmid == kHash && kind != kSplitComplete && kind != kMovePageContents && kind != kSqueezePage)
    return std::nullopt;
  ByteReader in(bytes);
  in.Raw(kRecordHeaderBytes);
  RecordBlocks named;
  if (!named.Read(in, major_version_)) return std::nullopt;
  // The records that compact a hash bucket can lack blocks 0 and 1. Block 2 is the page that loses the rows.
  const BlockReference* const page = named.Find(record.rmid == kHash && kind != kSplitComplete ? 2 : 0);
  if (page == nullptr) return std::nullopt;
  if (record.rmid == kHeap || record.rmid == kHeap2) return NoteRows(record, *page, named), std::nullopt;
  if (record.rmid == kGin && FreesGinPage(record.info)) return NoteFreed(*page, in.rest()), std::nullopt;
  const Moment deleted = record.rmid == kGin    ? BeforeReuse(named, record.end)
                         : record.rmid == kHash ? BeforeSplit(record.xid)
                                                : BeforeSummary(record.info & 0x70, *page, named, in.rest());
  if (deleted.position == 0) return std::nullopt;
  if (reported_.size() > kMostIndexes) reported_.erase(reported_.begin());
  Moment& reported = reported_[page->relation];
  if (deleted.position <= reported.position) return std::nullopt;
  reported = deleted;
  return Omission{page->relation, deleted};
}

void OmissionFinder::NoteEnd(uint32_t xid, std::optional<Moment> committed) {
  if (committed && next_commit_) *std::exchange(next_commit_, nullptr) = *committed;
  const auto open = open_.extract(xid);
  if (!open || !committed) return;
  for (const uint32_t slot : open.mapped()) deleted_[slot] = *committed;
  last_deleted_ = *committed;
}

void OmissionFinder::NoteAnyCommitted(Moment committed) {
  for (const auto& open : open_) {
    for (const uint32_t slot : open.second) deleted_[slot] = last_deleted_ = committed;
  }
}

void OmissionFinder::NoteUnseenCommitted(Moment committed) { unseen_ = last_deleted_ = committed; }

void OmissionFinder::NoteRows(const WalRecord& record, const BlockReference& page,
                              const RecordBlocks& named) {
  const uint32_t table = page.relation[2];
  const uint8_t operation = record.info & 0x70;
  // Until `hashes_`, an update is heeded and a later insertion is not.
  if (hashes_ &&
      (record.rmid == kHeap ? operation == kInsert || operation == kUpdate : operation == kMultiInsert))
    inserted_[record.xid % inserted_.size()] = {record.xid, table};
  if (!DeletesRow(record.rmid, record.info) || table < kFirstUserOid) return;
  // In an update, block 1 is the old row's page if the row moves. In a delete, it is the visibility map's.
  const BlockReference* const moved_from = operation == kUpdate ? named.Find(1) : nullptr;
  open_[record.xid].insert({table % kTableSlots, SlotOfPage((moved_from ? *moved_from : page).block)});
}

void OmissionFinder::NoteFreed(const BlockReference& page, ByteView data) {
  ByteReader in(data);
  in.Raw(8);  // Its place in its parent, and its right link.
  if (!next_commit_) next_commit_ = std::make_shared<Moment>();
  const FreePage freed{ReadNative(in), next_commit_};
  if (freed_.size() >= kMostFreedPages) freed_.clear(), forgotten_ = freed;
  freed_[{page.relation, page.block}] = freed;
}

Moment OmissionFinder::BeforeReuse(const RecordBlocks& named, Lsn end) {
  std::optional<FreePage> last;
  for (const BlockReference& page : named) {
    const auto freed = freed_.extract({page.relation, page.block});
    if (freed && (!last || static_cast<int32_t>(freed.mapped().next_xid - last->next_xid) >= 0))
      last = freed.mapped();
  }
  if (!last) last = forgotten_;
  if (!last) return {};
  return last->next_commit->position != 0 ? *last->next_commit : Moment{end, last->next_xid};
}

// The WAL does not name an index's table. But a split follows the insertion of a row there. A vacuum has no
// ID.
Moment OmissionFinder::BeforeSplit(uint32_t xid) const {
  const Insertion& last = inserted_[xid % inserted_.size()];
  return xid != 0 && last.xid == xid ? std::max(unseen_, deleted_[last.table % kTableSlots]) : last_deleted_;
}

// A placeholder is inserted, the range is read, and then the summary takes its place. Any other change only
// widens a summary. A record with an image of the page does not tell which it is.
Moment OmissionFinder::BeforeSummary(uint8_t operation, const BlockReference& page, const RecordBlocks& named,
                                     ByteView data) {
  const auto& index = page.relation;
  ByteReader tuple(named.DataOf(page));
  const uint32_t first = ReadNative(tuple);
  const bool placeholder = tuple.U8() & kPlaceholder;
  if (operation == kNewSummary && (placeholder || !tuple.ok())) {
    if (summarizing_.size() > kMostIndexes) summarizing_.erase(summarizing_.begin());
    ByteReader range(data);
    summarizing_[index] = {ReadNative(range), std::min(ReadNative(range), kMostPagesPerRange)};
  }
  if ((operation != kMovedSummary && operation != kChangedSummary) || !summarizing_.contains(index))
    return {};
  const Range range = summarizing_.at(index);
  if (tuple.ok() && (placeholder || first != range.first)) return {};
  if (tuple.ok()) summarizing_.erase(index);
  Moment last = std::max(unseen_, deleted_[SlotOfPage(range.first + range.pages - 1)]);
  for (uint32_t offset = 0; offset < range.pages; offset += kPagesPerSlot)
    last = std::max(last, deleted_[SlotOfPage(range.first + offset)]);
  return last;
}

}  // namespace pgdiode
