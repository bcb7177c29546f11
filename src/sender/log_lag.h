#pragma once

#include <algorithm>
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
        ends_.push_back({plant_end, now, ends_.empty() ? cut_to : ends_.back().lsn,
                         std::max(grew_at_, now - kLongestUnasked)});
      } else {
        ends_.back().lsn = plant_end;
      }
      grew_at_ = now;
    }
    since_ = ends_.empty() ? Instant::max() : ends_.front().seen;
  }
  // The stream has ended.
  void Clear() {
    ends_.clear();
    since_ = Instant::max();
  }

  // A guess at when the plant wrote the WAL at `lsn`. A log that is behind asks its plant seldom, so it
  // learns of much WAL at once, which is taken to have come evenly since the answer before.
  Instant WrittenAt(Lsn lsn) const {
    const auto end = std::ranges::upper_bound(ends_, lsn, {}, &End::lsn);
    if (end == ends_.end()) return Instant::max();
    const double part =
        static_cast<double>(lsn - std::min(lsn, end->from)) / static_cast<double>(end->lsn - end->from);
    return end->began + FromSeconds(part * Seconds(end->seen - end->began));
  }

  // For any thread. It goes on growing while the log's thread stands still.
  Duration age(Instant now) const { return now - std::min(now, since_.load()); }

 private:
  static constexpr Duration kPrecision = 10ms;
  static constexpr Duration kLongestUnasked = 550ms;  // See Confirmer.
  static constexpr int kAgePerStep = 100;             // So that a backlog of hours takes little memory.

  struct End {
    Lsn lsn = 0;
    Instant seen;
    Lsn from = 0;  // Where the WAL ended before, and since when it may have grown.
    Instant began;
  };

  std::deque<End> ends_;
  Instant grew_at_;
  std::atomic<Instant> since_ = Instant::max();
};

}  // namespace pgdiode
