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

  // Waits for a place, and returns what `work()` returns. It goes ahead of those that wait with a later
  // `since`.
  template <typename Work>
  auto Pass(Work work, Instant since = Instant::max()) {
    std::unique_lock lock(mutex_);
    auto behind = line_.end();
    while (behind != line_.begin() && std::prev(behind)->Waits() && std::prev(behind)->since > since)
      --behind;
    const auto mine = line_.emplace(behind);
    mine->since = since;
    // Only the first that waits looks at the time, since there may be a thousand.
    while (!MayEnter(mine)) mine->called.wait_for(lock, std::prev(mine)->Waits() ? 1h : patience_ / 4);
    mine->expiry = Now() + patience_;
    if (std::next(mine) != line_.end()) std::next(mine)->called.notify_one();
    lock.unlock();
    auto result = work();
    lock.lock();
    line_.erase(mine);
    for (auto next = line_.begin(); next != line_.end() && MayEnter(next); ++next) next->called.notify_one();
    return result;
  }

  // The earliest `since` of all that wait or are inside.
  Instant Earliest() const {
    const std::lock_guard lock(mutex_);
    return line_.empty() ? Instant::max() : std::ranges::min_element(line_, {}, &Visitor::since)->since;
  }
  size_t waiting() const {
    const std::lock_guard lock(mutex_);
    return std::ranges::count_if(line_, &Visitor::Waits);
  }

 private:
  struct Visitor {
    Instant since;
    Instant expiry = Instant::max();  // When it stops counting, which one that still waits never does.
    std::condition_variable called;

    bool Waits() const { return expiry == Instant::max(); }
  };

  bool MayEnter(std::list<Visitor>::const_iterator visitor) const {
    const Instant now = Now();
    size_t ahead = 0;
    for (auto other = line_.begin(); other != visitor && ahead < places_; ++other)
      ahead += other->expiry > now;
    return ahead < places_;
  }

  const size_t places_;
  const Duration patience_;
  mutable std::mutex mutex_;
  std::list<Visitor> line_;
};

}  // namespace pgdiode
