#pragma once

#include <algorithm>
#include <list>

#include "base/thread.h"

namespace pgdiode {

// Lets a few threads at a time do something that takes much memory, in the order in which they came. One that
// has been inside for longer than `patience` is taken to be stuck on its disk, and holds nobody else up.
class Turnstile {
 public:
  Turnstile(size_t places, Duration patience) : places_(places), patience_(patience) {}

  // Waits for a place, and returns what `work()` returns.
  template <typename Work>
  auto Pass(Work work) {
    std::unique_lock lock(mutex_);
    const auto mine = line_.insert(line_.end(), Instant::max());
    const auto counts = [](Instant expiry) { return expiry > Now(); };
    while (static_cast<size_t>(std::count_if(line_.begin(), mine, counts)) >= places_)
      left_.wait_for(lock, patience_ / 4);
    *mine = Now() + patience_;
    lock.unlock();
    auto result = work();
    lock.lock();
    line_.erase(mine);
    left_.notify_all();
    return result;
  }

 private:
  const size_t places_;
  const Duration patience_;
  std::mutex mutex_;
  std::condition_variable left_;
  std::list<Instant> line_;  // When each stops counting, which one that still waits never does.
};

}  // namespace pgdiode
