#pragma once

#include <map>
#include <vector>

#include "link/wire/express_report.h"
#include "sender/planner.h"

namespace pgdiode {

// One symbol of a signed express report.
struct ExpressSymbol {
  SymbolRange range;
  uint32_t id = 0;
  Bytes payload;
};

// Says when the symbols of express reports leave. Each report goes three times, a burst apart, and the
// smallest goes first, so a revocation overtakes a report of all tables. They take a tenth of the historian's
// equal share of the link. No I/O.
class ExpressQueue {
 public:
  static constexpr size_t kMostBytes = 8 << 20;  // Beyond this, the largest report is given up.

  ExpressQueue(const LinkBudget& budget, uint32_t symbol_size)
      : bytes_per_second_(budget.bytes_per_second / static_cast<double>(budget.historians) / 10),
        gap_(budget.burst + 20ms),
        symbol_size_(symbol_size) {}

  void Add(const SegmentId& name, Bytes signed_report);
  // Call about every 100 ms.
  std::vector<ExpressSymbol> TakeDue(Instant now);
  bool empty() const { return waiting_.empty(); }

 private:
  struct Waiting {
    SymbolRange range;
    Bytes bytes;
    uint32_t next = 0;
    int waves_left = 3;
    Instant due;
  };

  const double bytes_per_second_;
  const Duration gap_;
  const uint32_t symbol_size_;
  std::multimap<size_t, Waiting> waiting_;  // By size.
  size_t bytes_ = 0;
  double credit_ = 0;  // In bytes.
  Instant credited_at_;
};

}  // namespace pgdiode
