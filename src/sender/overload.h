#pragma once

#include <optional>

#include "base/clock.h"

namespace pgdiode {

// Decides when to tell an operator that the sender is too slow for a historian. Any machine is busy for a
// moment, and a flood or a restart leaves a backlog for a while, so the shortage must last.
class Overload {
 public:
  static constexpr Duration kLate = 1s;
  static constexpr Duration kLasting = 30s;
  static constexpr Duration kOver = 3s;  // A shorter respite does not end it.

  // Call several times a second, with how long WAL has now waited for lack of CPU. Returns whether the sender
  // is overloaded.
  bool Note(Duration waited, Instant now) {
    if (now - last_ > kOver) first_.reset();
    if (waited >= kLate) {
      first_ = first_.value_or(now);
      last_ = now;
    }
    return first_ && last_ - *first_ >= kLasting;
  }

 private:
  std::optional<Instant> first_;
  Instant last_;
};

}  // namespace pgdiode
