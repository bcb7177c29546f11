#include "receiver/link_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace pgdiode {

void LinkMeter::Note(size_t wire_bytes, uint64_t missed, Instant at) {
  const int64_t step = at.time_since_epoch() / kStep;
  Bucket& bucket = buckets_[step % buckets_.size()];
  if (bucket.step != step) bucket = {step};
  ++bucket.arrived;
  bucket.bytes += wire_bytes;
  wire_bytes_ += wire_bytes;
  // It is -1 when a packet that was counted as lost comes late.
  const auto gap = static_cast<int64_t>(missed - std::exchange(missed_, missed));
  if (gap >= kBurstPackets) bucket.longest_gap = std::max(bucket.longest_gap, at - last_);
  if (std::abs(gap) < kBurstPackets) bucket.lost += gap;
  last_ = at;
}

LinkMeter::Recent LinkMeter::recent(Instant now) const {
  const int64_t step = now.time_since_epoch() / kStep;
  const double rate_seconds = Seconds(kStep + now.time_since_epoch() % kStep);
  Recent recent;
  std::vector<Duration> gaps(3);
  for (const Bucket& bucket : buckets_) {
    if (step - bucket.step >= std::ssize(buckets_)) continue;
    recent.arrived += bucket.arrived;
    recent.lost += bucket.lost;
    gaps.push_back(bucket.longest_gap);
    if (step - bucket.step <= 1) recent.bytes_per_second += static_cast<double>(bucket.bytes) / rate_seconds;
  }
  std::ranges::sort(gaps, std::greater());
  recent.longest_gap = gaps[0];
  recent.recurring_gap = gaps[2];
  recent.lost = std::max<int64_t>(recent.lost, 0);
  return recent;
}

bool LinkMeter::Recent::Exceeds(double budget, Duration burst) const {
  if (recurring_gap > 2 * burst + kQuietEdges) return true;  // The budget allows for two bursts in a row.
  const double expected = budget * static_cast<double>(arrived + lost);
  return static_cast<double>(lost) > 1.1 * expected + 5 * std::sqrt(expected + 4);
}

}  // namespace pgdiode
