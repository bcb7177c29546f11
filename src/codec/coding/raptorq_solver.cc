#include "codec/coding/raptorq_solver.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace pgdiode::raptorq {
namespace {

// Solves for `width` bytes of every symbol at a time. Each byte position is a problem of its own.
class Solver {
 public:
  Solver(const Plan& plan, size_t width, const Kernels& kernels)
      : plan_(plan),
        dense_(plan.dense),
        width_(width),
        kernels_(kernels),
        columns_(plan.code.l, width),
        residues_(std::max<size_t>(dense_.rows.size(), plan.code.h), width),
        y_(dense_.rows.size(), width),
        z_(plan.code.h, width),
        correction_(1, plan.peeling.inactive.size()),
        solved_(plan.code.l),
        terms_(plan.code.l + 2) {}

  // Starts on the bytes from `offset`. Finds the inactive columns, and the others' provisional values.
  void FirstPass(size_t offset) {
    offset_ = offset;
    std::fill(solved_.begin(), solved_.end(), 0);
    Substitute();
    SolveInactive();
  }

  // Replaces the provisional values with true ones.
  void SecondPass() {
    std::fill(solved_.begin(), solved_.end(), 0);
    for (const Column column : plan_.peeling.inactive) solved_[column] = 1;
    Substitute();
  }

  // Writes the sum of some columns, after the second pass.
  void WriteRow(std::span<const Column> row, uint8_t* out) {
    AddSolved(row);
    WriteSum(out);
  }

  // The same without a second pass: adds the inactive columns that the provisional values leave out.
  void WriteRowCorrected(std::span<const Column> row, uint8_t* out) {
    dense_.dependence.SumRows(row, correction_[0]);
    ForEachBit(correction_[0], [&](size_t x) { AddTerm(Inactive(x)); });
    WriteRow(row, out);
  }

  SymbolArray TakeColumns() { return std::move(columns_); }

 private:
  uint8_t* Inactive(size_t x) { return columns_[plan_.peeling.inactive[x]]; }

  void AddTerm(const uint8_t* symbol) { terms_[term_count_++] = symbol; }

  void AddSolved(std::span<const Column> columns) {
    size_t count = term_count_;
    for (const Column column : columns) {
      terms_[count] = columns_[column];
      count += solved_[column];  // A branch here would often be mispredicted.
    }
    term_count_ = count;
  }

  void WriteSum(uint8_t* out) { kernels_.sum(out, terms_.data(), std::exchange(term_count_, 0), width_); }

  // Writes a row's value, less its solved columns.
  void WriteResidue(uint32_t row, uint8_t* out) {
    if (plan_.values[row] != nullptr) AddTerm(plan_.values[row] + offset_);
    WriteRow(plan_.matrix[row], out);
  }

  // Solves each pivot's column from its row. Inactive columns count as zero unless they are marked solved.
  void Substitute() {
    constexpr size_t kLookAhead = 4;
    const auto& pivots = plan_.peeling.pivots;
    for (size_t i = 0; i < pivots.size(); ++i) {
      // The caller's symbols come from main memory, in an order that the CPU cannot guess.
      if (i + kLookAhead < pivots.size()) {
        const uint8_t* value = plan_.values[pivots[i + kLookAhead].row];
        if (value != nullptr) Prefetch(value + offset_, width_);
      }
      WriteResidue(pivots[i].row, columns_[pivots[i].column]);
      solved_[pivots[i].column] = 1;
    }
  }

  // The names here and below are those of DenseSystem.
  void SolveInactive() {
    const size_t rank = dense_.rows.size();
    for (size_t i = 0; i < rank; ++i) WriteResidue(dense_.rows[i], residues_[i]);
    for (size_t i = 0; i < rank; ++i) {
      ForEachBit(dense_.mix[i], [&](size_t row) { AddTerm(residues_[row]); });
      WriteSum(y_[i]);
    }
    if (!dense_.free.empty()) SolveFree();
    for (size_t i = 0; i < rank; ++i) {
      AddTerm(y_[i]);
      ForEachBit(dense_.reduced[i], [&](size_t x) {
        if (x != dense_.leading[i]) AddTerm(Inactive(x));
      });
      WriteSum(Inactive(dense_.leading[i]));
    }
  }

  void SolveFree() {
    const size_t h = plan_.code.h;
    const size_t rank = dense_.rows.size();
    for (const Column column : plan_.peeling.inactive) std::memset(columns_[column], 0, width_);
    kernels_.hdpc(residues_[0], h, columns_[0], dense_.taps.data(), dense_.taps.size(), columns_.stride(),
                  width_);

    Bytes factors(std::max(rank + 1, h));
    for (size_t r = 0; r < h; ++r) {
      for (size_t i = 0; i < rank; ++i) {
        terms_[i] = y_[i];
        factors[i] = dense_.hdpc[dense_.leading[i]][r];
      }
      terms_[rank] = residues_[r];
      factors[rank] = 1;
      kernels_.combine(z_[r], terms_.data(), factors.data(), rank + 1, width_);
    }
    for (size_t f = 0; f < dense_.free.size(); ++f) {
      for (size_t r = 0; r < h; ++r) {
        terms_[r] = z_[r];
        factors[r] = dense_.inverse[f][r];
      }
      kernels_.combine(Inactive(dense_.free[f]), terms_.data(), factors.data(), h, width_);
    }
  }

  const Plan& plan_;
  const DenseSystem& dense_;
  const size_t width_;
  const Kernels& kernels_;
  size_t offset_ = 0;

  SymbolArray columns_;
  SymbolArray residues_;
  SymbolArray y_;
  SymbolArray z_;
  BitMatrix correction_;
  std::vector<uint8_t> solved_;        // For each column, whether AddSolved() takes it.
  std::vector<const uint8_t*> terms_;  // Of the sum being put together.
  size_t term_count_ = 0;
};

// A large block is decoded a slice of each symbol at a time, so that the working memory is small, stays in
// the cache and is reused. It is then at most 57,326 * 768 bytes, or 44 MB, whatever the size of a symbol.
size_t SliceWidth(const Plan& plan) {
  constexpr size_t kSmallBlock = size_t{1} << 20;
  constexpr size_t kMaxWidth = 768;
  const size_t size = plan.symbol_size;
  if (size <= kMaxWidth || plan.code.l * size <= kSmallBlock) return size;
  const size_t slices = (size + kMaxWidth - 1) / kMaxWidth;
  return RoundUpToCacheLines((size + slices - 1) / slices);
}

// A correction reads half the inactive columns, which are in the cache. A second pass reads a symbol for each
// one of the matrix, at about twice the cost.
bool CorrectingIsCheaper(const Plan& plan, size_t missing) {
  return missing * plan.peeling.inactive.size() / 2 < 2 * plan.matrix.ones();
}

}  // namespace

SymbolArray Intermediates(const Plan& plan, const Kernels& kernels) {
  Solver solver(plan, plan.symbol_size, kernels);
  solver.FirstPass(0);
  solver.SecondPass();
  return solver.TakeColumns();
}

void Rebuild(const Plan& plan, std::span<const uint32_t> missing, MutableBytes block,
             const Kernels& kernels) {
  const SparseMatrix wanted = plan.code.SymbolRows(missing);
  const bool correct = CorrectingIsCheaper(plan, missing.size());
  const size_t width = SliceWidth(plan);
  Solver solver(plan, width, kernels);
  for (size_t done = 0; done < plan.symbol_size; done += width) {
    const size_t offset = std::min(done, plan.symbol_size - width);  // The last slice may overlap.
    solver.FirstPass(offset);
    if (!correct) solver.SecondPass();
    for (uint32_t i = 0; i < missing.size(); ++i) {
      uint8_t* out = &block[missing[i] * plan.symbol_size + offset];
      correct ? solver.WriteRowCorrected(wanted[i], out) : solver.WriteRow(wanted[i], out);
    }
  }
}

}  // namespace pgdiode::raptorq
