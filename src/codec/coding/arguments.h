// Checks of the arguments that both codes take.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "codec/coding/symbol.h"

namespace pgdiode {

// The number of symbols in `bytes`. It is a bug if they are not whole.
size_t WholeSymbols(ByteView bytes, size_t symbol_size);

// Where each of those begins.
template <typename Byte>
std::vector<Byte*> EachSymbol(std::span<Byte> bytes, size_t symbol_size) {
  std::vector<Byte*> each(WholeSymbols(bytes, symbol_size));
  for (size_t i = 0; i < each.size(); ++i) each[i] = &bytes[i * symbol_size];
  return each;
}

struct CodeLimits {
  uint32_t max_source_symbols;
  uint32_t max_id;
};

// The members of `repair` that can help, by ascending id; of several with one id, the first. Nothing if they
// are fewer than `missing`, or if the other arguments describe no valid block.
std::optional<std::vector<RepairSymbol>> UsableRepair(CodeLimits limits, ByteView block, size_t symbol_size,
                                                      std::span<const uint32_t> missing,
                                                      std::span<const RepairSymbol> repair);

}  // namespace pgdiode
