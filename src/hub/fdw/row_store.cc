#include "hub/fdw/row_store.h"

#include <algorithm>
#include <utility>

#include "hub/fdw/settings.h"

extern "C" {
#include <tcop/pquery.h>
}

namespace pgdiode::hub {
namespace {

constexpr int kRowOverheadBytes = 16;   // About what a row takes in the temporary file, besides its values.
constexpr int kWrittenRunBytes = 7000;  // Each batch holds so much in memory.
// Text may be far longer than what counts towards max_pull, and temp_file_limit is only 4 GB more than that.
constexpr int64 kMostUncountedBytes = int64{1} << 30;

int64 session_bytes = 0;

struct HeldRows {
  MemoryContextCallback on_close{};
  int64 bytes = 0;
};

}  // namespace

RowStore::RowStore(const List* types, RowWriter* writer)
    : memory_(CurrentMemoryContext),
      row_memory_(NewMemoryContext(memory_, "pgdiode row")),
      decoders_(NewArray<Decoder>(list_length(types))),
      writer_(writer),
      values_(NewArray<Datum>(decoders_.size() + (writer == nullptr ? 1 : 2))),
      nulls_(NewArray<bool>(values_.size())) {
  TupleDesc description = CreateTemplateTupleDesc(static_cast<int>(values_.size()));
  AttrNumber number = 0;
  for (Decoder& decoder : decoders_) {
    decoder.Prepare(list_nth_oid(types, number));
    TupleDescInitEntry(description, ++number, nullptr, decoder.type(), -1, 0);
  }
  if (writer != nullptr) TupleDescInitEntry(description, ++number, nullptr, BYTEAOID, -1, 0);
  TupleDescInitEntry(description, ++number, nullptr, INT4OID, -1, 0);
#if PG_VERSION_NUM >= 190000
  TupleDescFinalize(description);
#endif
  slot_ = MakeSingleTupleTableSlot(description, &TTSOpsMinimalTuple);
  rows_ = tuplestore_begin_heap(false, false, work_mem);
  on_reset_.func = [](void* store) { session_bytes -= As<RowStore>(store)->bytes_; };
  on_reset_.arg = this;
  MemoryContextRegisterResetCallback(memory_, &on_reset_);
}

int RowStore::BeginBatch(const Historian* historian) {
  MemoryContext caller = MemoryContextSwitchTo(memory_);
  batches_ = lappend(batches_, New<Batch>(Batch{historian}));
  MemoryContextSwitchTo(caller);
  return list_length(batches_) - 1;
}

void RowStore::Add(int batch, const PGresult* rows) {
  MemoryContext caller = MemoryContextSwitchTo(row_memory_);
  const int columns = static_cast<int>(decoders_.size());
  for (int row = 0; row < PQntuples(rows); ++row) {
    int64 bytes = kRowOverheadBytes;
    for (int i = 0; i < columns; ++i) {
      if (!decoders_[i].Accepts(PQftype(rows, i)))
        elog(ERROR, "a mirror sent type %u in place of %u", PQftype(rows, i), decoders_[i].type());
      bytes += PQgetlength(rows, row, i);
    }
    BatchAt(batch).bytes += bytes;
    Count(bytes);
    if (!Write(batch, rows, row)) {
      StoreWritten(batch);  // A historian's rows keep their order.
      std::ranges::fill(nulls_, true);
      for (int i = 0; i < columns; ++i) {
        nulls_[i] = PQgetisnull(rows, row, i) != 0;
        if (!nulls_[i]) values_[i] = decoders_[i].Decode(PQgetvalue(rows, row, i), PQgetlength(rows, row, i));
      }
      Store(batch);
    }
    MemoryContextReset(row_memory_);
  }
  MemoryContextSwitchTo(caller);
}

bool RowStore::Write(int batch, const PGresult* rows, int row) {
  if (writer_ == nullptr || written_bytes_ - bytes_ > kMostUncountedBytes) return false;
  StringInfo written = &BatchAt(batch).written;
  if (written->data == nullptr) {
    MemoryContext caller = MemoryContextSwitchTo(memory_);
    initStringInfo(written);
    appendStringInfoSpaces(written, VARHDRSZ);
    MemoryContextSwitchTo(caller);
  }
  if (!writer_->Write(rows, row, decoders_, *BatchAt(batch).historian, written)) return false;
  if (written->len >= kWrittenRunBytes) StoreWritten(batch);
  return true;
}

void RowStore::StoreWritten(int batch) {
  StringInfoData& written = BatchAt(batch).written;
  if (written.len <= VARHDRSZ) return;
  SET_VARSIZE(written.data, written.len);
  written_bytes_ += std::exchange(written.len, VARHDRSZ);
  std::ranges::fill(nulls_, true);
  values_[decoders_.size()] = PointerGetDatum(written.data);
  nulls_[decoders_.size()] = false;
  Store(batch);
}

void RowStore::Store(int batch) {
  values_.back() = Int32GetDatum(batch);
  nulls_.back() = false;
  tuplestore_putvalues(rows_, slot_->tts_tupleDescriptor, values_.data(), nulls_.data());
}

void RowStore::Count(int64 bytes) {
  bytes_ += bytes;
  session_bytes += bytes;
  if (session_bytes <= int64{settings.max_pull_kb} * 1024) return;
  ereport(ERROR, errcode(ERRCODE_CONFIGURATION_LIMIT_EXCEEDED),
          errmsg("this session has pulled more than pgdiode.max_pull (%d kB) from the mirrors",
                 settings.max_pull_kb),
          errdetail("The rows of the running query and of open cursors count."),
          errhint("Ask for fewer rows or columns. EXPLAIN shows which conditions the mirrors apply."));
}

void RowStore::CompleteBatch(int batch) {
  StoreWritten(batch);
  BatchAt(batch).is_complete = true;
}

void RowStore::EndBatch(int batch) {
  Batch& ended = BatchAt(batch);
  if (ended.is_complete) return;
  bytes_ -= ended.bytes;
  session_bytes -= ended.bytes;
  ended.bytes = 0;
}

const Historian* RowStore::Next() {
  MemoryContext caller = MemoryContextSwitchTo(memory_);  // The slot frees a row when it takes the next.
  const Historian* historian = nullptr;
  while (historian == nullptr && tuplestore_gettupleslot(rows_, true, false, slot_)) {
    CHECK_FOR_INTERRUPTS();
    slot_getallattrs(slot_);
    const Batch& batch = BatchAt(DatumGetInt32(slot_->tts_values[values_.size() - 1]));
    if (!batch.is_complete) continue;
    if (writer_ == nullptr || slot_->tts_isnull[decoders_.size()]) {
      historian = batch.historian;
    } else {
      const bytea* const written = DatumGetByteaPP(slot_->tts_values[decoders_.size()]);
      writer_->Send({VARDATA_ANY(written), VARSIZE_ANY_EXHDR(written)});
    }
  }
  MemoryContextSwitchTo(caller);
  return historian;
}

void RowStore::Clear() {
  tuplestore_clear(rows_);
  session_bytes -= bytes_;
  bytes_ = 0;
}

void RowStore::Rewind() { tuplestore_rescan(rows_); }

// For a cursor WITH HOLD, PersistHoldablePortal() copies the result, ends the scans, and then sets the
// cursor's position. Each scan's rows go on counting until the cursor is closed, as far as the result is that
// large.
void RowStore::CountHeldRows() {
  const PortalData* const cursor = ActivePortal;
  if (cursor == nullptr || cursor->strategy != PORTAL_ONE_SELECT || cursor->holdStore == nullptr ||
      cursor->queryDesc != nullptr || cursor->createSubid == InvalidSubTransactionId)
    return;
  MemoryContext caller = MemoryContextSwitchTo(cursor->holdContext);
  auto* const held = New<HeldRows>();
  TupleTableSlot* const row = MakeSingleTupleTableSlot(cursor->tupDesc, &TTSOpsMinimalTuple);
  while (held->bytes < bytes_ && tuplestore_gettupleslot(cursor->holdStore, true, false, row)) {
    CHECK_FOR_INTERRUPTS();
    held->bytes += ExecFetchSlotMinimalTuple(row, nullptr)->t_len;
  }
  ExecDropSingleTupleTableSlot(row);
  MemoryContextSwitchTo(caller);
  held->bytes = Min(held->bytes, bytes_);
  bytes_ -= held->bytes;
  held->on_close.func = [](void* rows) { session_bytes -= As<HeldRows>(rows)->bytes; };
  held->on_close.arg = held;
  MemoryContextRegisterResetCallback(cursor->holdContext, &held->on_close);
}

void RowStore::End() {
  CountHeldRows();
  tuplestore_end(rows_);
}

}  // namespace pgdiode::hub
