#include "postgres/replay/cache_warmer.h"

#include <algorithm>
#include <cstring>

namespace pgdiode::replay {
namespace {

// In pages ahead of replay. A record takes about 100 ns, and a miss up to 400.
constexpr uint32 kGuessDistance = 18, kHeaderDistance = 12, kPlaceDistance = 6;
// Records that visit no page, or the same one, would otherwise let the queue grow out of the cache.
constexpr XLogRecPtr kMostBytesAhead = 64 << 10;
constexpr uint32 kLineBytes = 64;

void Fetch(const void* address) {
  __builtin_prefetch(address, /*for writing*/ 1);
  asm volatile("");  // Or GCC finds that a loop of prefetches has no effect, and deletes it.
}

void FetchRange(const char* page, uint32 from, uint32 to) {
  to = std::min<uint32>(to, BLCKSZ);
  for (uint32 offset = from & -kLineBytes; offset < to; offset += kLineBytes) Fetch(page + offset);
}

uint32 OffsetOfLinePointer(OffsetNumber item) {
  return std::min<uint32>(SizeOfPageHeaderData + (item - 1U) * sizeof(ItemIdData),
                          BLCKSZ - sizeof(ItemIdData));
}

template <typename T>
T ReadAt(const char* bytes, size_t offset) {
  T value;
  std::memcpy(&value, bytes + offset, sizeof value);
  return value;
}

// What follows such a record may be in another timeline's file, which the reader learns by replaying it.
bool MayChangeTimeline(const DecodedXLogRecord& record) {
  const int kind = record.header.xl_info & ~XLR_INFO_MASK;
  return record.header.xl_rmid == RM_XLOG_ID &&
         (kind == XLOG_CHECKPOINT_SHUTDOWN || kind == XLOG_END_OF_RECOVERY);
}

}  // namespace

void CacheWarmer::Advance(XLogReaderState& reader, const Guesses& guesses, bool decode) {
  const XLogRecPtr now = reader.record->lsn;
  if (newest_lsn_ <= now) newest_ = reader.record, newest_lsn_ = now;
  while (replayed_ != added_ && at(replayed_).lsn <= now) {
    if (placed_ == replayed_) ++placed_;
    if (headed_ == replayed_) at(headed_++).page = nullptr;
    ++replayed_;
  }
  while (added_ - replayed_ < kGuessDistance && newest_lsn_ - now < kMostBytesAhead) {
    const DecodedXLogRecord* record = NextRecord(reader, decode);
    if (record == nullptr) break;
    newest_ = record, newest_lsn_ = record->lsn;
    Add(*record, guesses);
  }
  while (placed_ != headed_ && placed_ - replayed_ < kPlaceDistance) FetchPlace(at(placed_++));
  while (headed_ != added_ && headed_ - replayed_ < kHeaderDistance) FetchHeaders(at(headed_++));
}

const DecodedXLogRecord* CacheWarmer::NextRecord(XLogReaderState& reader, bool decode) {
  if (newest_->next != nullptr) return newest_->next;
  if (!decode || reader.record->lsn <= no_decoding_until_ || MayChangeTimeline(*newest_)) return nullptr;
  // This never waits, and keeps any error until replay gets there.
  const DecodedXLogRecord* record = XLogReadAhead(&reader, /*nonblocking=*/true);
  if (record == nullptr) no_decoding_until_ = newest_lsn_;
  return record;
}

void CacheWarmer::Add(const DecodedXLogRecord& record, const Guesses& guesses) {
  for (int id = 0; id <= record.max_block_id; ++id) {
    const DecodedBkpBlock& block = record.blocks[id];
    if (!block.in_use || block.forknum != MAIN_FORKNUM) continue;
    Visit visit{.lsn = record.lsn, .guess = &guesses.For(TagOf(block))};
    if (visit.guess == at(added_ - 1).guess) continue;
    Fetch(visit.guess);
    Classify(record, id, visit);
    at(added_++) = visit;
  }
}

void CacheWarmer::Classify(const DecodedXLogRecord& record, int block_id, Visit& visit) {
  const auto on_item = [&](Use use, size_t offset) {
    if (offset + sizeof(OffsetNumber) > record.main_data_len) return;
    visit.use = use;
    visit.item = ReadAt<OffsetNumber>(record.main_data, offset);
  };
  const int kind = record.header.xl_info & ~XLR_INFO_MASK;
  visit.use = Use::kAppend;
  if (record.blocks[block_id].has_image) return;
  if (record.header.xl_rmid == RM_BTREE_ID && block_id == 0) {
    if (kind == XLOG_BTREE_INSERT_LEAF || kind == XLOG_BTREE_INSERT_UPPER || kind == XLOG_BTREE_INSERT_POST) {
      on_item(Use::kInsert, offsetof(xl_btree_insert, offnum));
    } else {
      visit.use = Use::kWhole;
    }
  } else if (record.header.xl_rmid == RM_HEAP_ID) {
    switch (kind & XLOG_HEAP_OPMASK) {
      case XLOG_HEAP_DELETE:
        return on_item(Use::kChange, offsetof(xl_heap_delete, offnum));
      case XLOG_HEAP_LOCK:
        return on_item(Use::kChange, offsetof(xl_heap_lock, offnum));
      case XLOG_HEAP_UPDATE:
      case XLOG_HEAP_HOT_UPDATE:  // The old row is on the last page named.
        if (block_id == record.max_block_id) on_item(Use::kChange, offsetof(xl_heap_update, old_offnum));
        return;
      default:
        return;
    }
  }
}

void CacheWarmer::FetchHeaders(Visit& visit) {
  const Buffer buffer = *visit.guess;
  if (buffer == InvalidBuffer) return;
  visit.page = PageOf(buffer);
  Fetch(HeaderOf(buffer));
  Fetch(visit.page);
  if (visit.use == Use::kChange) Fetch(visit.page + OffsetOfLinePointer(visit.item));
}

void CacheWarmer::FetchPlace(const Visit& visit) {
  const char* const page = visit.page;
  if (page == nullptr) return;
  if (visit.use == Use::kWhole) return FetchRange(page, 0, BLCKSZ);
  // Line pointers end at `lower`, and items grow down from `upper`.
  const uint32 lower = ReadAt<LocationIndex>(page, offsetof(PageHeaderData, pd_lower));
  const uint32 upper = ReadAt<LocationIndex>(page, offsetof(PageHeaderData, pd_upper));
  FetchRange(page, visit.use == Use::kInsert ? OffsetOfLinePointer(visit.item) : lower, lower + 1);
  FetchRange(page, upper - 32, upper);
  if (visit.use == Use::kChange) {
    const uint32 row = ReadAt<ItemIdData>(page, OffsetOfLinePointer(visit.item)).lp_off;
    FetchRange(page, row, row + kLineBytes);
  }
}

}  // namespace pgdiode::replay
