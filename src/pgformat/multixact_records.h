// The main data of multixact records, whose offsets into pg_multixact/members have 32 or 64 bits.
#pragma once

#include <optional>

#include "pgformat/format.h"
#include "pgformat/native.h"
#include "pgformat/versions.h"

namespace pgdiode {

struct MultiXactCreate {
  uint32_t multi = 0;
  uint64_t offset = 0;  // Of its first member.
  NativeArray<pg::MultiXactMember> members;
};
struct MultiXactTruncate {
  uint32_t oldest_multi = 0;  // The first that is kept.
  uint64_t first_removed_offset = 0;
  uint64_t oldest_offset = 0;  // The first that is kept.
};

// Each gives nothing if the data is malformed.
std::optional<MultiXactCreate> ParseMultiXactCreate(ByteView data, const pg::Format& format);
std::optional<MultiXactTruncate> ParseMultiXactTruncate(ByteView data, const pg::Format& format);

}  // namespace pgdiode
