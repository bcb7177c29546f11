#pragma once

#include <atomic>
#include <deque>

#include "base/clock.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// How long the oldest WAL that is not yet in a frame has waited since the sender learnt of it.
class LogLag {
 public:
  // The plant's WAL ends at `plant_end`, and nothing before `cut_to` waits. For one thread at a time.
  void Note(Lsn plant_end, Lsn cut_to, Instant now) {
    while (!ends_.empty() && ends_.front().lsn <= cut_to) ends_.pop_front();
    if (plant_end > (ends_.empty() ? cut_to : ends_.back().lsn)) {
      if (ends_.empty() || now - ends_.back().seen > kPrecision + (now - ends_.front().seen) / kAgePerStep) {
        ends_.push_back({plant_end, now});
      } else {
        ends_.back().lsn = plant_end;
      }
    }
    since_ = ends_.empty() ? Instant::max() : ends_.front().seen;
  }
  // The stream has ended.
  void Clear() {
    ends_.clear();
    since_ = Instant::max();
  }

  // For any thread. It goes on growing while the log's thread stands still.
  Duration age(Instant now) const { return now - std::min(now, since_.load()); }

 private:
  static constexpr Duration kPrecision = 10ms;
  static constexpr int kAgePerStep = 100;  // So that a backlog of hours takes little memory.

  struct End {
    Lsn lsn = 0;
    Instant seen;
  };

  std::deque<End> ends_;
  std::atomic<Instant> since_ = Instant::max();
};

}  // namespace pgdiode
