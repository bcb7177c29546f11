#include "wire/delay_gauge.h"

#include "wire/clock_offset.h"

namespace pgdiode {
namespace {

constexpr Duration kTheirJitter = 50ms;  // Between the sender's readings of its two clocks.
constexpr Duration kOurJitter = 1100ms;  // A beacon that is passed on is dated to within a second.
constexpr Duration kLeastLead = 100ms;

}  // namespace

Duration DelayGauge::Measure(const Beacon& beacon, Instant at, WallTime wall) {
  const Duration skew = beacon.time - wall;
  const WallTime our_origin = wall - at.time_since_epoch();
  if (!highest_) std::tie(highest_, their_origin_) = std::pair(skew, beacon.clock_origin);
  if (!last_) last_ = {at, our_origin};

  Duration step{};
  if (abs(beacon.clock_origin - their_origin_) > kTheirJitter)
    step += beacon.clock_origin - std::exchange(their_origin_, beacon.clock_origin);
  if (abs(our_origin - last_->second) > kOurJitter)
    step -= our_origin - std::exchange(last_->second, our_origin);
  AllowFor(step, skew);

  highest_ = std::max(*highest_ - ClockOffset::Drift(at - last_->first), skew);
  last_->first = std::max(last_->first, at);
  return delay_ = *highest_ - skew;
}

// Setting a clock changes no delay. A machine that wakes from sleep looks like a clock that was set forward,
// though its skew stays.
void DelayGauge::AllowFor(Duration step, Duration skew) {
  highest_ = step < 0s ? *highest_ + step : std::clamp(skew + delay_, *highest_, *highest_ + step);
}

DelayGauge DelayGauge::HandOver(const Beacon& beacon) const {
  const bool same_clock =
      their_origin_ != WallTime() && abs(beacon.clock_origin - their_origin_) <= kTheirJitter;
  return same_clock ? *this : DelayGauge();
}

void DelayGauge::Save(ByteWriter& out, Duration offset) const {
  out.Span(highest_ ? *highest_ - offset : Duration{});
  out.Time(their_origin_);
}

DelayGauge DelayGauge::Restore(ByteReader& in, Duration offset) {
  DelayGauge gauge;
  const Duration lead = in.Span();
  const WallTime origin = in.Time();
  if (lead >= kLeastLead) std::tie(gauge.highest_, gauge.their_origin_) = std::pair(offset + lead, origin);
  return gauge;
}

}  // namespace pgdiode
