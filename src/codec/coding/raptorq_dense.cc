#include "codec/coding/raptorq_dense.h"

#include <algorithm>

namespace pgdiode::raptorq {
namespace {

using gf256::Vector;
static_assert(sizeof(Vector) == kMaxHdpcRows, "a vector holds one column of the HDPC rows");

BitMatrix Dependence(const Code& code, const SparseMatrix& matrix, const Peeling& peeling) {
  BitMatrix dependence(code.l, peeling.inactive.size());
  for (size_t x = 0; x < peeling.inactive.size(); ++x) FlipBit(dependence[peeling.inactive[x]], x);
  // A pivot's own column is still zero, so it need not be left out.
  for (const auto& pivot : peeling.pivots) dependence.SumRows(matrix[pivot.row], dependence[pivot.column]);
  return dependence;
}

// Gauss-Jordan elimination that takes one spare row at a time, and stops once x is determined.
void ReduceSpareRows(const SparseMatrix& matrix, const Peeling& peeling, DenseSystem& system) {
  const size_t unknowns = peeling.inactive.size();
  system.reduced = BitMatrix(unknowns, unknowns);
  system.mix = BitMatrix(unknowns, unknowns);
  constexpr uint16_t kFree = UINT16_MAX;
  std::vector<uint16_t> row_leading_with(unknowns, kFree);
  std::vector<uint16_t> selected(unknowns + 1);

  for (const uint32_t spare : peeling.spare_rows) {
    const auto rank = static_cast<uint16_t>(system.rows.size());
    if (rank == unknowns) break;
    const BitRow row = system.reduced[rank];
    system.dependence.SumRows(matrix[spare], row);

    // No earlier row holds another's leading column, so all that apply can be added at once.
    size_t count = 0;
    selected[count++] = rank;
    ForEachBit(row, [&](size_t x) {
      selected[count] = row_leading_with[x];
      count += row_leading_with[x] != kFree;
    });
    system.reduced.SumRows({selected.data(), count}, row);
    const auto word = std::find_if(row.begin(), row.end(), [](uint64_t bits) { return bits != 0; });
    if (word == row.end()) continue;
    FlipBit(system.mix[rank], rank);
    system.mix.SumRows({selected.data(), count}, system.mix[rank]);

    const size_t leading = 64 * (word - row.begin()) + std::countr_zero(*word);
    count = 0;
    for (uint16_t i = 0; i < rank; ++i) {
      selected[count] = i;
      count += TestBit(system.reduced[i], leading);
    }
    for (const uint16_t i : std::span(selected.data(), count)) {
      AddRow(system.reduced[i], row);
      AddRow(system.mix[i], system.mix[rank]);
    }
    row_leading_with[leading] = rank;
    system.leading.push_back(static_cast<uint16_t>(leading));
    system.rows.push_back(spare);
  }
  for (size_t x = 0; x < unknowns; ++x) {
    if (row_leading_with[x] == kFree) system.free.push_back(static_cast<uint16_t>(x));
  }
}

Vector Unit(size_t row) {
  static constexpr Vector kRows = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  return reinterpret_cast<Vector>(kRows == static_cast<uint8_t>(row)) & 1;
}

// The coefficients of each x in the HDPC rows, once every pivot's column has been substituted away.
std::vector<Vector> HdpcCoefficients(const Code& code, const SparseMatrix& matrix, const Peeling& peeling,
                                     const std::vector<HdpcTaps>& taps) {
  // The columns of (MT * GAMMA | I). GAMMA makes each that of MT, plus alpha times the next.
  std::vector<Vector> columns(code.l);
  const size_t last = taps.size();
  for (size_t row = 0; row < code.h; ++row) {
    columns[last][row] = gf256::kExp[row];
    columns[last + 1 + row] = Unit(row);
  }
  for (size_t j = last; j-- > 0;) {
    columns[j] = gf256::TimesAlpha(columns[j + 1]) ^ Unit(taps[j].first) ^ Unit(taps[j].second);
  }

  // Going backwards costs one vector for each one of the matrix, however many columns are inactive.
  for (size_t i = peeling.pivots.size(); i-- > 0;) {
    const Vector coefficients = columns[peeling.pivots[i].column];
    for (const Column column : matrix[peeling.pivots[i].row]) columns[column] ^= coefficients;
  }
  std::vector<Vector> result;
  result.reserve(peeling.inactive.size());
  for (const Column column : peeling.inactive) result.push_back(columns[column]);
  return result;
}

// Fills in system.inverse. False if the HDPC rows do not determine the free columns.
bool InvertHdpc(size_t hdpc_rows, DenseSystem& system) {
  // Row r says that the sum of x[free[f]] * left[r][f] is the sum of z[i] * right[r][i].
  std::array<Vector, kMaxHdpcRows> left{};
  std::array<Vector, kMaxHdpcRows> right{};
  for (size_t r = 0; r < hdpc_rows; ++r) right[r] = Unit(r);
  for (size_t f = 0; f < system.free.size(); ++f) {
    Vector column = system.hdpc[system.free[f]];
    for (size_t i = 0; i < system.leading.size(); ++i) {
      if (TestBit(system.reduced[i], system.free[f])) column ^= system.hdpc[system.leading[i]];
    }
    for (size_t r = 0; r < hdpc_rows; ++r) left[r][f] = column[r];
  }

  for (size_t f = 0; f < system.free.size(); ++f) {
    size_t pivot = f;
    while (pivot < hdpc_rows && left[pivot][f] == 0) ++pivot;
    if (pivot == hdpc_rows) return false;
    std::swap(left[f], left[pivot]);
    std::swap(right[f], right[pivot]);
    const uint8_t scale = gf256::Inverse(left[f][f]);
    const Vector pivot_left = gf256::Multiply(left[f], scale);
    const Vector pivot_right = gf256::Multiply(right[f], scale);
    for (size_t r = 0; r < hdpc_rows; ++r) {
      const uint8_t factor = left[r][f];
      left[r] ^= gf256::Multiply(pivot_left, factor);
      right[r] ^= gf256::Multiply(pivot_right, factor);
    }
    left[f] = pivot_left;
    right[f] = pivot_right;
  }
  system.inverse.assign(right.begin(), right.begin() + system.free.size());
  return true;
}

}  // namespace

std::optional<DenseSystem> SolveDense(const Code& code, const SparseMatrix& matrix, const Peeling& peeling) {
  DenseSystem system;
  system.dependence = Dependence(code, matrix, peeling);
  ReduceSpareRows(matrix, peeling, system);
  if (system.free.empty()) return system;
  if (system.free.size() > code.h) return std::nullopt;

  system.taps = code.Taps();
  system.hdpc = HdpcCoefficients(code, matrix, peeling, system.taps);
  if (!InvertHdpc(code.h, system)) return std::nullopt;
  return system;
}

}  // namespace pgdiode::raptorq
