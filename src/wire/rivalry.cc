#include "wire/rivalry.h"

namespace pgdiode {
namespace {

// To pass for alone, a run needs three of its rival's beacons in a row to be lost and none of its own. A
// burst takes both alike. Each one more makes a sender's restart 200 ms slower.
constexpr size_t kFewBeacons = 4;
// Under heavy loss, that is likely. So then it takes this long.
constexpr Duration kAloneUnderLoss = 5s;
constexpr Duration kOverlap = 1s;  // No packet is overtaken by this much.
constexpr Duration kRepeatedWithin = 500ms;
constexpr size_t kMaxDisowned = 256;

}  // namespace

bool Rivalry::Voice::SpeaksOver(const Voice& other) const {
  return streams && arrivals.size() == kFewBeacons && arrivals.front() > other.since &&
         arrivals.back() >= std::max(since, other.since) + kOverlap;
}

void Rivalry::Note(const Beacon& beacon, Instant at, bool timely) {
  std::erase_if(voices_, [&](const auto& voice) { return at - voice.second.arrivals.back() > kLinger; });
  Voice& voice = voices_.try_emplace(beacon.run, Voice{.since = at, .first_time = beacon.time}).first->second;
  voice.arrivals.push_back(voice.arrivals.empty() ? at : std::max(at, voice.arrivals.back()));
  if (voice.arrivals.size() > kFewBeacons) voice.arrivals.pop_front();
  voice.unbroken =
      std::exchange(voice.sequence, beacon.sequence) + 1 == beacon.sequence ? voice.unbroken + 1 : 1;
  if (voice.unbroken >= kFewBeacons) voice.unbroken_at = voice.arrivals.front();
  voice.first_time = std::min(voice.first_time, beacon.time);
  voice.last_time = beacon.time;
  voice.streams = beacon.plant.has_value();
  if (voice.streams) voice.streamed_at = voice.arrivals.back();
  voice.timely |= timely;
  voice.stray &= !timely;

  if (beacon.plant && !rivals_.empty() && disowned_.contains(beacon.plant->sample.run))
    forebears_[beacon.run].insert(beacon.plant->sample.run);

  std::set<RunId> rivals;
  for (auto& [run, other] : voices_) {
    if (run == beacon.run || !voice.SpeaksOver(other) || !other.SpeaksOver(voice)) continue;
    if (voice.timely != other.timely) {
      (voice.timely ? other : voice).stray = true;
    } else if (voice.last_time > other.first_time && other.last_time > voice.first_time) {
      // All that a run said was said before the next one began, however late it comes.
      rivals.insert({run, beacon.run});
    }
  }
  if (!rivals.empty()) {
    std::erase_if(rivals_, [&](RunId run) { return !voices_.contains(run); });
    return Adopt(rivals, rivals, at);
  }
  if (!beacon.plant || !Alone(beacon.run, Instant::min())) return;
  if (at - std::max(voice.since, LastOpposed(beacon.run)) >= kLinger && adopted_at_ < at - kRepeatedWithin)
    rivals_.clear();
  if (!rivals_.empty()) return;
  Vouch(beacon.run);
  Vouch(beacon.plant->sample.run);
}

void Rivalry::Vouch(RunId run) {
  for (std::vector<RunId> next{run}; !next.empty();) {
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
  const bool timely = voices_.at(run).timely;
  Instant last = Instant::min();
  for (const auto& [other_run, other] : voices_) {
    if (other_run != run && (other.timely || !timely))
      last = std::max(last, rivals_.contains(other_run) ? other.arrivals.back() : other.streamed_at);
  }
  return last;
}

bool Rivalry::Alone(RunId run, Instant since) const {
  const auto found = voices_.find(run);
  if (found == voices_.end() || found->second.stray) return false;
  const Voice& voice = found->second;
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
}

void Rivalry::Restore(ByteReader& in) {
  rivals_ = ReadRuns(in);
  disowned_ = ReadRuns(in);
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
