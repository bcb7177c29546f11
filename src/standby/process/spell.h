#pragma once

#include <optional>

#include "base/clock.h"

namespace pgdiode {

// How long something has been so without a break.
class Spell {
 public:
  void Set(bool so, Instant when = Now()) { since_ = so ? since_.value_or(when) : std::optional<Instant>(); }
  bool Over(Duration duration, Instant now = Now()) const { return since_ && now - *since_ > duration; }

 private:
  std::optional<Instant> since_;
};

}  // namespace pgdiode
