#include "link/clocks/delay_gauge.h"

#include "link/clocks/clock_offset.h"

namespace pgdiode {
namespace {

constexpr Duration kTheirJitter = 50ms;  // Between the sender's readings of its two clocks.
// A beacon that is passed on is dated to within a second. That only ever makes our clock's origin look later.
constexpr Duration kOurJitter = 1100ms;
constexpr Duration kLeastLead = 100ms;
// A reboot moves the origin of a clock forward by all the time that the machine had been up.
constexpr Duration kLeastUptime = 1min;

}  // namespace

bool SameClock(WallTime origin, WallTime other) {
  return origin != WallTime() && abs(origin - other) <= kTheirJitter;
}

Duration DelayGauge::Measure(const Beacon& beacon, Instant at, WallTime wall) {
  const Duration skew = beacon.time - wall;
  const WallTime our_origin = wall - at.time_since_epoch();
  // Across a restart, a large move of the origin may be a reboot as well as a setting of the clock. So what
  // was restored then holds only if beacons come as they last did.
  const bool maybe_rebooted = !last_ && abs(our_origin - our_origin_) >= kLeastUptime;
  if (!highest_ || (maybe_rebooted && abs(skew + delay_ - *highest_) > kOurJitter)) {
    highest_ = skew;
    their_origin_ = beacon.clock_origin;
    our_origin_ = our_origin;
  }
  if (maybe_rebooted) our_origin_ = our_origin;
  if (!last_) last_ = at;

  Duration step{};
  if (abs(beacon.clock_origin - their_origin_) > kTheirJitter)
    step += beacon.clock_origin - std::exchange(their_origin_, beacon.clock_origin);
  if (our_origin - our_origin_ > kOurJitter) step -= our_origin - std::exchange(our_origin_, our_origin);
  // No sleep moves an origin back, so this is our clock being set, and it hides no delay that began
  // meanwhile.
  if (our_origin_ - our_origin > kTheirJitter)
    *highest_ += std::exchange(our_origin_, our_origin) - our_origin;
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
  const bool same_boot =
      their_origin_ != WallTime() && abs(beacon.clock_origin - their_origin_) < kLeastUptime;
  return same_boot ? *this : DelayGauge();
}

void DelayGauge::Accept(Duration offset) {
  if (!highest_ || *highest_ <= offset) return;
  delay_ -= std::min(delay_, *highest_ - offset);
  highest_ = offset;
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
