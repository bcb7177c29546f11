#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"

namespace pgdiode {

// The longest of the durations that were noted in the last one to two spans.
class RecentLongest {
 public:
  explicit RecentLongest(Duration span) : span_(span) {}

  // For one thread, which should call it many times in a span.
  void Note(Duration duration, Instant now) {
    if (now >= span_ends_) {
      span_ends_ = now + span_;
      longest_ = std::exchange(in_span_, {});
    }
    in_span_ = std::max(in_span_, duration);
    if (duration > longest_.load()) longest_ = duration;
  }
  // For any thread.
  Duration longest() const { return longest_; }

 private:
  const Duration span_;
  Instant span_ends_;
  Duration in_span_{};
  std::atomic<Duration> longest_{};
};

}  // namespace pgdiode
