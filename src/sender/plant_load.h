#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// Tells whether the plant has lately written more than a calm rate, at which all of its WAL can be repaired.
//
// What it writes beyond that rate is a debt, which a calmer time pays off. So a load that comes in
// batches counts by its average. But a long flood may well be the only one, and mirrors are far behind it
// anyway. It counts no longer once it has ended, unless a lull has ended in another long flood.
// WAL is counted unpacked, which errs towards busy.
class PlantLoad {
 public:
  explicit PlantLoad(double calm_bytes_per_second) : calm_rate_(calm_bytes_per_second) {}

  // The first position only starts the count.
  void Note(Lsn flushed, Instant now) {
    if (flushed == flushed_) return;
    const double written = flushed_ != 0 && flushed > flushed_ ? static_cast<double>(flushed - flushed_) : 0;
    if (!Indebted(now)) spell_ = {};
    debt_ = std::min(Left(debt_, now) + written / calm_rate_, kLongestMemorySeconds);
    spell_.burst = (Left(surge_, now) > kSurgeSeconds ? Left(spell_.burst, now) : 0) + written / calm_rate_;
    surge_ = std::min(Left(surge_, now) + written / calm_rate_, 2 * kSurgeSeconds);
    spell_.since_lull = Left(spell_.since_lull, now) + written / calm_rate_;
    flushed_ = flushed;
    noted_at_ = now;
    spell_.flooded |= debt_ > kLongFloodSeconds;
    if (surge_ <= kSurgeSeconds) return;
    if (spell_.burst > kLongFloodSeconds && !std::exchange(spell_.had_long_burst, true)) {
      spell_.false_lulls = {};  // They came before the first long flood.
      spell_.lull_from = Instant::max();
    }
    const Duration lulls = spell_.false_lulls + (spell_.lull_from < now ? now - spell_.lull_from : 0s);
    if (spell_.flooded && lulls > kStalls && spell_.since_lull <= kLongFloodSeconds) return;
    spell_.false_lulls = lulls;
    spell_.since_lull = 0;
    spell_.lull_from = now + FromSeconds(surge_ - kSurgeSeconds);
  }

  bool Busy(Instant now) const {
    const bool flood_is_over = spell_.flooded && now >= spell_.lull_from && spell_.false_lulls <= kStalls;
    return Indebted(now) && !flood_is_over;
  }

 private:
  // A debt is measured by the time that it takes to pay off.
  static constexpr double kToleratedSeconds = 3;
  static constexpr double kLongFloodSeconds = 90;  // 15 s of a link with six times the calm rate.
  static constexpr double kLongestMemorySeconds = 3600;
  static constexpr double kSurgeSeconds = 1;  // A lull begins this long after a flood.
  static constexpr Duration kStalls = 5s;     // One flood may pause, as at a checkpoint.

  // A time in debt.
  struct Spell {
    bool flooded = false;
    Instant lull_from = Instant::max();
    Duration false_lulls{};
    double burst = 0;  // The debt of the surge under way.
    bool had_long_burst = false;
    double since_lull = 0;  // The debt of what was written since the last surge that counted.
  };

  double Left(double debt, Instant now) const { return std::max(0.0, debt - Seconds(now - noted_at_)); }
  bool Indebted(Instant now) const { return Left(debt_, now) > kToleratedSeconds; }

  double calm_rate_;
  double debt_ = 0;
  double surge_ = 0;  // The same, with a short memory.
  Spell spell_;
  Lsn flushed_ = 0;
  Instant noted_at_;
};

}  // namespace pgdiode
