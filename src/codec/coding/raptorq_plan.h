// How to find a block's intermediate symbols from those at hand. Encoding and decoding both start here.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "codec/coding/raptorq_dense.h"
#include "codec/coding/symbol.h"

namespace pgdiode::raptorq {

struct Plan {
  Code code;
  size_t symbol_size;
  SparseMatrix matrix;
  std::vector<const uint8_t*> values;  // What each row adds up to: a caller's symbol, or null for zero.
  Peeling peeling;
  DenseSystem dense;
};

// Reads no symbol's bytes. Nothing if the symbols do not determine the block.
// Requires arguments that passed UsableRepair().
std::optional<Plan> MakePlan(ByteView block, size_t symbol_size, std::span<const uint32_t> missing,
                             std::span<const RepairSymbol> repair);

// The same for a block with nothing missing. The last few large plans are remembered, 1 MB each at K =
// 12,000.
Plan PlanEncoding(ByteView block, size_t symbol_size);

}  // namespace pgdiode::raptorq
