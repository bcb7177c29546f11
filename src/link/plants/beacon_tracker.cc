#include "link/plants/beacon_tracker.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxRuns = 256;
constexpr size_t kMaxSaid = 18'000;     // An hour's beacons, in 288 kB.
constexpr Duration kLinger = 10s;       // A silent run keeps its gauge for this long.
constexpr Duration kSkewJitter = 50ms;  // Between the beacons of two runs that share a clock.

// Runs have no order of their own. One that is still heard gives way only to a timely beacon that is later,
// and no further from our clock. A recording of a run whose clock was ahead would be later too. A sender that
// has no primary gives way to one that has.
bool Supersedes(const HeardBeacon& next, const HeardBeacon& held) {
  if (!held.Recent(next.at)) return true;
  if (!next.timely || !held.timely) return next.timely;
  if (next.beacon.plant.has_value() != held.beacon.plant.has_value()) return next.beacon.plant.has_value();
  return next.beacon.time > held.beacon.time && next.delay <= held.delay + kSkewJitter;
}

}  // namespace

BeaconTracker::Outcome BeaconTracker::Offer(ByteView bytes, Instant at, WallTime wall,
                                            std::optional<Duration> held_up, Duration slack) {
  for (const auto& [id, run] : runs_) {
    if (AsText(bytes) == AsText(run.heard.bytes)) return Outcome::kOld;
  }
  auto beacon = Beacon::Parse(bytes, verifier_);
  if (!beacon) return Outcome::kForged;
  if (!Admit(*beacon)) {
    Compare(*beacon, bytes);
    return Outcome::kOld;
  }

  std::erase_if(runs_, [&](const auto& run) {
    return run.first != latest_->beacon.run && at - run.second.heard.at > kLinger;
  });
  const HeardBeacon& heard = Date(std::move(*beacon), bytes, at, wall, held_up.value_or(0s), slack);
  rivalry_.Note(heard.beacon, at, held_up.value_or(heard.held_up), heard.timely, !held_up);
  const bool barred = Barred(heard.beacon);
  const bool supersedes = !latest_ || heard.beacon.run == latest_->beacon.run ||
                          (!barred && (Barred(latest_->beacon) || Supersedes(heard, *latest_)));
  if (supersedes) latest_ = heard;
  ApplyRoll();
  latest_->strays = rivalry_.Strays(at);
  return supersedes ? Outcome::kNew : Outcome::kOld;
}

void BeaconTracker::CheckReplay(ByteView bytes) {
  if (const auto beacon = Beacon::Parse(bytes, verifier_)) Compare(*beacon, bytes);
}

void BeaconTracker::Compare(const Beacon& beacon, ByteView bytes) {
  const auto run = runs_.find(beacon.run);
  if (run == runs_.end() || !beacon.plant || Barred(beacon)) return;
  const auto& said = run->second.said;
  const auto same = std::ranges::lower_bound(said, std::pair(beacon.sequence, 0U));
  if (same == said.end() || same->first != beacon.sequence || same->second == Crc32c(bytes)) return;
  rivalry_.NoteSplit(Speaker::Of(beacon));
  ApplyRoll();
}

void BeaconTracker::ApplyRoll() {
  if (!latest_) return;
  latest_->rivals = rivalry_.roll().rivals();
  latest_->unproven = rivalry_.roll().Doubts(latest_->beacon);
}

bool BeaconTracker::Barred(const Beacon& beacon) const {
  return rivalry_.roll().Barred({beacon.run, beacon.life()});
}

bool BeaconTracker::Admit(const Beacon& beacon) {
  const auto seen =
      std::find_if(seen_.begin(), seen_.end(), [&](const Seen& s) { return s.run == beacon.run; });
  if (seen != seen_.end()) {
    if (beacon.sequence <= seen->sequence) return false;
    seen_.erase(seen);
  }
  seen_.push_back({beacon.run, beacon.sequence});
  if (seen_.size() > kMaxRuns) seen_.pop_front();
  return true;
}

// A run whose clock is wrong does not become the latest, but it has seen what that machine's clock did since.
const DelayGauge& BeaconTracker::GaugeBefore(const Beacon& first) const {
  if (!latest_ || first.boot == 0 || latest_->beacon.boot != first.boot) return gauge();
  const auto uptime = [](const Beacon& beacon) { return beacon.time - beacon.clock_origin; };
  const Run* last = &runs_.at(latest_->beacon.run);
  for (const auto& [id, run] : runs_) {
    const Beacon& said = run.heard.beacon;
    if (said.boot == first.boot && uptime(said) > uptime(last->heard.beacon) && uptime(said) <= uptime(first))
      last = &run;
  }
  return last->gauge;
}

const HeardBeacon& BeaconTracker::Date(Beacon beacon, ByteView bytes, Instant at, WallTime wall,
                                       Duration held_up, Duration slack) {
  if (!runs_.contains(beacon.run)) runs_.emplace(beacon.run, Run{GaugeBefore(beacon).HandOver(beacon)});
  auto& [gauge, heard, said] = runs_.at(beacon.run);
  said.emplace_back(beacon.sequence, Crc32c(bytes));
  if (said.size() > kMaxSaid) said.pop_front();
  const Duration skew = beacon.time - wall;
  const Duration measured = gauge.Measure(beacon, at + slack, wall);
  offset_.Follow(beacon.time, skew, skew + measured);

  const Duration ahead = skew - offset_.value;
  held_up = std::max(held_up, measured);
  heard = {.beacon = std::move(beacon),
           .bytes = Bytes(bytes.begin(), bytes.end()),
           .at = at,
           .skew = skew,
           .timely = abs(ahead) <= max_skew_,
           .delay = std::max(abs(ahead), held_up),
           .held_up = held_up,
           .rough_skew =
               abs(skew - heard.rough_skew) < 900ms ? heard.rough_skew : round<std::chrono::seconds>(skew)};
  if (ahead <= max_skew_) heard.made_after = at - std::max(held_up, max_skew_ - ahead);
  if (offset_.accepted) heard.offset = offset_.value;
  return heard;
}

std::vector<HeardBeacon> BeaconTracker::Others(Instant now) const {
  std::vector<HeardBeacon> others;
  for (const auto& [id, run] : runs_) {
    if (id == latest_->beacon.run || !run.heard.Recent(now)) continue;
    others.emplace_back(run.heard).unproven = rivalry_.roll().Doubts(run.heard.beacon);
  }
  return others;
}

std::vector<RunId> BeaconTracker::HeardRuns() const {
  std::vector<RunId> runs(seen_.size());
  std::ranges::transform(seen_, runs.begin(), &Seen::run);
  return runs;
}

bool BeaconTracker::Learn(const ClockOffset& offset) {
  if (!offset_.Merge(offset)) return false;
  if (!offset_.accepted) return true;
  restored_gauge_.Accept(offset_.value);
  for (auto& [id, run] : runs_) run.gauge.Accept(offset_.value);
  return true;
}

bool BeaconTracker::Learn(const Roll& roll) {
  const bool decided = rivalry_.Learn(roll);
  ApplyRoll();
  return decided;
}

Result<Roll> BeaconTracker::Naming(const std::string& run, Instant now, WallTime wall) const {
  const Beacon* plant = nullptr;
  std::vector<Speaker> others;
  std::string names;
  for (const auto& [id, each] : runs_) {
    if (!each.heard.beacon.plant || !each.heard.Recent(now)) continue;
    names += (names.empty() ? "" : " and ") + FormatRun(id);
    if (FormatRun(id) == run) {
      plant = &each.heard.beacon;
    } else {
      others.push_back(Speaker::Of(each.heard.beacon));
    }
  }
  if (plant) return rivalry_.roll().Naming(Speaker::Of(*plant), others, wall, *plant);
  return Fail(
      fmt::format("run \"{}\" is not heard to stream. Heard now: {}", run, names.empty() ? "none" : names),
      "take `plant.run` from this node's status or the real sender's, and check that it streams");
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

void BeaconTracker::SaveFindings(ByteWriter& out) const {
  offset_.Write(out);
  gauge().Save(out, offset_.value);
}

void BeaconTracker::RestoreFindings(ByteReader& in) {
  offset_ = ClockOffset::Read(in);
  restored_gauge_ = DelayGauge::Restore(in, offset_.value);
}

}  // namespace pgdiode
