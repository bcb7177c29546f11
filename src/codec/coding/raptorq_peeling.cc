#include "codec/coding/raptorq_peeling.h"

#include <algorithm>
#include <numeric>
#include <queue>

namespace pgdiode::raptorq {
namespace {

// Groups of columns joined by rows with two unknowns. Knowing one column of a group solves all of it, so the
// largest is the best to break into (RFC 6330, section 5.4.2.2), and a group never has to be split.
class Components {
 public:
  explicit Components(size_t columns) : parent_(columns), size_(columns, 1) {
    std::iota(parent_.begin(), parent_.end(), Column{0});
  }

  void Join(Column a, Column b) {
    a = Root(a);
    b = Root(b);
    if (a == b) return;
    if (size_[a] < size_[b]) std::swap(a, b);
    parent_[b] = a;
    size_[a] += size_[b];
    by_size_.push(uint32_t{size_[a]} << 16 | a);
  }

  // A column of the largest group that is still unknown.
  std::optional<Column> TakeLargest(const std::vector<uint8_t>& known) {
    while (!by_size_.empty()) {
      const auto column = static_cast<Column>(by_size_.top());
      by_size_.pop();
      if (!known[column]) return column;
    }
    return std::nullopt;
  }

 private:
  Column Root(Column column) {
    while (parent_[column] != column) column = parent_[column] = parent_[parent_[column]];
    return column;
  }

  std::vector<Column> parent_;
  std::vector<uint16_t> size_;
  std::priority_queue<uint32_t> by_size_;  // Size, then column. Outgrown entries surface too late to matter.
};

// A queue that each row enters at most once. Pushing takes no branch.
class RowQueue {
 public:
  explicit RowQueue(size_t capacity) : rows_(capacity + 1) {}

  void PushIf(bool wanted, uint32_t row) {
    rows_[end_] = row;
    end_ += wanted;
  }
  bool empty() const { return next_ == end_; }
  uint32_t Pop() { return rows_[next_++]; }

 private:
  std::vector<uint32_t> rows_;
  size_t next_ = 0;
  size_t end_ = 0;
};

class Peeler {
 public:
  Peeler(const Code& code, const SparseMatrix& matrix)
      : code_(code),
        matrix_(matrix),
        unknowns_(matrix.rows()),
        known_(code.w),
        singles_(matrix.rows()),
        pairs_(matrix.rows()),
        components_(code.w) {
    IndexColumns();
  }

  std::optional<Peeling> Run() {
    Peeling peeling;
    peeling.pivots.reserve(code_.w);
    // The last P columns are in too many rows to peel, and inactive from the start.
    peeling.inactive.resize(code_.p);
    std::iota(peeling.inactive.begin(), peeling.inactive.end(), static_cast<Column>(code_.w));

    std::vector<uint8_t> is_pivot(matrix_.rows());
    while (peeling.pivots.size() + peeling.inactive.size() < code_.l) {
      if (singles_.empty()) {
        if (peeling.inactive.size() == kMaxInactiveColumns) return std::nullopt;
        peeling.inactive.push_back(ChooseInactive());
        MarkKnown(peeling.inactive.back());
      } else if (const uint32_t row = singles_.Pop(); unknowns_[row].count == 1) {
        is_pivot[row] = 1;
        peeling.pivots.push_back({row, unknowns_[row].sum});
        MarkKnown(unknowns_[row].sum);
      }
    }
    for (uint32_t row = 0; row < matrix_.rows(); ++row) {
      if (!is_pivot[row]) peeling.spare_rows.push_back(row);
    }
    return peeling;
  }

 private:
  // A row's unknown columns: how many, and their XOR, which names the last one without a search.
  struct Unknowns {
    uint16_t count = 0;
    Column sum = 0;
  };

  void IndexColumns() {
    column_starts_.resize(code_.w + 1);
    for (uint32_t row = 0; row < matrix_.rows(); ++row) {
      Unknowns unknowns;
      for (const Column column : matrix_[row]) {
        if (column >= code_.w) break;
        ++column_starts_[column];
        ++unknowns.count;
        unknowns.sum ^= column;
      }
      Update(row, unknowns);
    }
    // Each entry starts at its column's end, and filling the column moves it to the start.
    std::partial_sum(column_starts_.begin(), column_starts_.end(), column_starts_.begin());
    column_rows_.resize(column_starts_.back());
    for (uint32_t row = 0; row < matrix_.rows(); ++row) {
      for (const Column column : matrix_[row].first(unknowns_[row].count)) {
        column_rows_[--column_starts_[column]] = row;
      }
    }
  }

  void Update(uint32_t row, Unknowns unknowns) {
    unknowns_[row] = unknowns;
    singles_.PushIf(unknowns.count == 1, row);
    pairs_.PushIf(unknowns.count == 2, row);
  }

  void MarkKnown(Column column) {
    known_[column] = 1;
    for (uint32_t i = column_starts_[column], end = column_starts_[column + 1]; i < end; ++i) {
      const uint32_t row = column_rows_[i];
      const Unknowns before = unknowns_[row];
      Update(row, {static_cast<uint16_t>(before.count - 1), static_cast<Column>(before.sum ^ column)});
    }
  }

  Column FirstUnknown(uint32_t row) const {
    const auto columns = matrix_[row];
    return *std::find_if(columns.begin(), columns.end(), [&](Column column) { return !known_[column]; });
  }

  Column ChooseInactive() {
    while (!pairs_.empty()) {
      const uint32_t row = pairs_.Pop();
      if (unknowns_[row].count != 2) continue;
      const Column column = FirstUnknown(row);
      components_.Join(column, column ^ unknowns_[row].sum);
    }
    if (const auto column = components_.TakeLargest(known_)) return *column;

    // Rarely, no row has two unknowns. Some row has more, since the LDPC rows cover every column.
    const auto fewer = [](Unknowns a, Unknowns b) {
      return a.count != 0 && (b.count == 0 || a.count < b.count);
    };
    return FirstUnknown(std::min_element(unknowns_.begin(), unknowns_.end(), fewer) - unknowns_.begin());
  }

  const Code& code_;
  const SparseMatrix& matrix_;
  std::vector<uint32_t> column_starts_;  // Into column_rows_.
  std::vector<uint32_t> column_rows_;    // The rows that hold each of the first W columns.
  std::vector<Unknowns> unknowns_;
  std::vector<uint8_t> known_;
  RowQueue singles_;  // Rows that came down to one unknown. Some have none by now.
  RowQueue pairs_;    // Likewise with two, not yet entered in components_.
  Components components_;
};

}  // namespace

std::optional<Peeling> Peel(const Code& code, const SparseMatrix& matrix) {
  return Peeler(code, matrix).Run();
}

}  // namespace pgdiode::raptorq
