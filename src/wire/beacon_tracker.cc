#include "wire/beacon_tracker.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxRuns = 256;
// A clock that was set looks like a delay for this long. A delay that lasts longer looks like a clock.
constexpr Duration kSkewMemory = 20s;
constexpr Duration kSkewJitter = 50ms;  // Between the beacons of two runs that share a clock.

// Runs have no order of their own. One that is still heard gives way only to a timely beacon that is later,
// and no further from our clock. A recording of a run whose clock was ahead would be later too.
bool Supersedes(const HeardBeacon& next, const HeardBeacon& held) {
  if (next.beacon.run == held.beacon.run || !held.Recent(next.at)) return true;
  if (!next.timely || !held.timely) return next.timely;
  return next.beacon.time > held.beacon.time && next.skew <= abs(held.skew + held.delay) + kSkewJitter;
}

}  // namespace

BeaconTracker::Outcome BeaconTracker::Offer(ByteView bytes, Instant at, WallTime wall) {
  if (latest_ && AsText(bytes) == AsText(latest_->bytes)) return Outcome::kOld;
  auto beacon = Beacon::Parse(bytes, verifier_);
  if (!beacon) return Outcome::kForged;

  const auto seen =
      std::find_if(seen_.begin(), seen_.end(), [&](const Seen& s) { return s.run == beacon->run; });
  if (seen != seen_.end()) {
    if (beacon->sequence <= seen->sequence) return Outcome::kOld;
    seen_.erase(seen);
  }
  seen_.push_back({beacon->run, beacon->sequence});
  if (seen_.size() > kMaxRuns) seen_.pop_front();

  const Duration skew = beacon->time - wall;
  HeardBeacon heard{std::move(*beacon), Bytes(bytes.begin(), bytes.end()), at, skew, abs(skew) <= max_skew_};
  if (latest_ && !Supersedes(heard, *latest_)) return Outcome::kOld;
  if (heard.timely) heard.delay = Delay(at, skew);
  if (skew <= max_skew_) heard.made_after = at - std::max(heard.delay, max_skew_ - skew);
  latest_ = std::move(heard);
  return Outcome::kNew;
}

Duration BeaconTracker::Delay(Instant at, Duration skew) {
  while (!highest_skews_.empty() && highest_skews_.back().second <= skew) highest_skews_.pop_back();
  highest_skews_.emplace_back(at, skew);
  while (at - highest_skews_.front().first > kSkewMemory) highest_skews_.pop_front();
  return highest_skews_.front().second - skew;
}

void BeaconTracker::Save(ByteWriter& out) const {
  out.U32(seen_.size());
  for (const Seen& seen : seen_) {
    out.U64(seen.run);
    out.U64(seen.sequence);
  }
}

void BeaconTracker::Restore(ByteReader& in) {
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) seen_.push_back({in.U64(), in.U64()});
}

}  // namespace pgdiode
