// Has the processor fetch the memory that a coming record will touch, while earlier ones are replayed.
//
// Each address depends on what the last fetch brings: the guess, then the buffer's and the page's headers,
// then the place in the page. So there are three stages, to be called a few records apart. Pages are read
// without a lock. What is read only ever chooses what to prefetch, which has no effect but on speed.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode::replay {

// One record's use of one page.
struct Visit {
  enum class Use : uint8 {
    kAppend,  // An item is added, with the last line pointer.
    kInsert,  // An item is added at `item`, and later line pointers move.
    kChange,  // The item at `item` changes.
    kWhole,
  };

  // Sets `use` and `item`.
  void Classify(const DecodedXLogRecord& record, int block_id);

  void FetchGuess() const;
  void FetchHeaders();
  void FetchPlace() const;

  const Buffer* guess;
  const char* page;  // If FetchHeaders() had a guess.
  OffsetNumber item;
  Use use;
};

}  // namespace pgdiode::replay
