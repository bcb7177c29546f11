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

  // Other work has shown that the disk answers, so a long round means only that it is busy.
  void NoteAnswer(Instant now) { answered_ = now; }

  // Fails while a round has lasted for seconds with no such sign, or for a minute with them.
  Result<> Answers(std::string_view role, Instant now) const {
    if (now - (now - kPatience < answered_.load() ? kPatienceIfBusy : kPatience) < since_.load()) return {};
    return Fail(fmt::format("the {}'s disk has not answered for over {} s", role, kPatience / 1s),
                "check that disk");
  }

 private:
  static constexpr Duration kPatience = 5s;
  static constexpr Duration kPatienceIfBusy = 1min;

  std::atomic<Instant> since_ = Instant::max();
  std::atomic<Instant> answered_ = Instant::min();
};

}  // namespace pgdiode
