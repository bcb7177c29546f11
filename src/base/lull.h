#pragma once

#include <algorithm>
#include <atomic>

#include "base/thread.h"

namespace pgdiode {

// A time in which something is at rest, so that the loops which look after it may sleep for longer. Its owner
// says when that is. Thread-safe.
class Lull {
 public:
  void Set(bool at_rest) {
    if (at_rest_.exchange(at_rest) && !at_rest) stirred_.Notify();
  }
  bool at_rest() const { return at_rest_; }
  // Gives each loop one more pass.
  void Stir() { stirred_.Notify(); }

  // The pauses of one loop. A long one follows only a pass that lay wholly within a lull, and ends with that
  // lull. So the loop misses no change, whenever it comes.
  class Sleeper {
   public:
    Sleeper(const Lull& lull, std::stop_token stop) : lull_(lull), stop_(std::move(stop)) {}

    // Sleeps for `brief`, or in a lull for up to `longest`. Returns false, at once, if a stop is requested.
    bool Sleep(Duration brief, Duration longest) {
      const Instant began = Now();
      if (at_rest_) lull_.stirred_.Wait(seen_, began + std::max(brief, longest), stop_);
      if (const Duration left = began + brief - Now(); left > 0s) pgdiode::Sleep(left, stop_);
      seen_ = lull_.stirred_.count();  // First, so that an end in between is counted.
      at_rest_ = lull_.at_rest();
      return !stop_.stop_requested();
    }

   private:
    const Lull& lull_;
    const std::stop_token stop_;
    uint64_t seen_ = 0;
    bool at_rest_ = false;
  };

 private:
  std::atomic<bool> at_rest_ = false;
  Signal stirred_;
};

}  // namespace pgdiode
