// A dense matrix over GF(2).
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace pgdiode {

using BitRow = std::span<uint64_t>;
using BitRowView = std::span<const uint64_t>;

class BitMatrix {
 public:
  static constexpr size_t kGroupWords =
      4;  // Rows are padded to whole groups, for loops that take one at a time.

  BitMatrix() = default;
  BitMatrix(size_t rows, size_t columns)
      : row_words_((columns + 64 * kGroupWords - 1) / (64 * kGroupWords) * kGroupWords),
        words_(rows * row_words_) {}

  BitRow operator[](size_t row) { return {words_.data() + row * row_words_, row_words_}; }
  BitRowView operator[](size_t row) const { return {words_.data() + row * row_words_, row_words_}; }

  // out = the sum of the rows listed. `out` may be one of them.
  void SumRows(std::span<const uint16_t> rows, BitRow out) const {
    for (size_t group = 0; group < row_words_; group += kGroupWords) {
      std::array<uint64_t, kGroupWords> sum{};
      for (const uint16_t row : rows) {
#pragma GCC unroll 4
        for (size_t i = 0; i < kGroupWords; ++i) sum[i] ^= words_[row * row_words_ + group + i];
      }
      std::copy(sum.begin(), sum.end(), &out[group]);
    }
  }

 private:
  size_t row_words_ = 0;
  std::vector<uint64_t> words_;
};

inline bool TestBit(BitRowView row, size_t bit) { return row[bit / 64] >> (bit % 64) & 1; }
inline void FlipBit(BitRow row, size_t bit) { row[bit / 64] ^= uint64_t{1} << (bit % 64); }

inline void AddRow(BitRow to, BitRowView from) {
  for (size_t i = 0; i < to.size(); ++i) to[i] ^= from[i];
}

// Calls visit(index) for each one, in ascending order.
template <typename Visit>
void ForEachBit(BitRowView row, Visit visit) {
  for (size_t i = 0; i < row.size(); ++i) {
    for (uint64_t word = row[i]; word != 0; word &= word - 1) visit(64 * i + std::countr_zero(word));
  }
}

}  // namespace pgdiode
