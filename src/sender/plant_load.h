#pragma once

#include <algorithm>

#include "base/clock.h"
#include "postgres/wal/lsn.h"

namespace pgdiode {

// Tells whether the plant has lately written so much that the link cannot also carry all of it a second time.
//
// What it writes beyond a sixth of the link is a debt, which a calmer time pays off. So a load that comes in
// batches counts by its average. WAL is counted unpacked, which errs towards busy.
class PlantLoad {
 public:
  explicit PlantLoad(double link_bytes_per_second) : calm_rate_(link_bytes_per_second / 6) {}

  // The first position only starts the count.
  void Note(Lsn flushed, Instant now) {
    if (flushed == flushed_) return;
    const double written = flushed_ != 0 && flushed > flushed_ ? static_cast<double>(flushed - flushed_) : 0;
    debt_ = std::clamp(Debt(now) + written, 0.0, calm_rate_ * kLongestMemorySeconds);
    flushed_ = flushed;
    noted_at_ = now;
  }

  bool Busy(Instant now) const { return Debt(now) > calm_rate_ * kToleratedSeconds; }

 private:
  static constexpr double kToleratedSeconds = 3;
  static constexpr double kLongestMemorySeconds = 3600;

  double Debt(Instant now) const { return debt_ - calm_rate_ * Seconds(now - noted_at_); }

  double calm_rate_;
  double debt_ = 0;
  Lsn flushed_ = 0;
  Instant noted_at_;
};

}  // namespace pgdiode
