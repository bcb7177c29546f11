#include "link/clocks/delay_gauge.h"

#include "link/clocks/clock_offset.h"

namespace pgdiode {
namespace {

constexpr Duration kTheirJitter = 50ms;  // Between the sender's readings of its two clocks.
// A beacon that is passed on is dated to within a second. That only ever makes our clock's origin look later.
constexpr Duration kOurJitter = 1100ms;
// A reboot or a sleep moves the origin of a clock forward by all the time that the clock has not counted. No
// link holds packets for so long.
constexpr Duration kLongMove = 1min;

// What begins a saved gauge.
enum class Saved : uint8_t { kNothing, kLead, kSkewAndBoot, kWithLandmark };

}  // namespace

bool SameClock(WallTime origin, WallTime other) {
  return origin != WallTime() && abs(origin - other) <= kTheirJitter;
}

Duration DelayGauge::Measure(const Beacon& beacon, Instant at, WallTime wall) {
  const Duration skew = beacon.time - wall;
  const WallTime our_origin = wall - at.time_since_epoch();
  // A long move of our origin is a reboot or a sleep if beacons come as they last did. Otherwise it is a
  // setting of the clock, and across a restart it may be both.
  const bool moved_far = abs(our_origin - our_origin_) >= kLongMove;
  const bool as_before = highest_ && abs(skew + delay_ - *highest_) <= kOurJitter;
  const bool afresh = !highest_ || (moved_far && !last_ && !as_before);
  if (afresh) {
    highest_ = skew;
    their_origin_ = beacon.clock_origin;
  }
  if (afresh || (moved_far && as_before && (!last_ || our_origin > our_origin_))) our_origin_ = our_origin;
  // Only the plant's uptime tells for how long the clocks have drifted while we were down.
  const Duration their_uptime = beacon.time - beacon.clock_origin;
  if (!last_)
    last_ = at - (boot_ != 0 && !afresh ? std::max<Duration>(their_uptime - their_uptime_, 0s) : 0s);
  boot_ = beacon.boot;
  their_uptime_ = their_uptime;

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
  if (beacon.plant && beacon.plant->clock != WallTime()) {
    const WallTime origin = beacon.plant->clock - at.time_since_epoch();
    if (landmark_ && landmark_->inherited)
      highest_ = std::max(*highest_, skew + landmark_->Lateness(origin, beacon.life(), at));
    landmark_ = {origin + (*highest_ - skew), beacon.life(), *highest_ - skew, at};
  }
  return delay_ = *highest_ - skew;
}

// No beacon was sent before the landmark was. And a primary in another life may read another clock, so that
// can only show that a delay has ended.
Duration DelayGauge::Landmark::Lateness(WallTime other, Life other_life, Instant now) const {
  const Duration late = life != 0 && life == other_life
                            ? std::min(origin - other - ClockOffset::Drift(now - at), delay + (now - at))
                            : std::min(origin - other, delay);
  return late > kTheirJitter ? late : Duration{};
}

// Setting a clock moves the skew with it, and what the skew falls short of that is a delay that began
// meanwhile. If that comes to a minute, the machine was frozen, clocks and all, and was then put right.
void DelayGauge::AllowFor(Duration step, Duration skew) {
  const Duration unchanged = skew + delay_;
  const bool frozen = step > 0s && *highest_ + step - unchanged >= kLongMove;
  highest_ = frozen ? std::max(*highest_, unchanged) : *highest_ + step;
}

DelayGauge DelayGauge::HandOver(const Beacon& beacon) const {
  const bool known = boot_ != 0 && beacon.boot != 0;
  if (known ? beacon.boot == boot_ : SameClock(their_origin_, beacon.clock_origin)) return *this;
  DelayGauge next;
  next.landmark_ = landmark_;
  if (!landmark_) return next;
  next.landmark_->inherited = true;
  next.landmark_->delay =
      std::max(landmark_->delay, delay_);  // It may have begun while the primary was down.
  return next;
}

void DelayGauge::Accept(Duration offset) {
  if (!highest_ || *highest_ <= offset) return;
  delay_ -= std::min(delay_, *highest_ - offset);
  highest_ = offset;
  landmark_.reset();
}

// Rounded, so that it does not change with every beacon.
void DelayGauge::Save(ByteWriter& out, Duration offset) const {
  // With no delay, there is nothing to compare another machine for.
  const bool marked = landmark_ && !landmark_->inherited && delay_ >= kTheirJitter;
  out.U8(static_cast<uint8_t>(!highest_ ? Saved::kNothing
                              : marked  ? Saved::kWithLandmark
                                        : Saved::kSkewAndBoot));
  if (!highest_) return;
  WriteSigned(out, floor<std::chrono::milliseconds>(*highest_ - offset));
  out.Span(delay_ / kTheirJitter * kTheirJitter);
  out.Time(their_origin_);
  out.Time(our_origin_);
  out.U64(boot_);
  out.Span(floor<std::chrono::minutes>(their_uptime_));
  if (marked) out.Time(landmark_->origin - landmark_->origin.time_since_epoch() % kTheirJitter);
}

DelayGauge DelayGauge::Restore(ByteReader& in, Duration offset) {
  DelayGauge gauge;
  const auto saved = static_cast<Saved>(in.U8());
  if (saved == Saved::kNothing) return gauge;
  gauge.highest_ = offset + (saved == Saved::kLead ? in.Span() : ReadSigned(in));
  gauge.delay_ = in.Span();
  gauge.their_origin_ = in.Time();
  gauge.our_origin_ = in.Time();
  if (saved == Saved::kLead) return gauge;
  gauge.boot_ = in.U64();
  gauge.their_uptime_ = in.Span();
  if (saved == Saved::kWithLandmark) gauge.landmark_ = {.origin = in.Time(), .delay = gauge.delay_};
  return gauge;
}

}  // namespace pgdiode
