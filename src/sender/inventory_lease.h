#pragma once

#include <algorithm>

#include "base/clock.h"

namespace pgdiode {

// Settings change with no trace in the WAL. So the plant counts as heard only for a while after they were
// last found unchanged, and no mirror is live or opens on settings that nobody has looked at.
class InventoryLease {
 public:
  // Longer than the time from one look to the next, even if that surveys new databases.
  static constexpr Duration kTerm = 5s;

  explicit InventoryLease(Instant now) : from_(now), earlier_(now - kTerm), until_(earlier_) {}

  // The inventory was still right at `checked`, and WAL that carries it was committed by `committed`.
  void Renew(Instant checked, Instant committed) {
    from_ = committed;
    earlier_ = until_;
    until_ = checked + kTerm;
  }
  // Given that the log covers all commits up to `heard`.
  Instant Limit(Instant heard) const { return std::min(heard, heard >= from_ ? until_ : earlier_); }

 private:
  Instant from_;
  Instant earlier_;
  Instant until_;
};

}  // namespace pgdiode
