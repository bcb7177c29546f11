#include "pgformat/multixact_records.h"

namespace pgdiode {
namespace {

uint64_t ReadOffset(ByteReader& in, const pg::Format& format) {
  return format.multixact_offset_bytes == sizeof(uint64_t) ? ReadNative<uint64_t>(in) : ReadNative(in);
}

}  // namespace

std::optional<MultiXactCreate> ParseMultiXactCreate(ByteView data, const pg::Format& format) {
  ByteReader in(data);
  MultiXactCreate create{.multi = ReadNative(in)};
  in.Raw(format.multixact_offset_bytes - sizeof create.multi);  // Padding.
  create.offset = ReadOffset(in, format);
  create.members = ReadCountedArray<pg::MultiXactMember>(in);
  return in.ok() ? std::optional(create) : std::nullopt;
}

std::optional<MultiXactTruncate> ParseMultiXactTruncate(ByteView data, const pg::Format& format) {
  ByteReader in(data);
  ReadNative(in);                                            // oldestMultiDB.
  if (format.multixact_truncate_has_ranges) ReadNative(in);  // startTruncOff.
  MultiXactTruncate truncate{.oldest_multi = ReadNative(in)};
  if (format.multixact_truncate_has_ranges) truncate.first_removed_offset = ReadOffset(in, format);
  truncate.oldest_offset = ReadOffset(in, format);
  return in.ok() ? std::optional(truncate) : std::nullopt;
}

}  // namespace pgdiode
