#pragma once

#include <algorithm>

#include "base/clock.h"

namespace pgdiode {

// Bounds how often something is done, without delaying what is done less often. A fixed pause would delay
// every event that happens to follow another closely.
class Allowance {
 public:
  // Idle time is saved up to `credit`.
  explicit Allowance(Duration credit) : credit_(credit) {}

  Instant next() const { return next_; }
  // It was done at `now`, and may be done once in `spacing` on average. Doing it early runs up no debt.
  void Spend(Instant now, Duration spacing) { next_ = std::clamp(next_, now - credit_, now) + spacing; }

 private:
  Duration credit_;
  Instant next_;
};

}  // namespace pgdiode
