#include "codec/coding/raptorq_code.h"

#include <algorithm>

#include "base/result.h"
#include "codec/coding/raptorq_tables.h"

namespace pgdiode::raptorq {
namespace {

// Section 5.3.5.1.
uint32_t Rand(uint32_t y, uint32_t i, uint32_t m) {
  const auto term = [&](int byte) { return kRandomTables[byte][((y >> (8 * byte)) + i) & 255]; };
  return (term(0) ^ term(1) ^ term(2) ^ term(3)) % m;
}

// Section 5.3.5.2. Counting beats searching, whose branches cannot be predicted.
uint32_t Degree(uint32_t v) {
  uint32_t degree = 0;
#pragma GCC unroll 32
  for (const uint32_t threshold : kDegreeThresholds) degree += threshold <= v;
  return degree;
}

// (a + b) % m, for a + b < 2m.
uint32_t AddModulo(uint32_t a, uint32_t b, uint32_t m) { return std::min(a + b, a + b - m); }

bool IsPrime(uint32_t n) {
  for (uint32_t divisor = 2; divisor * divisor <= n; ++divisor) {
    if (n % divisor == 0) return false;
  }
  return true;
}

}  // namespace

Code::Code(uint32_t source_symbols) : k(source_symbols) {
  CHECK(k >= 1 && k <= kParameterTable.back().k_prime);
  const TableRow& row = *std::partition_point(kParameterTable.begin(), kParameterTable.end(),
                                              [&](const TableRow& other) { return other.k_prime < k; });
  k_prime = row.k_prime;
  j = row.j;
  s = row.s;
  h = row.h;
  w = row.w;
  l = k_prime + s + h;
  p = l - w;
  p1 = p;
  while (!IsPrime(p1)) ++p1;
}

// Tuple[] and Enc[] of sections 5.3.5.4 and 5.3.5.3.
std::span<const Column> Code::SymbolRow(uint32_t internal_id, RowBuffer& buffer) const {
  const uint32_t y = 10267 * (j + 1) + internal_id * ((53591 + j * 997) | 1);
  const uint32_t d = std::min(Degree(Rand(y, 0, 1 << 20)), w - 2);
  const uint32_t a = 1 + Rand(y, 1, w - 1);
  uint32_t b = Rand(y, 2, w);
  const uint32_t d1 = 2 + (Rand(internal_id, 3, 2) & static_cast<uint32_t>(d < 4));
  const uint32_t a1 = 1 + Rand(internal_id, 4, p1 - 1);
  uint32_t b1 = Rand(internal_id, 5, p1);

  for (uint32_t i = 0; i < d; ++i, b = AddModulo(b, a, w)) buffer[i] = static_cast<Column>(b);
  // Always three, to spare a branch. The result leaves out the third unless it is wanted.
  for (uint32_t i = 0; i < 3; ++i, b1 = AddModulo(b1, a1, p1)) {
    while (b1 >= p) b1 = AddModulo(b1, a1, p1);
    buffer[d + i] = static_cast<Column>(w + b1);
  }
  return {buffer.data(), d + d1};
}

SparseMatrix Code::SymbolRows(std::span<const uint32_t> ids) const {
  SparseMatrix rows;
  rows.Reserve(ids.size(), 8 * ids.size());
  RowBuffer buffer;
  for (const uint32_t id : ids) rows.AddRow(SymbolRow(InternalId(id), buffer));
  return rows;
}

// Section 5.3.3.3 goes by columns: in the a-th group of S, column b is in rows b, b + a and b + 2a.
void Code::AddLdpcRows(SparseMatrix& matrix) const {
  const uint32_t plain_columns = w - s;  // The RFC's B.
  std::vector<Column> columns;
  for (uint32_t row = 0; row < s; ++row) {
    columns.clear();
    const auto add = [&](uint32_t column) { columns.push_back(static_cast<Column>(column)); };
    for (uint32_t group = 0, a = 1; group < plain_columns; group += s, ++a) {
      for (uint32_t i = 0, b = row; i < 3; ++i, b = AddModulo(b, s - a, s)) {
        if (group + b < plain_columns) add(group + b);
      }
    }
    add(plain_columns + row);
    add(w + row % p);
    add(w + (row + 1) % p);
    matrix.AddRow(columns);
  }
}

std::vector<HdpcTaps> Code::Taps() const {
  std::vector<HdpcTaps> taps(k_prime + s - 1);
  for (uint32_t column = 0; column < taps.size(); ++column) {
    const uint32_t first = Rand(column + 1, 6, h);
    const uint32_t second = AddModulo(first, Rand(column + 1, 7, h - 1) + 1, h);
    taps[column] = {static_cast<uint8_t>(first), static_cast<uint8_t>(second)};
  }
  return taps;
}

}  // namespace pgdiode::raptorq
