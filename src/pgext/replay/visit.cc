#include "pgext/replay/visit.h"

#include <algorithm>
#include <cstring>

#include "pgformat/format.h"

namespace pgdiode::replay {
namespace {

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

}  // namespace

void Visit::Classify(const DecodedXLogRecord& record, int block_id) {
  const auto on_item = [&](Use how, size_t offset) {
    if (offset + sizeof(OffsetNumber) > record.main_data_len) return;
    use = how;
    item = ReadAt<OffsetNumber>(record.main_data, offset);
  };
  const int kind = record.header.xl_info & ~XLR_INFO_MASK;
  use = Use::kAppend;
  if (record.blocks[block_id].has_image) return;
  if (record.header.xl_rmid == RM_BTREE_ID && block_id == 0) {
    if (kind == XLOG_BTREE_INSERT_LEAF || kind == XLOG_BTREE_INSERT_UPPER || kind == XLOG_BTREE_INSERT_POST) {
      on_item(Use::kInsert, offsetof(xl_btree_insert, offnum));
    } else {
      use = Use::kWhole;
    }
  } else if (record.header.xl_rmid == RM_HEAP2_ID &&
             (kind & XLOG_HEAP_OPMASK) <= pg::kXlogHeap2PruneVacuumCleanup) {
    use = Use::kWhole;  // Pruning, vacuuming or freezing.
  } else if (record.header.xl_rmid == RM_HEAP_ID) {
    switch (kind & XLOG_HEAP_OPMASK) {
      case XLOG_HEAP_DELETE:
        return on_item(Use::kChange, offsetof(xl_heap_delete, offnum));
      case XLOG_HEAP_LOCK:
        return on_item(Use::kChange, offsetof(xl_heap_lock, offnum));
      case XLOG_HEAP_UPDATE:
      case XLOG_HEAP_HOT_UPDATE:  // The old row is in block 1, or else in block 0.
        if (block_id == 1 || record.max_block_id < 1 || !record.blocks[1].in_use)
          on_item(Use::kChange, offsetof(xl_heap_update, old_offnum));
        return;
      default:
        return;
    }
  }
}

void Visit::FetchGuess() const { Fetch(guess); }

void Visit::FetchHeaders() {
  const Buffer buffer = *guess;
  if (buffer == InvalidBuffer) return;
  page = PageOf(buffer);
  Fetch(HeaderOf(buffer));
  Fetch(page);
  if (use == Use::kChange) Fetch(page + OffsetOfLinePointer(item));
}

void Visit::FetchPlace() const {
  if (page == nullptr) return;
  if (use == Use::kWhole) return FetchRange(page, 0, BLCKSZ);
  // Line pointers end at `lower`, and items grow down from `upper`.
  const uint32 lower = ReadAt<LocationIndex>(page, offsetof(PageHeaderData, pd_lower));
  const uint32 upper = ReadAt<LocationIndex>(page, offsetof(PageHeaderData, pd_upper));
  FetchRange(page, use == Use::kInsert ? OffsetOfLinePointer(item) : lower, lower + 1);
  FetchRange(page, upper - 32, upper);
  if (use == Use::kChange) {
    const uint32 row = ReadAt<ItemIdData>(page, OffsetOfLinePointer(item)).lp_off;
    FetchRange(page, row, row + kLineBytes);
  }
}

}  // namespace pgdiode::replay
