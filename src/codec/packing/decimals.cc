#include "codec/packing/decimals.h"

#include <cmath>
#include <optional>
#include <utility>

#include "codec/packing/flat_wal.h"

namespace pgdiode::packing {
namespace {

constexpr size_t kMinRows = 16;
constexpr std::array<double, 7> kScales{1, 10, 100, 1e3, 1e4, 1e5, 1e6};

struct Column {
  size_t at = 0;
  size_t bytes = 0;  // 4 or 8.
  uint8_t places = 0;
  int32_t least = 0;
};

// IEEE 754 rounds this alike on every machine.
template <typename Float>
Float ToFloat(int64_t whole, uint8_t places) {
  return static_cast<Float>(static_cast<double>(whole) / kScales[places]);
}

template <typename Float>
std::optional<int32_t> ToWhole(const uint8_t* bytes, uint8_t places) {
  // With more digits than this, any float at all is some decimal.
  constexpr double kMost = sizeof(Float) == 4 ? 1 << 20 : 1 << 30;
  const double scaled = Field<Float>({bytes, sizeof(Float)}, 0) * kScales[places];
  if (!(std::abs(scaled) < kMost)) return std::nullopt;
  const auto whole = static_cast<int32_t>(scaled + std::copysign(0.5, scaled));
  using Bits = std::conditional_t<sizeof(Float) == 4, uint32_t, uint64_t>;  // As floats, -0 would equal 0.
  if (std::bit_cast<Bits>(ToFloat<Float>(whole, places)) != Field<Bits>({bytes, sizeof(Float)}, 0))
    return std::nullopt;
  return whole;
}

template <typename Float>
std::optional<Column> Convert(MutableBytes table, size_t width, size_t at) {
  if (at + sizeof(Float) > width) return std::nullopt;
  uint8_t places = 0;
  int32_t least = INT32_MAX;
  int32_t most = INT32_MIN;
  for (size_t row = at; row < table.size(); row += width) {
    if (const auto whole = ToWhole<Float>(&table[row], places)) {
      least = std::min(least, *whole);
      most = std::max(most, *whole);
      continue;
    }
    while (++places < kScales.size() && !ToWhole<Float>(&table[row], places)) continue;
    if (places == kScales.size()) return std::nullopt;
    least = INT32_MAX;
    most = INT32_MIN;
    row = at - width;  // Begins again.
  }
  // Whole floats are mostly zero bytes, which pack well as they are.
  if (places == 0 || least == most) return std::nullopt;
  for (size_t row = at; row < table.size(); row += width) {
    const uint64_t whole = int64_t{*ToWhole<Float>(&table[row], places)} - least;
    std::memcpy(&table[row], &whole, sizeof(Float));
  }
  return Column{at, sizeof(Float), places, least};
}

}  // namespace

void FloatsToWholes(MutableBytes table, size_t width, Payload& out) {
  std::vector<Column> columns;
  const size_t rows = table.size() / width;
  for (size_t at = 0; rows >= kMinRows && at + sizeof(float) <= width;) {
    std::optional<Column> column;
    // Most bytes of a record never change.
    const auto word = [&](size_t row) { return Field<uint32_t>(table, row * width + at); };
    if (word(0) != word(rows / 2) || word(1) != word(rows - 1)) {
      column = Convert<double>(table, width, at);
      if (!column) column = Convert<float>(table, width, at);
    }
    if (column) columns.push_back(*column);
    at += column ? column->bytes : 1;
  }
  out.Varint(columns.size());
  size_t end = 0;
  for (const Column& column : columns) {
    out.Varint(column.at - std::exchange(end, column.at + column.bytes));
    out.Varint(2 * column.places + (column.bytes == sizeof(double)));
    ByteWriter(out.bytes).U32(column.least);
  }
}

bool WholesToFloats(ByteReader& in, size_t width, MutableBytes table) {
  size_t end = 0;
  for (uint64_t count = ReadVarint(in); count > 0; --count) {
    const size_t at = end + ReadVarint(in);
    const uint64_t form = ReadVarint(in);
    const auto least = static_cast<int32_t>(in.U32());
    const bool is_double = form % 2 == 1;
    end = at + (is_double ? sizeof(double) : sizeof(float));
    if (!in.ok() || end > width || form / 2 >= kScales.size()) return false;
    for (size_t row = at; row < table.size(); row += width) {
      const int64_t whole = int64_t{Field<uint32_t>(table, row)} + least;
      if (is_double) {
        Store(&table[row], ToFloat<double>(whole, form / 2));
      } else {
        Store(&table[row], ToFloat<float>(whole, form / 2));
      }
    }
  }
  return in.ok();
}

}  // namespace pgdiode::packing
