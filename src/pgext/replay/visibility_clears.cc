#include "pgext/replay/visibility_clears.h"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <span>

namespace pgdiode::replay {
namespace {

// The page that has the LSN `stamp` has only lost bits since `set_at`. Only replay writes a note.
struct ClearNote {
  std::atomic<XLogRecPtr> stamp;
  std::atomic<XLogRecPtr> set_at;
};

// An LSN belongs to one record, and so to one relation. No two pages of one map share a place, so a note
// need not name its page. Only the places in use take memory.
constexpr size_t kClearNotes = 1 << 18;
static_assert(kClearNotes >
              MaxBlockNumber / ((BLCKSZ - SizeOfPageHeaderData) * BITS_PER_BYTE / BITS_PER_HEAPBLOCK));
// The postmaster maps it as it loads the extension, so all of the server's processes share it.
void* const clear_notes =
    mmap(nullptr, kClearNotes * sizeof(ClearNote), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);

ClearNote& ClearNoteOf(Buffer map) {
  const BufferTag& tag = HeaderOf(map)->tag;
  const RelFileLocator file = FileOf(tag);
  return static_cast<ClearNote*>(
      clear_notes)[(hash_bytes(reinterpret_cast<const unsigned char*>(&file), sizeof file) + tag.blockNum) %
                   kClearNotes];
}

// A page of a map as it was before the record.
struct MapBefore {
  Buffer buffer;  // It is pinned.
  XLogRecPtr set_at;
  std::array<uint64, (BLCKSZ - SizeOfPageHeaderData) / sizeof(uint64)> bits;
};

void NoteIfOnlyCleared(const MapBefore& before) {
  LockBuffer(before.buffer, BUFFER_LOCK_SHARE);
  const auto* word = reinterpret_cast<const uint64*>(PageGetContents(PageOf(before.buffer)));
  uint64 gained = 0;
  for (const uint64 old : before.bits) gained |= *word++ & ~old;
  if (gained == 0 && clear_notes != MAP_FAILED) {
    ClearNote& note = ClearNoteOf(before.buffer);
    note.stamp = InvalidXLogRecPtr;
    note.set_at = before.set_at;
    note.stamp = PageGetLSN(PageOf(before.buffer));
  }
  UnlockReleaseBuffer(before.buffer);
}

// Pruning and XLOG_HEAP2_VISIBLE name a map's page only to set a bit.
bool MayOnlyClear(XLogReaderState* reader) {
  return XLogRecGetRmid(reader) == RM_HEAP_ID ||
         (KindOf(reader) & XLOG_HEAP_OPMASK) >= XLOG_HEAP2_MULTI_INSERT;
}

void RedoNotingClears(XLogReaderState* reader, RedoFunction redo) {
  static std::array<MapBefore, 2> maps;  // An update can clear bits on two pages.
  size_t count = 0;
  for (int id = 1; id <= XLogRecMaxBlockId(reader) && count < maps.size(); ++id) {
    const DecodedBkpBlock& block = *XLogRecGetBlock(reader, id);
    if (!block.in_use || block.forknum != VISIBILITYMAP_FORKNUM || !MayOnlyClear(reader)) continue;
    MapBefore& map = maps[count++];
    map.buffer =
        XLogReadBufferExtended(FileOf(block), block.forknum, block.blkno, RBM_ZERO_ON_ERROR, InvalidBuffer);
    // A withheld map reads as zeros, at which the redo function would panic. This is what vm_readbuf() does.
    LockBuffer(map.buffer, BUFFER_LOCK_EXCLUSIVE);
    if (PageIsNew(PageOf(map.buffer))) PageInit(PageOf(map.buffer), BLCKSZ, 0);
    map.set_at = LastBitSetAt(map.buffer, PageGetLSN(PageOf(map.buffer)));
    memcpy(map.bits.data(), PageGetContents(PageOf(map.buffer)), sizeof map.bits);
    LockBuffer(map.buffer, BUFFER_LOCK_UNLOCK);
  }
  redo(reader);
  for (const MapBefore& map : std::span(maps).first(count)) NoteIfOnlyCleared(map);
}

#if PG_VERSION_NUM >= 190000
// Whether the record adds or removes a row on a page that was all-visible.
bool ClearsAllVisible(XLogReaderState* reader) {
  const uint8 kind = KindOf(reader) & XLOG_HEAP_OPMASK;
  if (XLogRecGetRmid(reader) == RM_HEAP2_ID && kind == XLOG_HEAP2_MULTI_INSERT)
    return DataOf<xl_heap_multi_insert>(reader)->flags & XLH_INSERT_ALL_VISIBLE_CLEARED;
  if (XLogRecGetRmid(reader) != RM_HEAP_ID) return false;
  if (kind == XLOG_HEAP_INSERT) return DataOf<xl_heap_insert>(reader)->flags & XLH_INSERT_ALL_VISIBLE_CLEARED;
  if (kind == XLOG_HEAP_DELETE) return DataOf<xl_heap_delete>(reader)->flags & XLH_DELETE_ALL_VISIBLE_CLEARED;
  return (kind == XLOG_HEAP_UPDATE || kind == XLOG_HEAP_HOT_UPDATE) &&
         (DataOf<xl_heap_update>(reader)->flags &
          (XLH_UPDATE_OLD_ALL_VISIBLE_CLEARED | XLH_UPDATE_NEW_ALL_VISIBLE_CLEARED));
}

// If the plant's map had lost a bit already, as by a bad page, the record that changes the table names no
// page of the map. PostgreSQL 19 then leaves the standby's bit set, and index-only scans would show dead
// rows. This clears it, as earlier versions do.
void ClearBitsOfChangedPages(XLogReaderState* reader) {
  if (!ClearsAllVisible(reader)) return;
  for (int id = 0; id <= XLogRecMaxBlockId(reader); ++id) {
    const DecodedBkpBlock& block = *XLogRecGetBlock(reader, id);
    if (!block.in_use || block.forknum != MAIN_FORKNUM) continue;
    Relation table = CreateFakeRelcacheEntry(FileOf(block));
    Buffer map = InvalidBuffer;
    if (visibilitymap_get_status(table, block.blkno, &map) != 0) {
      LockBuffer(map, BUFFER_LOCK_EXCLUSIVE);
      visibilitymap_clear(table, block.blkno, map, VISIBILITYMAP_VALID_BITS);
      LockBuffer(map, BUFFER_LOCK_UNLOCK);
    }
    if (map != InvalidBuffer) ReleaseBuffer(map);
    FreeFakeRelcacheEntry(table);
  }
}
#endif

}  // namespace

void RedoGuardingMaps(XLogReaderState* reader, RedoFunction redo) {
  XLogRecMaxBlockId(reader) > 0 ? RedoNotingClears(reader, redo) : redo(reader);
#if PG_VERSION_NUM >= 190000
  ClearBitsOfChangedPages(reader);
#endif
}

XLogRecPtr LastBitSetAt(Buffer map, XLogRecPtr stamp) {
  if (stamp == InvalidXLogRecPtr || clear_notes == MAP_FAILED) return stamp;
  const ClearNote& note = ClearNoteOf(map);
  if (note.stamp != stamp) return stamp;
  const XLogRecPtr set_at = note.set_at;
  return note.stamp == stamp ? set_at : stamp;
}

}  // namespace pgdiode::replay
