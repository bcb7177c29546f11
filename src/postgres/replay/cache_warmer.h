// Has the processor fetch the memory that coming records will touch, while earlier ones are replayed.
//
// Each address depends on what the last fetch brings: the guess, then the buffer's and the page's headers,
// then the place in the page. So a page passes three stages, a few records apart. Pages are read without a
// lock. What is read only ever chooses what to prefetch, which has no effect but on speed.
#pragma once

#include <array>

#include "postgres/replay/guesses.h"

namespace pgdiode::replay {

class CacheWarmer {
 public:
  // Looks along the reader's queue of decoded records. With `decode`, it has the reader fill that queue, as
  // recovery_prefetch would. Call it before the reader's current record is replayed.
  void Advance(XLogReaderState& reader, const Guesses& guesses, bool decode);

 private:
  enum class Use : uint8 {
    kAppend,  // An item is added, with the last line pointer.
    kInsert,  // An item is added at `item`, and later line pointers move.
    kChange,  // The item at `item` changes.
    kWhole,
  };

  struct Visit {
    XLogRecPtr lsn;
    const Buffer* guess;
    const char* page;
    OffsetNumber item;
    Use use;
  };

  const DecodedXLogRecord* NextRecord(XLogReaderState& reader, bool decode);
  void Add(const DecodedXLogRecord& record, const Guesses& guesses);
  static void Classify(const DecodedXLogRecord& record, int block_id, Visit& visit);
  static void FetchHeaders(Visit& visit);
  static void FetchPlace(const Visit& visit);
  Visit& at(uint32 index) { return visits_[index % visits_.size()]; }

  // A ring with room for the distance, and for all the blocks of one more record.
  std::array<Visit, 128> visits_{};
  // How many visits have been replayed, and have passed the third, the second and the first stage.
  uint32 replayed_ = 0, placed_ = 0, headed_ = 0, added_ = 0;
  // The last record looked at. PostgreSQL frees it once replay is past `newest_lsn_`.
  const DecodedXLogRecord* newest_ = nullptr;
  XLogRecPtr newest_lsn_ = 0;
  XLogRecPtr no_decoding_until_ = 0;
};

}  // namespace pgdiode::replay
