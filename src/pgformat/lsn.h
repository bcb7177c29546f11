#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pgdiode {

using Lsn = uint64_t;  // A byte position in PostgreSQL's write-ahead log.
using Timeline = uint32_t;

// PostgreSQL's notation, such as 2A/7F000000.
std::string FormatLsn(Lsn lsn);
Result<Lsn> ParseLsn(std::string_view text);

// What is fixed when a database cluster is made.
struct WalLayout {
  uint64_t system_id = 0;
  uint32_t segment_bytes = 16 << 20;
  uint32_t page_bytes = 8192;

  Lsn SegmentStart(Lsn lsn) const { return lsn - lsn % segment_bytes; }
  // The name in pg_wal of the file that holds `lsn`.
  std::string FileName(Timeline timeline, Lsn lsn) const;

  bool operator==(const WalLayout&) const = default;
};

}  // namespace pgdiode
