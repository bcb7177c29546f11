#include "codec/packing/flat_wal.h"

#include <bit>

namespace pgdiode::packing {
namespace {

static_assert(std::endian::native == std::endian::little, "the packed format is little-endian");

constexpr size_t kLinkAt = offsetof(RecordHeader, previous);

// Calls move(offset in the WAL, offset in the flat WAL, count) for parts that cover both exactly once.
template <typename Move>
void ForEachPart(const Framing& framing, size_t size, Move move) {
  const size_t body_bytes = framing.BodyBytes(size);
  size_t body = std::min(framing.Lead(), size);
  size_t header = body_bytes;
  move(0, 0, body);
  for (size_t page = body; page < size; page += framing.page_bytes) {
    const size_t bytes = std::min<size_t>(framing.page_bytes, size - page);
    const size_t header_bytes = bytes >= kShortPageHeaderBytes ? kShortPageHeaderBytes : 0;
    move(page, header, header_bytes);
    move(page + header_bytes, body, bytes - header_bytes);
    header += header_bytes;
    body += bytes - header_bytes;
  }
}

template <typename T>
void Xor(MutableBytes record, size_t at, T mask) {
  const T value = Field<T>(record, at) ^ mask;
  std::memcpy(&record[at], &value, sizeof(T));
}

void XorCrc(MutableBytes record) { Xor(record, offsetof(RecordHeader, crc), RecordCrc(record)); }

// Calls visit(record, the LSN of the record before it).
template <typename Visit>
void ForEachLink(const Framing& framing, MutableBytes flat, Visit visit) {
  Lsn link = framing.first_link;
  size_t next_page = framing.Lead();  // In the body.
  size_t headers = 0;
  ForEachRecord(flat.first(framing.BodyBytes(flat.size())), framing.first_record,
                [&](size_t at, size_t length) {
                  visit(flat.subspan(at, length), link);
                  for (; next_page <= at; next_page += framing.page_bytes - kShortPageHeaderBytes) ++headers;
                  link = framing.start + at + headers * kShortPageHeaderBytes;
                });
}

uint32_t FirstRecord(ByteView page) {
  const auto flags = Field<uint16_t>(page, offsetof(PageHeader, flags));
  const auto remaining = Field<uint32_t>(page, offsetof(PageHeader, remaining_length));
  // The rest of a long header stays in the body.
  return ((flags & pg::kXlpFirstIsContrecord) ? Align(remaining) : 0) +
         ((flags & pg::kXlpLongHeader) ? kLongPageHeaderBytes - kShortPageHeaderBytes : 0);
}

}  // namespace

size_t Framing::BodyBytes(size_t size) const {
  if (size < Lead() + kShortPageHeaderBytes) return size;
  return size - ((size - Lead() - kShortPageHeaderBytes) / page_bytes + 1) * kShortPageHeaderBytes;
}

Framing Flatten(const WalLayout& layout, Lsn start, ByteView wal, MutableBytes flat) {
  Framing framing{start, layout.page_bytes};
  ForEachPart(framing, wal.size(), [&](size_t in_wal, size_t in_flat, size_t count) {
    std::copy_n(wal.data() + in_wal, count, flat.data() + in_flat);
  });
  if (framing.Lead() == 0) framing.first_record = FirstRecord(wal);
  framing.first_link = Field<Lsn>(flat, framing.first_record + kLinkAt);
  // The CRC covers the link, so it goes first here and last on the way back.
  ForEachLink(framing, flat, [](MutableBytes record, Lsn link) {
    XorCrc(record);
    Xor(record, kLinkAt, link);
  });
  return framing;
}

void Unflatten(const Framing& framing, MutableBytes flat, MutableBytes wal) {
  ForEachLink(framing, flat, [](MutableBytes record, Lsn link) {
    Xor(record, kLinkAt, link);
    XorCrc(record);
  });
  ForEachPart(framing, wal.size(), [&](size_t in_wal, size_t in_flat, size_t count) {
    std::copy_n(flat.data() + in_flat, count, wal.data() + in_wal);
  });
}

}  // namespace pgdiode::packing
