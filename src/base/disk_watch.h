#pragma once

#include <fmt/format.h>

#include <atomic>

#include "base/clock.h"
#include "base/result.h"

namespace pgdiode {

// Times a node's rounds of upkeep, since a call to a disk that never returns gives no error. Thread-safe.
class DiskWatch {
 public:
  void Begin(Instant now) { since_ = now; }
  void End() { since_ = Instant::max(); }

  // Fails while a round has lasted for seconds.
  Result<> Answers(std::string_view role, Instant now) const {
    if (now - kPatience < since_.load()) return {};
    return Fail(fmt::format("the {}'s disk has not answered for over {} s", role, kPatience / 1s),
                "check that disk");
  }

 private:
  static constexpr Duration kPatience = 5s;

  std::atomic<Instant> since_ = Instant::max();
};

}  // namespace pgdiode
