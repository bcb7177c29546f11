#include "link/plants/rivalry.h"

#include "link/clocks/delay_gauge.h"

namespace pgdiode {
namespace {

// To pass for alone, a run needs three of its rival's beacons in a row to be lost and none of its own. A
// burst takes both alike. Each one more makes a sender's restart 200 ms slower.
constexpr size_t kFewBeacons = 4;
// A queue lets go of one sender's beacons in a lump, and then of the other's. Those do not count.
constexpr Duration kFewBeaconsTake = 500ms;
// Under heavy loss, that is likely. So then it takes this long.
constexpr Duration kAloneUnderLoss = 5s;
// A mirror with no database has no WAL to check a run against, and cannot open much sooner anyway.
constexpr Duration kAloneForACopy = 2s;
constexpr Duration kOverlap = 1s;  // No packet is overtaken by this much.
constexpr Duration kRepeatedWithin = 500ms;
constexpr size_t kMaxDisowned = 256;

}  // namespace

bool Rivalry::Voice::SpeaksOver(const Voice& other) const {
  return streams && arrivals.size() == kFewBeacons && arrivals.front() > other.since &&
         arrivals.back() >= std::max(since, other.since) + kOverlap;
}

bool Rivalry::Voice::SharesClock(const Voice& other) const {
  return SameClock(clock_origin, other.clock_origin);
}

bool Rivalry::Voice::Overlaps(const Voice& other) const {
  return last_time > other.first_time && other.last_time > first_time;
}

// One late beacon may follow a restart, and so may any number that are earlier by the same clock.
bool Rivalry::Voice::TookTurnsWith(const Voice& other) const {
  return streamed_at > other.since && arrivals.size() > 1 && arrivals[arrivals.size() - 2] > other.since &&
         (Overlaps(other) || !SharesClock(other));
}

// Of two that speak over each other. All that a run said was said before the next one began, however late it
// comes. But two clocks prove no order, so then it is enough that both stream as only a live sender does.
bool Rivalry::Voice::Rivals(const Voice& other) const {
  const bool overlap = Overlaps(other);
  if (SharesClock(other)) return overlap;
  return (overlap && timely == other.timely) || (unbroken_at > other.since && other.unbroken_at > since);
}

void Rivalry::Voice::Hear(const Beacon& beacon, Instant at) {
  if (arrivals.empty() || at - arrivals.back() > beacon.silence_limit) steady_since = at;
  arrivals.push_back(arrivals.empty() ? at : std::max(at, arrivals.back()));
  if (arrivals.size() > kFewBeacons) arrivals.pop_front();
  unbroken = std::exchange(sequence, beacon.sequence) + 1 == beacon.sequence ? unbroken + 1 : 1;
  if (unbroken >= kFewBeacons && arrivals.back() - arrivals.front() >= kFewBeaconsTake)
    unbroken_at = arrivals.front();
  first_time = std::min(first_time, beacon.time);
  last_time = beacon.time;
  clock_origin = beacon.clock_origin;
  streams = beacon.plant.has_value();
  if (streams) streamed_at = arrivals.back();
}

// A wrong clock proves nothing, since it may be the original's. Only the same clock can show that a run is
// old.
bool Rivalry::IsRecording(RunId run, RunId beside) const {
  const Voice& old = voices_.at(run);
  const Voice& live = voices_.at(beside);
  return rivals_.empty() && !attested_.contains(run) && !old.timely && live.timely && old.SharesClock(live) &&
         (live.last_time - old.last_time) - (live.arrivals.back() - old.arrivals.back()) > kOverlap;
}

void Rivalry::Note(const Beacon& beacon, Instant at, bool timely) {
  std::erase_if(voices_, [&](const auto& voice) { return at - voice.second.arrivals.back() > kLinger; });
  Voice& voice = voices_.try_emplace(beacon.run, Voice{.since = at, .first_time = beacon.time}).first->second;
  voice.Hear(beacon, at);
  voice.timely |= timely;
  voice.stray &= !timely;

  if (beacon.plant && !rivals_.empty() && disowned_.contains(beacon.plant->sample.run))
    forebears_[beacon.run].insert(beacon.plant->sample.run);

  std::set<RunId> rivals;
  for (auto& [run, other] : voices_) {
    if (run == beacon.run || !voice.SpeaksOver(other) || !other.SpeaksOver(voice)) continue;
    if (IsRecording(run, beacon.run)) {
      other.stray = true;
    } else if (IsRecording(beacon.run, run)) {
      voice.stray = true;
    } else if (voice.Rivals(other)) {
      rivals.insert({run, beacon.run});
      voice.stray = other.stray = false;
    }
  }
  if (!rivals.empty()) {
    std::erase_if(rivals_, [&](RunId run) { return !voices_.contains(run); });
    return Adopt(rivals, rivals, at);
  }
  if (!beacon.plant || !Alone(beacon.run, Instant::min())) return;
  const Duration alone_for = at - std::max(voice.steady_since, LastOpposed(beacon.run));
  if (alone_for >= kLinger && adopted_at_ < at - kRepeatedWithin) rivals_.clear();
  if (!rivals_.empty()) return;
  Vouch(beacon.run);
  Vouch(beacon.plant->sample.run);
  if (alone_for >= kAloneForACopy) Vouch(beacon.copy.run);
}

void Rivalry::KeepAttested(const std::function<bool(RunId)>& held) {
  std::erase_if(attested_, [&](RunId run) { return !voices_.contains(run) && !held(run); });
}

void Rivalry::Vouch(RunId run) {
  for (std::vector<RunId> next{run}; !next.empty();) {
    attested_.insert(next.back());
    cleared_.insert(disowned_.extract(next.back()));
    const auto named = forebears_.extract(next.back());
    next.pop_back();
    if (named) next.insert(next.end(), named.mapped().begin(), named.mapped().end());
  }
}

void Rivalry::Adopt(const std::set<RunId>& rivals, const std::set<RunId>& disowned, Instant now) {
  if (!rivals.empty()) adopted_at_ = now;
  rivals_.insert(rivals.begin(), rivals.end());
  for (const RunId run : rivals) cleared_.erase(run);
  std::set_difference(disowned.begin(), disowned.end(), cleared_.begin(), cleared_.end(),
                      std::inserter(disowned_, disowned_.end()));
  while (cleared_.size() > kMaxDisowned) cleared_.erase(cleared_.begin());
  while (disowned_.size() > kMaxDisowned) disowned_.erase(disowned_.begin());
  while (forebears_.size() > kMaxDisowned) forebears_.erase(forebears_.begin());
}

// A sender that only waits for its primary is no plant, unless it has been one.
Instant Rivalry::LastOpposed(RunId run) const {
  Instant last = Instant::min();
  for (const auto& [other_run, other] : voices_) {
    if (other_run != run && !IsRecording(other_run, run))
      last = std::max(last, rivals_.contains(other_run) ? other.arrivals.back() : other.streamed_at);
  }
  return last;
}

bool Rivalry::Alone(RunId run, Instant since) const {
  const auto found = voices_.find(run);
  if (found == voices_.end() || found->second.stray) return false;
  const Voice& voice = found->second;
  // One that took turns with it, too briefly to be named, stands against it for as long as it is remembered.
  for (const auto& [other_run, other] : voices_) {
    if (other_run != run && rivals_.empty() && other.TookTurnsWith(voice) && !IsRecording(other_run, run))
      return false;
  }
  since = std::max(since, LastOpposed(run));
  return voice.unbroken_at > since ||
         (voice.arrivals.size() == kFewBeacons && voice.arrivals.front() > since &&
          voice.arrivals.back() - std::max(since, voice.since) >= kAloneUnderLoss);
}

bool Rivalry::Opposed(RunId run) const {
  return disowned_.contains(run) ||
         (voices_.contains(run) && LastOpposed(run) != Instant::min() && !Alone(run, Instant::min()));
}

std::set<RunId> Rivalry::strays() const {
  std::set<RunId> strays;
  for (const auto& [run, voice] : voices_) {
    if (voice.stray) strays.insert(run);
  }
  return strays;
}

void Rivalry::Save(ByteWriter& out) const {
  WriteRuns(out, rivals_);
  WriteRuns(out, disowned_);
  WriteRuns(out, attested_);
}

void Rivalry::Restore(ByteReader& in) {
  rivals_ = ReadRuns(in);
  disowned_ = ReadRuns(in);
  if (!in.rest().empty()) attested_ = ReadRuns(in);
}

void WriteRuns(ByteWriter& out, const std::set<RunId>& runs) {
  out.U32(runs.size());
  for (const RunId run : runs) out.U64(run);
}

std::set<RunId> ReadRuns(ByteReader& in) {
  std::set<RunId> runs;
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) runs.insert(in.U64());
  return runs;
}

}  // namespace pgdiode
