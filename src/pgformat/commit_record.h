// Commit, abort and checkpoint records.
#pragma once

#include <optional>

#include "pgformat/decoded_record.h"
#include "pgformat/record_scanner.h"

namespace pgdiode {

// A commit or an abort, as ParseCommitRecord() and ParseAbortRecord() give it.
struct TransactionEnd {
  uint64_t time = 0;  // At its replication origin, if it has one.
  uint32_t database = 0;
  NativeArray<uint32_t> subtransactions;
  NativeArray<pg::RelFileLocator> dropped_files;
  NativeArray<pg::SharedInvalidationMessage> invalidations;
  uint32_t prepared = 0;  // The transaction, if it was prepared.
};
// Takes the record's main data. Nothing if it is malformed.
std::optional<TransactionEnd> ParseTransactionEnd(uint8_t info, ByteView data, const pg::Format& format);

// Whether a record with this header is a commit that may list cache entries.
bool MayChangeCatalogs(uint8_t rmid, uint8_t info);

inline constexpr uint32_t kAnyDatabase = 0;
// If the record may commit a change to the catalogs, the database in which it ran. `wal` starts at `from` and
// holds the record's end. Gives kAnyDatabase if it lacks the record's start.
std::optional<uint32_t> ChangedDatabase(const WalLayout& layout, const WalRecord& record, Lsn from,
                                        ByteView wal);

// The redo point, if the record is a checkpoint and `wal` holds all of it.
std::optional<Lsn> RedoPoint(const WalLayout& layout, const WalRecord& record, Lsn from, ByteView wal);

}  // namespace pgdiode
