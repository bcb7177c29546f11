// The start of a commit record, from access/xlogrecord.h and access/xact.h of versions 14 to 18.
#pragma once

#include <optional>

#include "postgres/wal/record_scanner.h"

namespace pgdiode {

// The payload of a whole record that names no blocks. Empty if it is malformed.
ByteView MainData(ByteView record);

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
