#pragma once

#include <string_view>

#include "pgext/history/tables.h"

namespace pgdiode::kept {

// Hashes a column's values so that the files' and the plant's agree.
class ValueHasher {
 public:
  void Prepare(const Table& table, AttrNumber column) {
    const Oid type = getBaseType(get_atttype(table.relid, column));
    get_typlenbyval(type, &length_, &by_value_);
    Oid output = InvalidOid;
    bool is_varlena = false;
    getTypeOutputInfo(type, &output, &is_varlena);
    fmgr_info(output, &output_);
  }

  // Most expressions leave a null or a zero as it is, so those two prove no likeness.
  static constexpr uint64 kNull = 0;
  static constexpr uint64 kTelling = 1;  // The bit that all other values have.

  uint64 Of(NullableDatum value) {
    if (value.isnull) return kNull;
    std::string_view bytes(As<char>(&value.value), by_value_ ? length_ : 0);
    if (!by_value_) bytes = OutputFunctionCall(&output_, value.value);
    const bool is_zero =
        bytes.find_first_not_of(by_value_ ? std::string_view("\0", 1) : "0.") == std::string_view::npos;
    const uint64 hash =
        hash_bytes_extended(As<unsigned char>(bytes.data()), static_cast<int>(bytes.size()), 0);
    return hash << 2 | 2 | (is_zero ? 0 : kTelling);
  }

 private:
  int16 length_;
  bool by_value_;
  FmgrInfo output_;
};

}  // namespace pgdiode::kept
