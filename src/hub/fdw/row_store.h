// The rows that mirrors have sent for one scan: in memory up to work_mem, and beyond that in a temporary
// file.
//
// Rows arrive in batches, one for each attempt to ask a mirror. Only a batch that was completed is read back,
// so a failed attempt can be repeated on a sibling.
#pragma once

#include "hub/fdw/historians.h"
#include "hub/fdw/row_writer.h"
#include "hub/fdw/types.h"

extern "C" {
#include <executor/tuptable.h>
#include <utils/tuplestore.h>
}

namespace pgdiode::hub {

class RowStore {
 public:
  // `types` has the OIDs of the rows' columns. The store must be allocated in the current memory context. It
  // counts towards pgdiode.max_pull until that context is reset. The rows that `writer` can write are kept in
  // that form, and Next() sends them to the client as it passes them.
  explicit RowStore(const List* types, RowWriter* writer = nullptr);

  int BeginBatch(const Historian* historian);
  int newest_batch() const { return list_length(batches_) - 1; }
  // Raises an error if the session would hold too much.
  void Add(int batch, const PGresult* rows);
  void CompleteBatch(int batch);
  // Unless the batch was completed, its rows no longer count towards pgdiode.max_pull.
  void EndBatch(int batch);

  // Moves to the next row and returns its historian, or null at the end.
  const Historian* Next();
  // Valid until the next call of Next().
  NullableDatum Value(int column) const { return {slot_->tts_values[column], slot_->tts_isnull[column]}; }
  void Rewind();
  void Clear();
  // Removes the temporary file. After an error, PostgreSQL does so.
  void End();

 private:
  struct Batch {
    const Historian* historian = nullptr;
    bool is_complete = false;
    int64 bytes = 0;
    StringInfoData written{};  // Its last rows, which are not stored yet.
  };

  Batch& BatchAt(int number) const { return *As<Batch>(list_nth(batches_, number)); }
  bool Write(int batch, const PGresult* rows, int row);
  void StoreWritten(int batch);
  void Store(int batch);
  void Count(int64 bytes);
  void CountHeldRows();

  MemoryContext memory_;
  MemoryContext row_memory_;
  MemoryContextCallback on_reset_{};
  std::span<Decoder> decoders_;
  RowWriter* writer_;
  // A stored row has its batch's number last. With a writer, the column before that may have written rows, in
  // place of all the others.
  std::span<Datum> values_;
  std::span<bool> nulls_;
  TupleTableSlot* slot_ = nullptr;
  Tuplestorestate* rows_ = nullptr;
  List* batches_ = NIL;  // Of Batch.
  int64 bytes_ = 0;
  int64 written_bytes_ = 0;
};

}  // namespace pgdiode::hub
