// Fields of PostgreSQL's files and WAL, which are in the machine's byte order.
#pragma once

#include <cstring>

#include "base/bytes.h"
#include "base/result.h"

namespace pgdiode {

template <typename T>
T LoadNative(ByteView bytes, size_t offset) {
  CHECK(offset + sizeof(T) <= bytes.size());
  T value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

template <typename T>
void StoreNative(MutableBytes bytes, size_t offset, T value) {
  CHECK(offset + sizeof(T) <= bytes.size());
  std::memcpy(bytes.data() + offset, &value, sizeof value);
}

// 0 past the end, as for ByteReader's own methods.
template <typename T = uint32_t>
T ReadNative(ByteReader& reader) {
  const ByteView bytes = reader.Raw(sizeof(T));
  return bytes.empty() ? T{} : LoadNative<T>(bytes, 0);
}

}  // namespace pgdiode
