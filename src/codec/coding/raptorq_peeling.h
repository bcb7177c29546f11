// The sparse half of inactivation decoding. It looks at the matrix alone, never at symbols.
//
// A row with one unknown column solves it, which may leave other rows with one. When no such row is left, a
// column is set aside as "inactive" and treated as known. A small dense system yields those columns later.
#pragma once

#include <optional>
#include <vector>

#include "codec/coding/raptorq_code.h"

namespace pgdiode::raptorq {

struct Peeling {
  struct Pivot {
    uint32_t row;
    Column column;
  };

  std::vector<Pivot> pivots;  // A pivot's row holds only its own column, earlier ones and inactive ones.
  std::vector<Column> inactive;
  std::vector<uint32_t> spare_rows;  // Those that are not pivots.
};

// The dense system takes cubic time, so its size is bounded. The largest block needs about 500 columns; only
// ids picked to defeat peeling need more.
constexpr size_t kMaxInactiveColumns = 4096;

// Nothing if more than kMaxInactiveColumns would be needed.
std::optional<Peeling> Peel(const Code& code, const SparseMatrix& matrix);

}  // namespace pgdiode::raptorq
