// Writes Thrift's compact protocol, in which Parquet has its headers and its footer.
#pragma once

#include <algorithm>
#include <string>

#include "base/result.h"
#include "lake/parquet/format.h"

namespace pgdiode::parquet {

inline void AppendVarint(std::string& out, uint64_t number) {
  for (; number >= 128; number >>= 7) out += static_cast<char>(number | 128);
  out += static_cast<char>(number);
}

inline void AppendZigzag(std::string& out, int64_t number) {
  AppendVarint(out, static_cast<uint64_t>(number) << 1 ^ static_cast<uint64_t>(number >> 63));
}

inline void AppendLittleEndian(std::string& out, uint64_t number, size_t width) {
  out.append(reinterpret_cast<const char*>(&number), width);
}

// A structure. Its fields must be given in the order of their ids.
class StructWriter {
 public:
  StructWriter& I32(int id, auto number) { return Number(id, Wire::kI32, static_cast<int32_t>(number)); }
  StructWriter& I64(int id, auto number) { return Number(id, Wire::kI64, static_cast<int64_t>(number)); }
  StructWriter& Binary(int id, std::string_view bytes) {
    Header(id, Wire::kBinary);
    AppendVarint(out_, bytes.size());
    return Append(bytes);
  }
  // `child` and `items` are encoded already.
  StructWriter& Child(int id, std::string_view child) {
    Header(id, Wire::kStruct);
    return Append(child);
  }
  StructWriter& List(int id, Wire item, size_t count, std::string_view items) {
    Header(id, Wire::kList);
    out_ += static_cast<char>(std::min<size_t>(count, 15) << 4 | static_cast<int>(item));
    if (count >= 15) AppendVarint(out_, count);
    return Append(items);
  }
  std::string End() const { return out_ + '\0'; }

 private:
  void Header(int id, Wire wire) {
    CHECK(id > last_ && id - last_ <= 15);
    out_ += static_cast<char>((id - last_) << 4 | static_cast<int>(wire));
    last_ = id;
  }
  StructWriter& Number(int id, Wire wire, int64_t number) {
    Header(id, wire);
    AppendZigzag(out_, number);
    return *this;
  }
  StructWriter& Append(std::string_view bytes) {
    out_ += bytes;
    return *this;
  }

  std::string out_;
  int last_ = 0;
};

}  // namespace pgdiode::parquet
