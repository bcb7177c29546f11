#include "pgext/catalog_edits.h"

#include <array>
#include <utility>

#include "pgext/shared/shim.h"

extern "C" {
#include <access/hio.h>
#include <access/subtrans.h>
#include <access/toast_compression.h>
#include <access/toast_internals.h>
#include <executor/spi.h>
#include <parser/parse_relation.h>
}

namespace pgdiode {
namespace {

constexpr size_t kLongestPlainValue = 2000;  // PostgreSQL compresses from about here too.

auto* XidCounters() {
#if PG_VERSION_NUM >= 170000
  return TransamVariables;
#else
  return ShmemVariableCache;
#endif
}

Datum ParseColumnValue(const FormData_pg_attribute& column, char* text) {
  // An empty array has no dimension, and an ACL must have one.
  if (column.atttypid == ACLITEMARRAYOID && strcmp(text, "{}") == 0) return PointerGetDatum(make_empty_acl());
  Oid input = InvalidOid;
  Oid parameter = InvalidOid;
  getTypeInputInfo(column.atttypid, &input, &parameter);
  const Datum value = OidInputFunctionCall(input, text, parameter, column.atttypmod);
  if (column.attlen != -1 || strlen(text) < kLongestPlainValue) return value;
  const Datum compressed = toast_compress_datum(value, TOAST_PGLZ_COMPRESSION);
  return compressed != 0 ? compressed : value;
}

// `old` may be null. Columns that it lacks and that `assignments` does not name are NULL.
HeapTuple FormEditedRow(Relation catalog, HeapTuple old, const char* assignments) {
  TupleDesc columns = RelationGetDescr(catalog);
  auto* const values = static_cast<Datum*>(palloc0(columns->natts * sizeof(Datum)));
  auto* const nulls = static_cast<bool*>(memset(palloc(columns->natts), true, columns->natts));
  if (old != nullptr) heap_deform_tuple(old, columns, values, nulls);

  char* entry = static_cast<char*>(palloc0(strlen(assignments) / 2 + 1));
  const char* const end = entry + hex_decode(assignments, strlen(assignments), entry);
  while (entry < end) {
    char* const name = std::exchange(entry, entry + strlen(entry) + 1);
    char* const equals = strchr(name, '=');
    if (equals != nullptr) *equals = '\0';
    const int index = attnameAttNum(catalog, name, /*sysColOK=*/false) - 1;
    if (index < 0) ereport(ERROR, errmsg_internal("that catalog has no column %s", name));
    nulls[index] = equals == nullptr;
    if (equals != nullptr) values[index] = ParseColumnValue(*TupleDescAttr(columns, index), equals + 1);
  }
  HeapTuple row = heap_form_tuple(columns, values, nulls);
  if (row->t_len > MaxHeapTupleSize)
    ereport(ERROR, errmsg_internal("a row of %s is too long", RelationGetRelationName(catalog)));
  return row;
}

// Returns the buffer locked, with its page no longer all-visible.
Buffer LockPageForEdit(Relation catalog, BlockNumber block) {
  const Buffer buffer = ReadBuffer(catalog, block);
  Buffer map = InvalidBuffer;
  visibilitymap_pin(catalog, BufferGetBlockNumber(buffer), &map);
  LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
  Page page = BufferGetPage(buffer);
  if (PageIsNew(page)) PageInit(page, BLCKSZ, 0);
  PageClearAllVisible(page);
  visibilitymap_clear(catalog, BufferGetBlockNumber(buffer), map, VISIBILITYMAP_VALID_BITS);
  ReleaseBuffer(map);
  MarkBufferDirty(buffer);
  return buffer;
}

// The hint bits say that `xid` has committed, so nobody looks for it in pg_xact.
void AppendRow(Relation catalog, HeapTuple row, TransactionId xid) {
  row->t_data->t_infomask &= ~HEAP_XACT_MASK;  // As heap_prepare_insert() does.
  row->t_data->t_infomask |= HEAP_XMIN_COMMITTED | HEAP_XMAX_INVALID;
  HeapTupleHeaderSetXmin(row->t_data, xid);
  HeapTupleHeaderSetXmax(row->t_data, InvalidTransactionId);
  HeapTupleHeaderSetCmin(row->t_data, FirstCommandId);

  const BlockNumber blocks = RelationGetNumberOfBlocks(catalog);
  Buffer buffer = LockPageForEdit(catalog, blocks > 0 ? blocks - 1 : P_NEW);
  if (PageGetHeapFreeSpace(BufferGetPage(buffer)) < MAXALIGN(row->t_len)) {
    UnlockReleaseBuffer(buffer);
    buffer = LockPageForEdit(catalog, P_NEW);
  }
  RelationPutHeapTuple(catalog, buffer, row, /*token=*/false);
  UnlockReleaseBuffer(buffer);
}

void ExpireRow(Relation catalog, ItemPointerData place, TransactionId xid) {
  const Buffer buffer = LockPageForEdit(catalog, ItemPointerGetBlockNumber(&place));
  Page page = BufferGetPage(buffer);
  auto* const row = reinterpret_cast<HeapTupleHeader>(PageGetItem(page, PageGetItemId(page, place.ip_posid)));
  row->t_infomask = (row->t_infomask & ~HEAP_XMAX_BITS) | HEAP_XMAX_COMMITTED;
  HeapTupleHeaderClearHotUpdated(row);
  HeapTupleHeaderSetXmax(row, xid);
  row->t_ctid = place;
  UnlockReleaseBuffer(buffer);
}

// The indexes of catalogs are plain B-trees on columns.
void IndexRow(Relation catalog, Relation index, HeapTuple row) {
  std::array<Datum, INDEX_MAX_KEYS> values{};
  std::array<bool, INDEX_MAX_KEYS> nulls{};
  // heap_getattr() is inline, and calls functions that older minor releases lack.
  for (int key = 0; key < index->rd_index->indnatts; ++key)
    values[key] = SPI_getbinval(row, catalog->rd_att, index->rd_index->indkey.values[key], &nulls[key]);
  // For an unlogged index, PostgreSQL writes no WAL.
  const char persistence = std::exchange(index->rd_rel->relpersistence, RELPERSISTENCE_UNLOGGED);
  btinsert(index, values.data(), nulls.data(), &row->t_self, catalog, UNIQUE_CHECK_NO,
           /*indexUnchanged=*/false, nullptr);
  index->rd_rel->relpersistence = persistence;
}

// Snapshots that are taken from now on see the edit, and older ones do not.
void CommitEdit(Relation catalog) {
  LWLockAcquire(ProcArrayLock, LW_EXCLUSIVE);
  LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
  XidCounters()->latestCompletedXid = XidCounters()->nextXid;
  FullTransactionIdAdvance(&XidCounters()->nextXid);
  ++XidCounters()->xactCompletionCount;
  LWLockRelease(XidGenLock);
  LWLockRelease(ProcArrayLock);

  const Oid database = catalog->rd_rel->relisshared ? InvalidOid : MyDatabaseId;
  const std::array<SharedInvalidationMessage, 2> messages = {
      {{.cat = {SHAREDINVALCATALOG_ID, database, RelationGetRelid(catalog)}},
       {.rc = {SHAREDINVALRELCACHE_ID, database, InvalidOid}}}};
  SendSharedInvalidMessages(messages.data(), messages.size());
}

HeapTuple FetchRow(Relation catalog, const char* ctid) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  auto* const place = reinterpret_cast<ItemPointer>(DirectFunctionCall1(tidin, CStringGetDatum(ctid)));
  TupleTableSlot* const slot = table_slot_create(catalog, nullptr);
  if (!table_tuple_fetch_row_version(catalog, place, SnapshotSelf, slot))
    ereport(ERROR, errmsg_internal("that catalog has no row at %s", ctid));
  HeapTuple row = ExecCopySlotHeapTuple(slot);
  ExecDropSingleTupleTableSlot(slot);
  return row;
}

}  // namespace

Datum EditCatalog(FunctionCallInfo call, PGFunction stock) {
  if (StopOfThePast() == 0 || !IsOwnSession() || !superuser_arg(GetAuthenticatedUserId())) return stock(call);
  Relation catalog = table_open(DatumGetObjectId(call->args[0].value), RowExclusiveLock);
  const char* const ctid = OidOutputFunctionCall(F_TEXTOUT, call->args[1].value);
  const char* const assignments = OidOutputFunctionCall(F_TEXTOUT, call->args[2].value);
  HeapTuple old = ctid[0] != '\0' ? FetchRow(catalog, ctid) : nullptr;
  HeapTuple row = assignments[0] != '\0' ? FormEditedRow(catalog, old, assignments) : nullptr;
  List* const index_oids = RelationGetIndexList(catalog);
  List* indexes = NIL;
  for (int at = 0; at < list_length(index_oids); ++at)
    indexes = lappend(indexes, index_open(list_nth_oid(index_oids, at), RowExclusiveLock));

  // Half an edit cannot be rolled back. An error here stops the server, whose next start has new files.
  START_CRIT_SECTION();
  const TransactionId xid = XidFromFullTransactionId(ReadNextFullTransactionId());
  ExtendSUBTRANS(xid);
  if (row != nullptr) AppendRow(catalog, row, xid);
  for (int at = 0; row != nullptr && at < list_length(indexes); ++at)
    IndexRow(catalog, static_cast<Relation>(list_nth(indexes, at)), row);
  if (old != nullptr) ExpireRow(catalog, old->t_self, xid);
  CommitEdit(catalog);
  END_CRIT_SECTION();

  for (int at = 0; at < list_length(indexes); ++at)
    index_close(static_cast<Relation>(list_nth(indexes, at)), NoLock);
  table_close(catalog, NoLock);
  return 0;
}

}  // namespace pgdiode
