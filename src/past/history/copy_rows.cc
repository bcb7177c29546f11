#include "past/history/copy_rows.h"

#include "pgext/shared/history_values.h"

namespace pgdiode::history {
namespace {

using parquet::Type;

constexpr size_t kSignatureAndFlags = 15;
constexpr int64_t kDaysFrom1970To2000 = 10'957;

int64_t NumberOf(Type type, ByteView bytes) {
  const int unused = 64 - 8 * static_cast<int>(bytes.size());
  const int64_t number = static_cast<int64_t>(ByteReader(bytes).Number(bytes.size()) << unused) >> unused;
  if (type == Type::kBool) return number != 0;
  if (type == Type::kDate) return Since1970(number, kDaysFrom1970To2000, INT32_MAX);
  if (type == Type::kTimestamp || type == Type::kTimestampTz)
    return Since1970(number, kDaysFrom1970To2000 * 86'400'000'000, INT64_MAX);
  return number;
}

}  // namespace

Result<std::span<const parquet::Value>> CopyRows::Decode(ByteView message) {
  ByteReader in(message);
  if (!std::exchange(begun_, true)) {
    in.Raw(kSignatureAndFlags);
    in.Sized();
  }
  const uint16_t count = in.U16();
  if (count == UINT16_MAX) return {};
  bool sound = count == fields_.size();
  for (size_t column = 0; sound && column < count; ++column) {
    const Type type = fields_[column].type;
    const uint32_t size = in.U32();
    row_[column] = {};
    if (size == UINT32_MAX) continue;
    const ByteView bytes = in.Raw(size);
    const size_t width = type == Type::kInt16 ? 2 : parquet::LayoutOf(type).width;
    sound = width == 0 || bytes.size() == width;
    if (sound)
      row_[column] =
          IsNumber(type) ? parquet::Value::Of(NumberOf(type, bytes)) : parquet::Value::Of(AsText(bytes));
  }
  if (!sound || !in.ok() || !in.rest().empty()) return Fail("the server sent a row of another shape");
  return std::span<const parquet::Value>(row_);
}

}  // namespace pgdiode::history
