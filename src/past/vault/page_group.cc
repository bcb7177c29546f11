#include "past/vault/page_group.h"

#include "pagestore/page.h"
#include "pgformat/native.h"

namespace pgdiode::vault {
namespace {

constexpr size_t kLowerOffset = 12, kPointerBytes = 4;  // From storage/bufpage.h and storage/itemid.h.
constexpr size_t kMinRows = 16;

// Rows of one width, within a page.
struct Table {
  uint16_t start = 0;
  uint16_t width = 0;
  uint16_t rows = 0;

  size_t end() const { return start + size_t{width} * rows; }
};
using Tables = std::array<Table, 2>;  // The line pointers, and the tuples.

Tables FindTables(ByteView page) {
  const auto [lower, upper, special] = LoadNative<std::array<uint16_t, 3>>(page, kLowerOffset);
  if (lower < kPageHeaderBytes + kMinRows * kPointerBytes || lower > upper || upper > special ||
      special > kPageBytes)
    return {};
  const auto pointers = static_cast<uint16_t>((lower - kPageHeaderBytes) / kPointerBytes);
  const auto width_of = [&](size_t item) {
    const uint32_t length = LoadNative<uint32_t>(page, kPageHeaderBytes + item * kPointerBytes) >> 17;
    return static_cast<uint16_t>((length + 7) & ~7U);
  };
  const uint16_t width = width_of(pointers - 1);
  size_t alike = 0;
  for (size_t item = 0; item < pointers; ++item) alike += width_of(item) == width ? 1 : 0;
  Tables tables{Table{kPageHeaderBytes, kPointerBytes, pointers}};
  // A B-tree's high key may be shorter than its other tuples.
  if (width != 0 && alike >= kMinRows && (alike + 2) * width >= size_t{special} - upper)
    tables[1] = {upper, width, static_cast<uint16_t>((special - upper) / width)};
  return tables;
}

void ToColumns(const Table& table, const uint8_t* page, uint8_t* out) {
  out += table.start;
  for (size_t column = 0; column < table.width; ++column) {
    uint8_t last = 0;
    for (size_t at = table.start + column, end = table.end(); at < end; at += table.width)
      *out++ = page[at] - std::exchange(last, page[at]);
  }
}

void ToRows(const Table& table, const uint8_t* in, uint8_t* page) {
  in += table.start;
  for (size_t column = 0; column < table.width; ++column) {
    uint8_t last = 0;
    for (size_t at = table.start + column, end = table.end(); at < end; at += table.width)
      page[at] = last += *in++;
  }
}

}  // namespace

Bytes EncodePageGroup(ByteView pages) {
  Bytes encoded;
  ByteWriter out(encoded);
  out.Sized(pages);
  const size_t first = encoded.size() - pages.size();
  for (size_t at = 0; at + kPageBytes <= pages.size(); at += kPageBytes) {
    for (const Table& table : FindTables(pages.subspan(at, kPageBytes))) {
      ToColumns(table, &pages[at], &encoded[first + at]);
      for (const uint16_t field : {table.start, table.width, table.rows}) out.U16(field);
    }
  }
  return encoded;
}

std::optional<Bytes> ParsePageGroup(ByteView encoded) {
  ByteReader in(encoded);
  const ByteView columns = in.Sized();
  Bytes pages(columns.begin(), columns.end());
  for (size_t at = 0; at + kPageBytes <= pages.size(); at += kPageBytes) {
    for (size_t each = 0; each < Tables().size(); ++each) {
      const Table table{in.U16(), in.U16(), in.U16()};
      if (table.end() > kPageBytes) return std::nullopt;
      ToRows(table, &columns[at], &pages[at]);
    }
  }
  return in.ok() && in.rest().empty() ? std::optional(std::move(pages)) : std::nullopt;
}

}  // namespace pgdiode::vault
