// The first step of packing. Flat WAL has the same length as the WAL that it came from. Its page headers are
// moved to the end, so that records lie whole, and each record's CRC and link to the one before are XORed
// with what they ought to be. Nothing is dropped, so a wrong guess costs space and never a byte.
#pragma once

#include <bit>
#include <cstring>

#include "base/bytes.h"
#include "pgformat/headers.h"

namespace pgdiode::packing {

constexpr size_t Align(size_t size, size_t to = kRecordAlignment) { return (size + to - 1) / to * to; }

// A field in this machine's byte order, or 0 if `bytes` ends before the field does.
template <typename T>
T Field(ByteView bytes, size_t at) {
  T value{};
  if (at + sizeof(T) <= bytes.size()) std::memcpy(&value, &bytes[at], sizeof(T));
  return value;
}

template <typename T>
void Store(void* to, const T& value) {
  std::memcpy(to, &value, sizeof(T));
}

// What it takes to find the records in flat WAL. Any `first_record` and `first_link` are safe.
struct Framing {
  Lsn start = 0;
  uint32_t page_bytes = 0;
  uint32_t first_record = 0;  // An offset in the flat WAL.
  Lsn first_link = 0;

  bool Valid() const { return page_bytes > kShortPageHeaderBytes; }
  // The bytes before the first page boundary.
  size_t Lead() const { return (page_bytes - start % page_bytes) % page_bytes; }
  // How much of `size` bytes is not whole page headers.
  size_t BodyBytes(size_t size) const;
};

// Calls visit(offset, length) for each record in `body`, until one is cut short or has an impossible length.
// It reads only the records' lengths.
template <typename Visit>
void ForEachRecord(ByteView body, size_t first_record, Visit visit) {
  for (size_t at = first_record;;) {
    const size_t length = Field<uint32_t>(body, at);
    if (length < kRecordHeaderBytes || at + Align(length) > body.size()) return;
    visit(at, length);
    at += Align(length);
  }
}

// `flat` and `wal` have the same size, and the page size is Valid(). Unflatten() spoils `flat`.
Framing Flatten(const WalLayout& layout, Lsn start, ByteView wal, MutableBytes flat);
void Unflatten(const Framing& framing, MutableBytes flat, MutableBytes wal);

}  // namespace pgdiode::packing
