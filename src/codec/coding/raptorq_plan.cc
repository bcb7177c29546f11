#include "codec/coding/raptorq_plan.h"

#include <deque>
#include <utility>

#include "base/result.h"
#include "base/thread.h"

namespace pgdiode::raptorq {

std::optional<Plan> MakePlan(ByteView block, size_t symbol_size, std::span<const uint32_t> missing,
                             std::span<const RepairSymbol> repair) {
  const Code code(static_cast<uint32_t>(block.size() / symbol_size));
  const size_t rows = code.s + code.k_prime - missing.size() + repair.size();
  SparseMatrix matrix;
  matrix.Reserve(rows, 11 * rows);  // A row holds about 7 ones, and LDPC adds 3 for each column.
  code.AddLdpcRows(matrix);
  std::vector<const uint8_t*> values(rows);

  Code::RowBuffer buffer;
  const auto add = [&](uint32_t internal_id, const uint8_t* value) {
    values[matrix.rows()] = value;
    matrix.AddRow(code.SymbolRow(internal_id, buffer));
  };
  auto next_missing = missing.begin();
  for (uint32_t id = 0; id < code.k; ++id) {
    if (next_missing != missing.end() && *next_missing == id) {
      ++next_missing;
    } else {
      add(id, &block[id * symbol_size]);
    }
  }
  for (uint32_t padding = code.k; padding < code.k_prime; ++padding) add(padding, nullptr);
  for (const RepairSymbol& symbol : repair) add(code.InternalId(symbol.id), symbol.bytes.data());

  auto peeling = Peel(code, matrix);
  if (!peeling) return std::nullopt;
  auto dense = SolveDense(code, matrix, *peeling);
  if (!dense) return std::nullopt;
  return Plan{
      code, symbol_size, std::move(matrix), std::move(values), std::move(*peeling), std::move(*dense)};
}

// The equations depend only on K', which rises in steps of about 1%. So all full segments share a plan or
// two.
Plan PlanEncoding(ByteView block, size_t symbol_size) {
  constexpr size_t kLeastWorthKeeping = 2000;
  constexpr size_t kMostKept = 4;
  static Guarded<std::deque<Plan>> recent;

  const Code code(static_cast<uint32_t>(block.size() / symbol_size));
  std::optional<Plan> plan = recent.With([&](const std::deque<Plan>& plans) -> std::optional<Plan> {
    const auto same = std::find_if(plans.begin(), plans.end(),
                                   [&](const Plan& old) { return old.code.k_prime == code.k_prime; });
    return same == plans.end() ? std::nullopt : std::optional(*same);
  });
  if (plan) {
    plan->code = code;
    plan->symbol_size = symbol_size;
    for (uint32_t id = 0; id < code.k_prime; ++id)
      plan->values[code.s + id] = id < code.k ? &block[id * symbol_size] : nullptr;
    return std::move(*plan);
  }
  plan = MakePlan(block, symbol_size, {}, {});
  CHECK(plan.has_value());  // The RFC's systematic indices were chosen to make this so.
  if (code.k >= kLeastWorthKeeping) {
    recent.With([&](std::deque<Plan>& plans) {
      plans.push_front(*plan);
      if (plans.size() > kMostKept) plans.pop_back();
    });
  }
  return std::move(*plan);
}

}  // namespace pgdiode::raptorq
