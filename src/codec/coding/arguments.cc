#include "codec/coding/arguments.h"

#include <algorithm>
#include <functional>

#include "base/result.h"

namespace pgdiode {

size_t WholeSymbols(ByteView bytes, size_t symbol_size) {
  CHECK(symbol_size > 0 && bytes.size() % symbol_size == 0);
  return bytes.size() / symbol_size;
}

std::optional<std::vector<RepairSymbol>> UsableRepair(CodeLimits limits, ByteView block, size_t symbol_size,
                                                      std::span<const uint32_t> missing,
                                                      std::span<const RepairSymbol> repair) {
  if (symbol_size == 0 || block.size() % symbol_size != 0) return std::nullopt;
  const size_t k = block.size() / symbol_size;
  if (k == 0 || k > limits.max_source_symbols) return std::nullopt;
  if (std::adjacent_find(missing.begin(), missing.end(), std::greater_equal()) != missing.end() ||
      (!missing.empty() && missing.back() >= k)) {
    return std::nullopt;
  }

  std::vector<RepairSymbol> usable;
  usable.reserve(repair.size());
  for (const RepairSymbol& symbol : repair) {
    if (symbol.id >= k && symbol.id <= limits.max_id && symbol.bytes.size() == symbol_size) {
      usable.push_back(symbol);
    }
  }
  std::stable_sort(usable.begin(), usable.end(), [](const auto& a, const auto& b) { return a.id < b.id; });
  const auto same_id = [](const auto& a, const auto& b) { return a.id == b.id; };
  usable.erase(std::unique(usable.begin(), usable.end(), same_id), usable.end());
  if (usable.size() < missing.size()) return std::nullopt;
  return usable;
}

}  // namespace pgdiode
