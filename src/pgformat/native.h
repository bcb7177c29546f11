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

// Values that lie side by side, at any alignment.
template <typename T>
class NativeArray {
 public:
  struct Iterator {
    T operator*() const { return LoadNative<T>({at, sizeof(T)}, 0); }
    void operator++() { at += sizeof(T); }
    bool operator==(const Iterator&) const = default;
    const uint8_t* at;
  };

  NativeArray() = default;
  explicit NativeArray(ByteView bytes) : bytes_(bytes) { CHECK(bytes.size() % sizeof(T) == 0); }

  bool empty() const { return bytes_.empty(); }
  Iterator begin() const { return {bytes_.data()}; }
  Iterator end() const { return {bytes_.data() + bytes_.size()}; }

 private:
  ByteView bytes_;
};

// A count of 32 bits, and then that many values.
template <typename T>
NativeArray<T> ReadCountedArray(ByteReader& reader) {
  return NativeArray<T>(reader.Raw(ReadNative(reader) * sizeof(T)));
}

}  // namespace pgdiode
