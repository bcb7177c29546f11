// The rows that mirrors have sent for one scan: in memory up to work_mem, and beyond that in a temporary
// file.
//
// Rows arrive in batches, one for each attempt to ask a mirror. Only a batch that was completed is read back,
// so a failed attempt can be repeated on a sibling.
#pragma once

#include "hub/fdw/historians.h"
#include "hub/fdw/types.h"

extern "C" {
#include <executor/tuptable.h>
#include <utils/tuplestore.h>
}

namespace pgdiode::hub {

class RowStore {
 public:
  // `types` has the OIDs of the rows' columns. The store must be allocated in the current memory context. It
  // counts towards pgdiode.max_pull until that context is reset.
  explicit RowStore(const List* types);

  int BeginBatch();
  int newest_batch() const { return list_length(batches_) - 1; }
  // Raises an error if the session would hold too much.
  void Add(int batch, const PGresult* rows);
  void CompleteBatch(int batch, Historian* historian);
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
    Historian* historian = nullptr;  // Null unless it is complete.
    int64 bytes = 0;
  };

  Batch& BatchAt(int number) const { return *As<Batch>(list_nth(batches_, number)); }
  void Count(int64 bytes);
  void CountHeldRows();

  MemoryContext memory_;
  MemoryContext row_memory_;
  MemoryContextCallback on_reset_{};
  std::span<Decoder> decoders_;
  // A stored row has its batch's number after its columns.
  std::span<Datum> values_;
  std::span<bool> nulls_;
  TupleTableSlot* slot_ = nullptr;
  Tuplestorestate* rows_ = nullptr;
  List* batches_ = NIL;  // Of Batch.
  int64 bytes_ = 0;
};

}  // namespace pgdiode::hub
