// Keeps a few records ahead of replay, and leads their visits through the stages of prefetching.
#pragma once

#include <array>

#include "pgext/replay/guesses.h"
#include "pgext/replay/leaf_run.h"
#include "pgext/replay/visit.h"

namespace pgdiode::replay {

class Lookahead {
 public:
  // Looks along the reader's queue of decoded records. With `decode`, it has the reader fill that queue, as
  // recovery_prefetch would, and takes runs of leaf inserts.
  //
  // Returns a taken insert that must be replayed now, and lasts until the next call. Call it until there is
  // none. Then it is the turn of the reader's current record.
  TakenInsert* Advance(XLogReaderState& reader, const Guesses& guesses, bool decode);

 private:
  static constexpr uint32 kRingSize = 256;

  struct Step {
    XLogRecPtr lsn;
    Visit visit;
    bool taken;  // It is in `inserts_`, and not in the reader's queue.
  };

  const DecodedXLogRecord* Decode(XLogReaderState& reader, const Guesses& guesses);
  void Add(const DecodedXLogRecord& record, const Guesses& guesses);
  Step& step(uint32 index) { return steps_[index % kRingSize]; }
  TakenInsert& insert(uint32 index) { return inserts_[index % kRingSize]; }

  std::array<Step, kRingSize> steps_{};
  std::array<TakenInsert, kRingSize> inserts_{};
  // How many steps have been replayed, and have passed the third, the second and the first stage.
  uint32 replayed_ = 0, placed_ = 0, headed_ = 0, added_ = 0;
  // The last record looked at. PostgreSQL frees it once replay is past `newest_lsn_`.
  const DecodedXLogRecord* newest_ = nullptr;
  XLogRecPtr newest_lsn_ = 0;
  XLogRecPtr no_decoding_until_ = 0;
  TransactionId known_transaction_ = InvalidTransactionId;
};

}  // namespace pgdiode::replay
