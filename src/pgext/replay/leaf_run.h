// A COPY writes long runs of leaf inserts. PostgreSQL spends as long on reading, decoding and announcing each
// as on applying it. So we take such a run from the reader's page, and have the reader go on at the run's
// last record. When that one's turn comes, the others are applied first, in order, by PostgreSQL's own
// function.
//
// To the rest of the server the run is one long record. It has published the run's end as its position, for
// minRecoveryPoint, before any page changes, and calls nothing replayed before all are.
#pragma once

#include <span>

#include "pgext/compat/server.h"
#include "pgformat/leaf_insert.h"

namespace pgdiode::replay {

struct TakenInsert {
  XLogRecPtr lsn;
  LeafInsert insert;
};

// What a whole record's xl_crc must be.
pg_crc32c CrcOf(std::span<const uint8_t> record);

// Reads the leaf inserts that the reader would decode next, with the checks that it would make. It changes
// nothing, and stops at anything else, which is left to PostgreSQL to replay or to complain of.
class LeafScanner {
 public:
  // `known` is the transaction of some earlier record. PostgreSQL has to hear of any that is newer.
  LeafScanner(const XLogReaderState& reader, TransactionId known);

  bool Next(TakenInsert& next);

 private:
  std::span<const uint8_t> wal_;
  XLogRecPtr lsn_;
  XLogRecPtr previous_;
  TransactionId known_;
};

// Whether PostgreSQL learns nothing from `transaction` once it has replayed a record of `known`.
inline bool IsCoveredBy(TransactionId transaction, TransactionId known) {
  constexpr uint32 kSurelyOlder = 1 << 24;  // The numbers wrap around.
  return transaction == InvalidTransactionId ||
         (known != InvalidTransactionId && known - transaction < kSurelyOlder);
}

// Has the reader decode `last`, which a LeafScanner found, as its next record. If it cannot, nothing changes.
// Its xl_prev names the record before the run, which is the last one replayed if the server stops there.
const DecodedXLogRecord* SkipTo(XLogReaderState& reader, const TakenInsert& last);

// A taken insert, as the reader would have decoded it.
class StandIn {
 public:
  void Start();
  // It points into `taken`, and lasts until the next call.
  DecodedXLogRecord* For(TakenInsert& taken);

 private:
  DecodedXLogRecord* record_ = nullptr;
};

}  // namespace pgdiode::replay
