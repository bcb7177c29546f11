#include "pgext/visible_records.h"

#include "pgext/shared/shim.h"

namespace pgdiode {

#if PG_VERSION_NUM < 190000
namespace {

// An image is applied, since it needs no read and later records rely on it. The mirror's WalTracer has the
// same rule.
bool LeavesPageAlone(const XLogRecord& header, const DecodedBkpBlock* blocks, XLogRecPtr end) {
  if (header.xl_rmid != RM_HEAP2_ID || (header.xl_info & XLOG_HEAP_OPMASK) != XLOG_HEAP2_VISIBLE)
    return false;
  const PageLedger* const ledger = LedgerOfMirror();
  return !blocks[kTableBlockOfVisible].apply_image && ledger != nullptr && ledger->map_only_after() != 0 &&
         end > ledger->map_only_after();
}

}  // namespace

#if PG_VERSION_NUM >= 150000
bool SetsOnlyMapBit(const DecodedXLogRecord& record) {
  return LeavesPageAlone(record.header, record.blocks, record.next_lsn);
}
bool SetsOnlyMapBit(XLogReaderState* reader) { return SetsOnlyMapBit(*reader->record); }
#else
bool SetsOnlyMapBit(XLogReaderState* reader) {
  return LeavesPageAlone(*reader->decoded_record, reader->blocks, reader->EndRecPtr);
}
#endif

void RedoMapBit(XLogReaderState* reader) {
  const auto& record = *DataOf<xl_heap_visible>(reader);
  const DecodedBkpBlock& page = BlockOf(*reader, kTableBlockOfVisible);
#if PG_VERSION_NUM >= 160000
  const TransactionId horizon = record.snapshotConflictHorizon;
  if (InHotStandby)
    ResolveRecoveryConflictWithSnapshot(horizon, record.flags & VISIBILITYMAP_XLOG_CATALOG_REL, FileOf(page));
#else
  const TransactionId horizon = record.cutoff_xid;
  if (InHotStandby) ResolveRecoveryConflictWithSnapshot(horizon, FileOf(page));
#endif
  Buffer map = InvalidBuffer;
  const bool due = XLogReadBufferForRedoExtended(reader, 0, RBM_ZERO_ON_ERROR, false, &map) == BLK_NEEDS_REDO;
  if (due && PageIsNew(PageOf(map))) PageInit(PageOf(map), BLCKSZ, 0);
  LockBuffer(map, BUFFER_LOCK_UNLOCK);
  if (due) {
    Relation table = CreateFakeRelcacheEntry(FileOf(page));
    visibilitymap_set(table, page.blkno, InvalidBuffer, reader->EndRecPtr, map, horizon,
                      record.flags & VISIBILITYMAP_VALID_BITS);
    FreeFakeRelcacheEntry(table);
  }
  ReleaseBuffer(map);
}

#else  // From 19 on, the record that prunes a page also sets its bit, and is replayed whole.
bool SetsOnlyMapBit(const DecodedXLogRecord& /*record*/) { return false; }
bool SetsOnlyMapBit(XLogReaderState* /*reader*/) { return false; }
void RedoMapBit(XLogReaderState* /*reader*/) {}
#endif

}  // namespace pgdiode
