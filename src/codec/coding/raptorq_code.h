// The equations that define RaptorQ for one block size (RFC 6330, section 5.3), with the RFC's names.
//
// The unknowns, or columns, are the L intermediate symbols. Each source or repair symbol is the sum of a few
// of them. S sparse sums (LDPC) and H dense ones (HDPC) are zero.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "codec/coding/kernels.h"

namespace pgdiode::raptorq {

using Column = uint16_t;  // L is at most 57,326.

// Rows of zeros and ones. Each lists its ones' columns once, those below W first.
class SparseMatrix {
 public:
  void Reserve(size_t rows, size_t ones) {
    starts_.reserve(rows + 1);
    columns_.reserve(ones);
  }
  void AddRow(std::span<const Column> columns) {
    columns_.insert(columns_.end(), columns.begin(), columns.end());
    starts_.push_back(static_cast<uint32_t>(columns_.size()));
  }

  uint32_t rows() const { return static_cast<uint32_t>(starts_.size() - 1); }
  size_t ones() const { return columns_.size(); }
  std::span<const Column> operator[](uint32_t row) const {
    return {columns_.data() + starts_[row], columns_.data() + starts_[row + 1]};
  }

 private:
  std::vector<uint32_t> starts_{0};
  std::vector<Column> columns_;
};

struct Code {
  static constexpr size_t kMaxSymbolColumns = 30 + 3;
  using RowBuffer = std::array<Column, kMaxSymbolColumns>;

  // Requires 1 <= source_symbols <= 56403.
  explicit Code(uint32_t source_symbols);

  // The RFC's ISI for an ESI. The block is padded to K' with zero symbols, whose ISIs no ESI has.
  uint32_t InternalId(uint32_t id) const { return id < k ? id : id + (k_prime - k); }

  // The columns that add up to a symbol. The result points into `buffer`.
  std::span<const Column> SymbolRow(uint32_t internal_id, RowBuffer& buffer) const;
  // The same for several ESIs.
  SparseMatrix SymbolRows(std::span<const uint32_t> ids) const;

  void AddLdpcRows(SparseMatrix& matrix) const;

  // All columns of the matrix MT but the last.
  std::vector<HdpcTaps> Taps() const;

  uint32_t k, k_prime, j, s, h, w, l, p, p1;
};

}  // namespace pgdiode::raptorq
