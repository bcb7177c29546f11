#include "codec/coding/raptorq.h"

#include <array>
#include <numeric>

#include "base/result.h"
#include "codec/coding/arguments.h"
#include "codec/coding/raptorq_solver.h"

namespace pgdiode {

struct RaptorQEncoder::State {
  raptorq::Code code;
  size_t symbol_size;
  SymbolArray intermediates;
};

RaptorQEncoder::RaptorQEncoder(ByteView block, size_t symbol_size) {
  CHECK(WholeSymbols(block, symbol_size) <= kMaxRaptorQSymbols);
  const raptorq::Plan plan = raptorq::PlanEncoding(block, symbol_size);
  state_ = std::make_shared<State>(State{plan.code, symbol_size, Intermediates(plan, BestKernels())});
}

void RaptorQEncoder::Encode(uint32_t first_id, MutableBytes out) const {
  Encode(first_id, EachSymbol(out, state_->symbol_size));
}

void RaptorQEncoder::Encode(uint32_t first_id, std::span<uint8_t* const> out) const {
  const auto& [code, size, intermediates] = *state_;
  const size_t count = out.size();
  CHECK(first_id + count <= size_t{kMaxRaptorQId} + 1);

  // Knowing the rows beforehand lets the next symbols be on their way from memory.
  constexpr size_t kLookAhead = 2;
  std::vector<uint32_t> ids(count);
  std::iota(ids.begin(), ids.end(), first_id);
  const raptorq::SparseMatrix rows = code.SymbolRows(ids);
  const Kernels& kernels = BestKernels();
  std::array<const uint8_t*, raptorq::Code::kMaxSymbolColumns> terms;
  for (uint32_t i = 0; i < count; ++i) {
    if (i + kLookAhead < count) {
      for (const raptorq::Column column : rows[i + kLookAhead])
        Prefetch(intermediates[column], std::min(size, 2 * kCacheLine));
    }
    const auto row = rows[i];
    for (size_t term = 0; term < row.size(); ++term) terms[term] = intermediates[row[term]];
    kernels.sum(out[i], terms.data(), row.size(), size);
  }
}

bool RaptorQDecode(MutableBytes block, size_t symbol_size, std::span<const uint32_t> missing,
                   std::span<const RepairSymbol> repair) {
  const auto usable = UsableRepair({kMaxRaptorQSymbols, kMaxRaptorQId}, block, symbol_size, missing, repair);
  if (!usable) return false;
  if (missing.empty()) return true;

  const auto plan = raptorq::MakePlan(block, symbol_size, missing, *usable);
  if (!plan) return false;
  Rebuild(*plan, missing, block, BestKernels());
  return true;
}

}  // namespace pgdiode
