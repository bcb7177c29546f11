#pragma once

#include <algorithm>

#include "base/clock.h"

namespace pgdiode {

// Settings change with no trace in the WAL. So the plant counts as heard only up to when they were
// last found unchanged, and no mirror is live or opens on settings that nobody has looked at.
class InventoryLease {
 public:
  // From one look to the next. It adds to every mirror's age.
  static constexpr Duration kInterval = 200ms;

  explicit InventoryLease(Instant now) : from_(now), earlier_(now - kAgeAtStart), until_(earlier_) {}

  // The inventory was still right at `checked`, and WAL that carries it was committed by `committed`.
  void Renew(Instant checked, Instant committed) {
    from_ = committed;
    earlier_ = until_;
    Extend(checked);
  }
  // Nothing has changed from the last renewal up to `checked`.
  void Extend(Instant checked) { until_ = std::max(until_, checked); }
  // Given that the log covers all commits up to `heard`.
  Instant Limit(Instant heard) const { return std::min(heard, heard >= from_ ? until_ : earlier_); }

 private:
  static constexpr Duration kAgeAtStart = 5s;  // More than a live mirror may have.

  Instant from_;
  Instant earlier_;
  Instant until_;
};

}  // namespace pgdiode
