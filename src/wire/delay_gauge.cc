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
  const bool ours_moved = abs(our_origin - our_origin_) > kOurJitter;
  // A reboot moves the origin as well as setting the clock does. So what was restored then holds only if
  // beacons come as they last did.
  if (!highest_ || (!last_ && ours_moved && abs(skew + delay_ - *highest_) > kOurJitter)) {
    highest_ = skew;
    their_origin_ = beacon.clock_origin;
  }
  if (!last_) std::tie(last_, our_origin_) = std::pair(at, our_origin);

  Duration step{};
  if (abs(beacon.clock_origin - their_origin_) > kTheirJitter)
    step += beacon.clock_origin - std::exchange(their_origin_, beacon.clock_origin);
  if (abs(our_origin - our_origin_) > kOurJitter) step -= our_origin - std::exchange(our_origin_, our_origin);
  AllowFor(step, skew);

  highest_ = std::max(*highest_ - ClockOffset::Drift(at - *last_), skew);
  last_ = std::max(*last_, at);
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
  const bool leads = highest_ && *highest_ - offset >= kLeastLead;
  out.U8(leads);
  if (!leads) return;
  out.Span(*highest_ - offset);
  out.Span(delay_);
  out.Time(their_origin_);
  out.Time(our_origin_);
}

DelayGauge DelayGauge::Restore(ByteReader& in, Duration offset) {
  DelayGauge gauge;
  if (in.U8() == 0) return gauge;
  gauge.highest_ = offset + in.Span();
  gauge.delay_ = in.Span();
  gauge.their_origin_ = in.Time();
  gauge.our_origin_ = in.Time();
  return gauge;
}

}  // namespace pgdiode
