#include "pgext/history/changed_pages.h"

#include <sys/mman.h>

#include <array>
#include <atomic>

#include "pgext/history/tables.h"
#include "pgext/shared/page_days.h"

namespace pgdiode::kept {
namespace {

static_assert(PageDays::kPartitionMove == XLH_DELETE_IS_PARTITION_MOVE);

// Only the places in use take memory. A file's ranges have neighbouring places, enough for 2 TB.
struct PageNotes {
  using Position = std::atomic<XLogRecPtr>;
  struct Range {
    Position changed;
    Position deleted;
    Position updated;
  };

  Position& OfFile(Oid file) { return files[file % files.size()]; }
  Range& OfRange(Oid file, BlockNumber range) { return ranges[(murmurhash32(file) + range) % ranges.size()]; }

  Position first_record;
  std::array<Position, 1 << 16> files;
  std::array<Range, 1 << 22> ranges;
};

PageNotes* page_notes = nullptr;

}  // namespace

void* MapSharedZeros(size_t bytes) {
  void* const memory =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg_internal("could not map anonymous shared memory: %m"));
  return memory;
}

bool KeepChangedPages() {
  if (KeepsHistory()) page_notes = static_cast<PageNotes*>(MapSharedZeros(sizeof(PageNotes)));
  return page_notes != nullptr;
}

void NoteFirstRecord(XLogReaderState* reader) {
  if (page_notes != nullptr) page_notes->first_record = reader->ReadRecPtr;
}

void NoteChangedPages(XLogReaderState* reader) {
  if (page_notes == nullptr) return;
  const uint8 operation = KindOf(reader) & XLOG_HEAP_OPMASK;
  const bool is_heap = XLogRecGetRmid(reader) == RM_HEAP_ID;
  const bool removes = is_heap && (operation == XLOG_HEAP_DELETE || operation == XLOG_HEAP_UPDATE ||
                                   operation == XLOG_HEAP_HOT_UPDATE);
  if (!removes && operation != (is_heap ? XLOG_HEAP_INSERT : XLOG_HEAP2_MULTI_INSERT)) return;
  const bool deletes =
      is_heap && operation == XLOG_HEAP_DELETE &&
      (As<xl_heap_delete>(XLogRecGetData(reader))->flags & XLH_DELETE_IS_PARTITION_MOVE) == 0;
#if PG_VERSION_NUM >= 150000
  const std::span blocks(&reader->record->blocks[0], reader->record->max_block_id + 1);
#else
  const std::span blocks(&reader->blocks[0], reader->max_block_id + 1);
#endif
  for (const DecodedBkpBlock& block : blocks) {
    if (!block.in_use || block.forknum != MAIN_FORKNUM) continue;
    const Oid file = FileNumberOf(FileOf(block));
    PageNotes::Range& range = page_notes->OfRange(file, block.blkno / PageDays::kRangePages);
    if (removes)
      (deletes ? range.deleted : range.updated).store(reader->EndRecPtr, std::memory_order_release);
    range.changed.store(reader->EndRecPtr, std::memory_order_release);
    page_notes->OfFile(file).store(reader->EndRecPtr, std::memory_order_release);
  }
}

bool AreChangesNotedAfter(XLogRecPtr position) {
  const XLogRecPtr first = page_notes->first_record;
  return (first != InvalidXLogRecPtr ? first : GetXLogReplayRecPtr(nullptr)) <= position;
}

XLogRecPtr LastChangeOf(Oid file) { return page_notes->OfFile(file); }
XLogRecPtr LastChangeOf(Oid file, BlockNumber range) { return page_notes->OfRange(file, range).changed; }
XLogRecPtr LastDeleteFrom(Oid file, BlockNumber range) { return page_notes->OfRange(file, range).deleted; }
XLogRecPtr LastUpdateIn(Oid file, BlockNumber range) { return page_notes->OfRange(file, range).updated; }

}  // namespace pgdiode::kept
