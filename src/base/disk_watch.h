#pragma once

#include <fmt/format.h>

#include <atomic>

#include "base/clock.h"
#include "base/result.h"

namespace pgdiode {

// How many writes the device that holds `path` has completed, for anybody. 0 if the kernel does not tell.
uint64_t CompletedWrites(const std::string& path);

// Times a node's rounds of upkeep, since a call to a disk that never returns gives no error. Thread-safe.
class DiskWatch {
 public:
  void Begin(Instant now) { since_ = now; }
  void End() { since_ = Instant::max(); }

  // `count()` changes whenever the disk has done other work, which shows that it is only busy. It is called
  // only during a long round.
  void LookForProgress(Instant now, auto count) {
    if (now - kLongRound < since_.load()) return;
    if (const uint64_t counted = count(); progress_.exchange(counted) != counted) answered_ = now;
  }

  // Fails while a round has lasted for seconds with no such sign, or for a minute with them.
  Result<> Answers(std::string_view role, Instant now) const {
    if (now - (now - kPatience < answered_.load() ? kPatienceIfBusy : kPatience) < since_.load()) return {};
    return Fail(fmt::format("the {}'s disk has not answered for over {} s", role, kPatience / 1s),
                "check that disk");
  }

 private:
  static constexpr Duration kLongRound = 500ms;
  static constexpr Duration kPatience = 5s;
  static constexpr Duration kPatienceIfBusy = 1min;

  std::atomic<Instant> since_ = Instant::max();
  std::atomic<Instant> answered_ = Instant::min();
  std::atomic<uint64_t> progress_ = 0;
};

}  // namespace pgdiode
