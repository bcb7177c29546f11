#pragma once

#include <algorithm>

#include "base/clock.h"

namespace pgdiode {

// Settings change with no trace in the WAL. So the plant counts as heard only up to when they were
// last found unchanged, and no mirror is live or opens on settings that nobody has looked at.
//
// The questions that date the plant also show whether it has reloaded. While it has not, one look holds until
// the next is due.
class InventoryLease {
 public:
  static constexpr Duration kInterval = 1s;  // From one look to the next.

  explicit InventoryLease(Instant now)
      : from_(now), earlier_(now - kAgeAtStart), until_(earlier_), reloaded_(now) {}

  // The inventory was still right at `checked`, and WAL that carries it was committed by `committed`.
  void Renew(Instant checked, Instant committed) {
    from_ = committed;
    earlier_ = until_;
    Extend(checked);
  }
  // Nothing has changed from the last renewal up to `checked`.
  void Extend(Instant checked) { until_ = std::max(until_, checked); }
  // The settings may have changed between `heard` and `now`. The limit that `heard` has had still holds.
  void NoteReload(Instant heard, Instant now) {
    const Instant limit = Limit(heard);
    if (heard < from_) earlier_ = std::max(earlier_, limit);
    Extend(limit);
    reloaded_ = now;
  }
  // Given that the log covers all commits up to `heard`, and that every reload until then has been noted.
  Instant Limit(Instant heard) const {
    const Instant checked = heard >= from_ ? until_ : earlier_;
    return std::min(heard, checked > reloaded_ ? checked + kInterval : checked);
  }

 private:
  static constexpr Duration kAgeAtStart = 5s;  // More than a live mirror may have.

  Instant from_;
  Instant earlier_;
  Instant until_;
  Instant reloaded_;
};

}  // namespace pgdiode
