#include "link/plants/rivalry.h"

#include "link/clocks/delay_gauge.h"

namespace pgdiode {
namespace {

// A run in a life that is new to us may be a clone's, so it must first be heard alone for 2 s.
constexpr int kBeaconsAlone = 10;
constexpr Duration kQuiet = 500ms;  // A run that is silent for this long has missed two beacons.
constexpr uint64_t kFirstBeacons = 3;
constexpr size_t kBeaconsTogether = 3;
constexpr Duration kJitter = 100ms;
constexpr Duration kOvertaken = 1s;  // On one path, no packet is overtaken by this much.
// A spare cannot take over, send three beacons and hand back in less.
constexpr Duration kShortestTurn = 1400ms;
constexpr Duration kLongestEcho = 10s;
constexpr Duration kBeingHeard = 1500ms;
constexpr Duration kReportedFor = 10s;
constexpr size_t kMaxVoices = 256;
// A run that was evicted or has rotted may be collected again, when its sender can no longer speak for it.
constexpr Duration kRememberedFor = 1h;

bool InStep(Duration heard_after, Duration made_after) {
  return heard_after > 0s && abs(heard_after - made_after) <= kJitter;
}

template <typename Runs>
void MakeRoomFor(RunId run, Runs& runs) {
  if (runs.size() == kMaxVoices && !runs.contains(run))
    runs.erase(std::ranges::min_element(runs, {}, [](const auto& entry) { return entry.second.last_at; }));
}

}  // namespace

bool Rivalry::Voice::Hear(const Beacon& beacon, Instant at, Duration held_up) {
  const bool steps = InStep(at - last_at, beacon.time - time);
  // A beacon that a queue has held back still shows when its run spoke, if the run's own clock confirms that
  // date against an earlier one.
  const DatedBeacon next{at - held_up, beacon.time};
  if (steps || (!dated.empty() && InStep(next.at - dated.back().at, next.time - dated.back().time)))
    dated.push_back(next);
  if (dated.size() > kBeaconsTogether) dated.pop_front();
  if (!SameClock(clock_origin, beacon.clock_origin)) {
    clock_origin = beacon.clock_origin;
    first_time = beacon.time;
  }
  speaker = Speaker::Of(beacon);
  last_at = std::max(last_at, at);
  spoke_until = next.at;
  flushed = beacon.plant->flushed;
  time = beacon.time;
  word_time = beacon.time - beacon.plant->silence;
  return steps;
}

bool Rivalry::Voice::Overlaps(const Voice& other) const {
  return word_time > other.first_time + kJitter && other.word_time > first_time + kJitter;
}

// A machine's uptime orders its runs however its clock is set. A clone with its memory counts that uptime
// again, so a run that comes much later than the next one is no echo.
bool Rivalry::Voice::EndsBeforeInOneBoot(const Voice& next) const {
  const Duration uptime = time - clock_origin;
  const Duration late = (last_at - uptime) - (next.last_at - (next.time - next.clock_origin));
  return boot != 0 && boot == next.boot && uptime < next.first_uptime && late <= kLongestEcho;
}

bool Rivalry::Voice::SpeaksOver(const Voice& other) const {
  if (dated.empty()) return false;
  // No path is as slow as a primary's restart, so one timely beacon of another life is enough.
  if (timely && dated.back().at > other.first_at + kJitter && !speaker.SharesLife(other.speaker)) return true;
  return dated.size() == kBeaconsTogether && dated.front().at > other.first_at;
}

// Whether one plant can have sent all of `old` before `next`, however late it comes. One clock proves that.
// Two do not, but a plant's WAL only grows, and what it sent before its primary restarted is long overdue.
bool Rivalry::Precedes(const Voice& old, const Voice& next) const {
  if (old.EndsBeforeInOneBoot(next)) return true;
  if (SameClock(old.clock_origin, next.clock_origin))
    return !old.Overlaps(next) && old.first_time <= next.first_time;
  if (old.wrong_clock || old.flushed > next.first_flushed || old.word_time > next.first_time + kOvertaken)
    return false;
  if (old.speaker.SharesLife(next.speaker)) return !old.timely || next.timely;
  return !old.timely && roll_.Vouched(next.speaker.run);
}

// A wrong clock proves nothing, since it may be the original's. A recording is of the plant's past, or is
// behind by the very clock that a timely run reads. Then it stays one when it plays past that run's last
// word.
bool Rivalry::IsRecording(const Voice& old, const Voice& live) const {
  if (old.timely || &old == &live) return false;
  const bool behind = live.timely && old.time + kOvertaken <= live.time;
  if (!roll_.Vouched(old.speaker.run) && SameClock(old.clock_origin, live.clock_origin))
    return behind || old.recording;
  return behind && roll_.Vouched(live.speaker.run) && Precedes(old, live);
}

bool Rivalry::Together(const Voice& one, const Voice& other) const {
  return !Precedes(one, other) && !Precedes(other, one) &&
         (SameClock(one.clock_origin, other.clock_origin) ||
          (one.SpeaksOver(other) && other.SpeaksOver(one)));
}

bool Rivalry::HasCompany(const Voice& voice) const {
  return std::ranges::any_of(voices_, [&](const auto& entry) {
    const Voice& other = entry.second;
    return &other != &voice && other.last_at > voice.last_at - kQuiet && !Ignores(other);
  });
}

// A sender that takes over in a known life is followed with no wait. Unless it is heard from its start,
// though, the other's silence may have been the link's.
bool Rivalry::SpeaksForThePlant(const Voice& voice, uint64_t sequence) const {
  if (roll_.Vouched(voice.speaker.run)) return true;
  // What passed for a late echo of the plant's past does not become its present by outlasting it.
  const bool echo = std::ranges::any_of(voices_, [&](const auto& entry) {
    const Voice& other = entry.second;
    return &other != &voice && !Ignores(other) && other.SpeaksOver(voice) && Precedes(voice, other);
  });
  if (voice.alone >= kBeaconsAlone) return !echo;
  return roll_.KnowsLife(voice.speaker) && !voice.interrupted && !HasCompany(voice) &&
         (sequence <= kFirstBeacons || (voice.alone >= 2 && voice.heard_first_hand >= kFirstBeacons));
}

// A sender whose runs are all short speaks over another all the same, so a run goes on with the last one's
// count, and from where that began unless another sender can have come between.
Rivalry::Voice Rivalry::NewVoice(const Beacon& beacon, Instant at, Duration held_up, bool first_hand) const {
  Voice voice{.first_at = at - held_up,
              .last_at = at,
              .first_flushed = beacon.plant->flushed,
              .boot = beacon.boot,
              .first_uptime = beacon.time - beacon.clock_origin};
  const Voice* last = nullptr;
  for (const auto& [run, earlier] : voices_) {
    // A beacon that a peer passes on may be older than one that has come from another run meanwhile.
    voice.interrupted |= !first_hand && earlier.last_at > at && !Ignores(earlier);
    // A beacon that overtakes a queue makes those in it seem replays, and so their run seem silent.
    voice.interrupted |= earlier.spoke_until > voice.first_at + kQuiet && !Ignores(earlier);
    if (SameClock(earlier.clock_origin, beacon.clock_origin) &&
        earlier.speaker.SharesLife(Speaker::Of(beacon)) && !Ignores(earlier) &&
        (!last || earlier.last_at > last->last_at)) {
      last = &earlier;
    }
  }
  // Beacons that are passed on are dated too roughly for that.
  if (!last || !first_hand) return voice;
  Voice continued = *last;
  continued.Hear(beacon, at, held_up);
  voice.dated = std::move(continued.dated);
  if (beacon.time - last->time < kShortestTurn) voice.first_flushed = last->first_flushed;
  return voice;
}

void Rivalry::VouchFor(const Speaker& speaker, std::initializer_list<RunId> runs) {
  for (const RunId run : runs) {
    if (run != 0 && run != UINT64_MAX) roll_.Vouch(run, speaker);
  }
}

// It vouches only for what it has shipped. Its run may yet begin, in a life that nobody has heard.
void Rivalry::NoteIdle(const Beacon& beacon, Instant at, bool first_hand) {
  const Speaker speaker{beacon.run, beacon.last_life};
  if (speaker.life == 0 || roll_.Barred(speaker)) return;
  MakeRoomFor(beacon.run, idlers_);
  Idler& idler = idlers_.try_emplace(beacon.run, Idler{at, at}).first->second;
  idler.alone += first_hand && InStep(at - idler.last_at, beacon.time - idler.time);
  idler.last_at = std::max(idler.last_at, at);
  idler.time = beacon.time;
  idler.life = speaker.life;
  if (idler.overtaken) return;
  for (auto& [run, other] : idlers_) {
    if (other.life != idler.life) other.alone = 0;
  }
  if (first_hand && idler.alone >= kBeaconsAlone && !roll_.contested() &&
      roll_.Doubts(beacon) == Unproven::kNo)
    VouchFor(speaker, {beacon.shipped_run, beacon.copy.run});
}

void Rivalry::Note(const Beacon& beacon, Instant at, Duration held_up, bool timely, bool first_hand) {
  if (!beacon.plant) return NoteIdle(beacon, at, first_hand);
  MakeRoomFor(beacon.run, voices_);
  if (!voices_.contains(beacon.run)) voices_.emplace(beacon.run, NewVoice(beacon, at, held_up, first_hand));
  Voice& voice = voices_.at(beacon.run);
  const bool in_step = voice.Hear(beacon, at, held_up);
  voice.timely = timely;
  voice.recording =
      std::ranges::any_of(voices_, [&](const auto& live) { return IsRecording(voice, live.second); });
  if (Ignores(voice)) return;

  idlers_.erase(beacon.run);
  for (auto& [run, idler] : idlers_) {
    idler.alone = 0;
    idler.overtaken |= in_step && at - held_up > idler.first_at;
  }
  voice.alone += in_step && first_hand;
  voice.heard_first_hand += first_hand;
  for (auto& [run, other] : voices_) {
    if (run == beacon.run || Ignores(other)) continue;
    other.alone = 0;
    // A beacon that is out of step may be a late one, but not if its run cannot have come first.
    other.interrupted |= in_step || (first_hand && !Precedes(voice, other));
    if (Together(voice, other)) roll_.NoteTogether(voice.speaker, other.speaker);
  }
  // One late beacon may be a recording, of a doubt that is long over.
  if (timely || voice.alone >= kBeaconsAlone) roll_.NoteDoubt(beacon);
  if (roll_.contested()) {
    if (in_step) roll_.NoteRival(voice.speaker);
  } else if (roll_.Doubts(beacon) != Unproven::kNo) {
    roll_.NoteDoubted(voice.speaker);
  } else if (first_hand && SpeaksForThePlant(voice, beacon.sequence)) {
    roll_.NoteMachines(beacon);
    if (!HasCompany(voice)) voice.wrong_clock = !timely;
    VouchFor(voice.speaker, {beacon.run, beacon.plant->sample.run, beacon.shipped_run, beacon.copy.run});
  }
}

bool Rivalry::Learn(const Roll& roll) {
  const bool decided = roll_.Merge(roll);
  if (decided) {
    voices_.clear();
    idlers_.clear();
  }
  return decided;
}

void Rivalry::KeepVouched(const std::function<bool(RunId)>& held, Instant now) {
  std::map<RunId, Instant> kept;
  roll_.KeepVouched([&](RunId run) {
    // Of those that were on the disk at the start, any may just have been held.
    if (!held_at_ || held(run)) return kept.emplace(run, now).second;
    const auto last = held_at_->find(run);
    if (last != held_at_->end() && now - last->second <= kRememberedFor) return kept.insert(*last).second;
    return voices_.contains(run) && now - voices_.at(run).last_at <= kReportedFor;
  });
  held_at_ = std::move(kept);
}

std::set<RunId> Rivalry::Strays(Instant now) const {
  std::set<RunId> runs;
  for (const auto& [run, voice] : voices_) {
    if (now - voice.last_at <= kReportedFor && Ignores(voice)) runs.insert(run);
  }
  return runs;
}

std::set<RunId> Rivalry::Opposed(Instant now) const {
  std::set<RunId> runs;
  for (const auto& [run, voice] : voices_) {
    if (now - voice.last_at <= kBeingHeard && HasCompany(voice)) runs.insert(run);
  }
  return runs;
}

}  // namespace pgdiode
