#include "standby/feed/omissions.h"

#include <algorithm>
#include <utility>

#include "standby/feed/wal_records.h"

namespace pgdiode {
namespace {

constexpr uint32_t kMostPagesPerRange = 131072;

constexpr size_t kMostIndexes = 10'000;
constexpr size_t kMostFreedPages = 100'000;

}  // namespace

std::optional<OmissionFinder::Omission> OmissionFinder::Note(const WalRecord& record, ByteView bytes) {
  hashes_ |= record.rmid == pg::kRmHashId;
  const uint8_t kind = KindOf(record.info);
  if (record.rmid == pg::kRmHashId && kind != pg::kXlogHashSplitComplete &&
      kind != pg::kXlogHashMovePageContents && kind != pg::kXlogHashSqueezePage)
    return std::nullopt;
  DecodedRecord named;
  if (!named.Decode(bytes, format_.bkpimage)) return std::nullopt;
  // The records that compact a hash bucket can lack blocks 0 and 1. Block 2 is the page that loses the rows.
  const BlockReference* const page =
      named.Find(record.rmid == pg::kRmHashId && kind != pg::kXlogHashSplitComplete ? 2 : 0);
  if (page == nullptr) return std::nullopt;
  if (record.rmid == pg::kRmHeapId || record.rmid == pg::kRmHeap2Id)
    return NoteRows(record, *page, named), std::nullopt;
  if (record.rmid == pg::kRmGinId && FreesGinPage(record.info))
    return NoteFreed(*page, named.main_data()), std::nullopt;
  const Moment deleted = record.rmid == pg::kRmGinId    ? BeforeReuse(named, record.end)
                         : record.rmid == pg::kRmHashId ? BeforeSplit(record.xid)
                                                        : BeforeSummary(record.info & pg::kXlogBrinOpmask,
                                                                        *page, named, named.main_data());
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
                              const DecodedRecord& named) {
  const uint32_t table = page.relation[2];
  const uint8_t operation = record.info & pg::kXlogHeapOpmask;
  // Until `hashes_`, an update is heeded and a later insertion is not.
  if (hashes_ &&
      (record.rmid == pg::kRmHeapId ? operation == pg::kXlogHeapInsert || operation == pg::kXlogHeapUpdate
                                    : operation == pg::kXlogHeap2MultiInsert))
    inserted_[record.xid % inserted_.size()] = {record.xid, table};
  if (!DeletesRow(record.rmid, record.info) || table < kFirstUserOid) return;
  // In an update, block 1 is the old row's page if the row moves. In a delete, it is the visibility map's.
  const BlockReference* const moved_from = operation == pg::kXlogHeapUpdate ? named.Find(1) : nullptr;
  open_[record.xid].insert({table % kTableSlots, SlotOfPage((moved_from ? *moved_from : page).block)});
}

void OmissionFinder::NoteFreed(const BlockReference& page, ByteView data) {
  if (!next_commit_) next_commit_ = std::make_shared<Moment>();
  const FreePage freed{Leading<pg::GinxlogDeletePage>(data).value_or(pg::GinxlogDeletePage{}).delete_xid,
                       next_commit_};
  if (freed_.size() >= kMostFreedPages) freed_.clear(), forgotten_ = freed;
  freed_[{page.relation, page.block}] = freed;
}

Moment OmissionFinder::BeforeReuse(const DecodedRecord& named, Lsn end) {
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
Moment OmissionFinder::BeforeSummary(uint8_t operation, const BlockReference& page,
                                     const DecodedRecord& named, ByteView data) {
  const auto& index = page.relation;
  ByteReader tuple(named.DataOf(page));
  const uint32_t first = ReadNative(tuple);
  const bool placeholder = tuple.U8() & pg::kBrinPlaceholderMask;
  if (operation == pg::kXlogBrinInsert && (placeholder || !tuple.ok())) {
    if (summarizing_.size() > kMostIndexes) summarizing_.erase(summarizing_.begin());
    const auto insert = Leading<pg::XlBrinInsert>(data).value_or(pg::XlBrinInsert{});
    summarizing_[index] = {insert.heap_block, std::min(insert.pages_per_range, kMostPagesPerRange)};
  }
  if ((operation != pg::kXlogBrinUpdate && operation != pg::kXlogBrinSamepageUpdate) ||
      !summarizing_.contains(index))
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
