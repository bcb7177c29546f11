#include "receiver/retention.h"

#include "link/channel/prospect.h"
#include "link/spool/backfill_run.h"

namespace pgdiode {
namespace {

constexpr Duration kCrowdedFor = 500ms;
// Holes of up to this part of the capacity are left to the live run's repair, which a round must not
// displace.
constexpr uint64_t kCapacityPerLiveHoles = 8;

bool Precedes(const RunSummary& log, uint64_t stop, const RunSummary& copy) {
  return log.facts.system_id != copy.facts.system_id || stop <= copy.facts.log_start;
}

// Whether the runs hold all that an empty mirror needs of this copy.
bool IsWhole(const RunSummary& copy, const std::vector<RunSummary>& runs) {
  return !copy.facts.is_patch() && HasAllPasses(copy, runs);
}

// The copy's run, if any, and those that it builds on.
std::set<RunId> PassesOf(const RunSummary* copy, const std::vector<RunSummary>& runs) {
  if (copy == nullptr) return {};
  std::set<RunId> passes = {copy->run};
  for (const EarlierPass& pass : EarlierPasses(*copy, runs)) passes.insert(pass.run);
  return passes;
}

}  // namespace

// In the order of eviction.
enum class Retention::Worth {
  kUselessCopy,
  kLogBeforeBestCopy,
  kBestCopy,
  kLogBeforeNextCopy,
  kCrowdingNextCopy,  // It is too large to keep whole. Mirrors can still take it as it passes.
  kRepeatedLog,       // It is needed, but another run has it too, as after each start of the sender.
  kLog,
  kNextCopy,
  kNeededLog,
  kAwaitedBackfill,  // It passes through in order, and brings what the live run has had to give up.
};

std::vector<RunSummary> Retention::OfPresentHistory(std::vector<RunSummary> runs) const {
  const std::lock_guard lock(mutex_);
  std::erase_if(runs, [&](const RunSummary& run) { return history_.Abandoned(run.run, run.facts); });
  return runs;
}

// Whether the floor is a position in the plant's present WAL. Needs the lock.
bool Retention::InPresentLog(RunId run, const Floor& floor) const {
  return !floor.facts.is_copy && !disowned_.contains(run) && !history_.Abandoned(run, floor.facts);
}

Retention::Floor Retention::FloorOf(RunId run) const {
  const std::lock_guard lock(mutex_);
  const auto floor = floors_.find(run);
  return floor == floors_.end() ? Floor{} : floor->second;
}

std::map<RunId, uint64_t> Retention::FloorPositions() const {
  const std::lock_guard lock(mutex_);
  std::map<RunId, uint64_t> positions;
  for (const auto& [run, floor] : floors_) {
    positions[run] = floor.position;
    if (InPresentLog(run, floor)) positions[0] = std::max(positions[0], floor.position);
  }
  return positions;
}

Lsn Retention::EvictedTo() const {
  const std::lock_guard lock(mutex_);
  Lsn highest = 0;
  for (const auto& [run, floor] : floors_) {
    if (beacon_ && InPresentLog(run, floor)) highest = std::max(highest, floor.position);
  }
  return highest;
}

bool Retention::BackfillAwaited() const {
  const Lsn evicted_to = EvictedTo();
  const std::vector<RunSummary> runs = OfPresentHistory(spool_.Runs());
  const std::lock_guard lock(mutex_);
  if (awaited_from_ < evicted_to) return true;
  if (!beacon_ || !beacon_->plant) return false;
  const Intervals held = HeldLog(runs, beacon_->plant->system_id);
  const Lsn newest = held.empty() ? 0 : held.rbegin()->upper();
  return std::ranges::any_of(needs_.Positions({}, {}, *beacon_, {}), [&](Lsn position) {
    const Lsn reach = ReachFrom(held, position);
    return reach < newest && Holds(beacon_->plant->held, reach) &&
           (Intervals(Interval(reach, newest)) - held).size() > capacity_ / kCapacityPerLiveHoles;
  });
}

bool Retention::Refuses(const SymbolRange& range) const {
  const Floor floor = FloorOf(range.segment.run);
  return std::pair(uint64_t{range.segment.number} + 1, range.end()) <=
         std::pair(uint64_t{floor.segment}, floor.symbols);
}

bool Retention::EvictedSince(const SegmentId& id, Instant since) const {
  const Floor floor = FloorOf(id.run);
  return id.number < floor.segment && (id.number + 1 < floor.segment || since <= floor.at);
}

bool Retention::Crowded(Instant now) const {
  const std::lock_guard lock(mutex_);
  return now < crowded_until_;
}

void Retention::Disown(std::set<RunId> runs) {
  const std::lock_guard lock(mutex_);
  disowned_ = std::move(runs);
}

void Retention::NoteMirrors(std::vector<Shown> mirrors) {
  const std::lock_guard lock(mutex_);
  needs_.NoteMirrors(std::move(mirrors));
}

void Retention::NoteFetch(RunId run, uint64_t from, Instant now) {
  const std::lock_guard lock(mutex_);
  needs_.NoteFetch(run, from, now);
}

void Retention::NoteImport(const Interval& wal, std::optional<Lsn> unread_from) {
  const std::lock_guard lock(mutex_);
  imported_ = wal;
  import_unread_from_ = unread_from;
}

// This and the next two need the lock.
template <typename Predicate>
void Retention::ForgetEvictions(Predicate which) {
  std::erase_if(evictions_, which);
  evicted_bytes_ = 0;
  for (const Eviction& eviction : evictions_) evicted_bytes_ += eviction.bytes;
}

void Retention::ForgetFloor(RunId run) {
  if (floors_.erase(run) > 0) ForgetEvictions([&](const Eviction& eviction) { return eviction.run == run; });
}

void Retention::NoteImportedCopy(const std::vector<RunId>& passes) {
  const std::lock_guard lock(mutex_);
  imported_passes_ = passes;
  for (const RunId pass : passes) ForgetFloor(pass);
}

// Lowers the floors that lie above `from`, unless what was evicted from there on takes more than `room`.
bool Retention::MakeCollectable(Lsn from, uint64_t room) {
  std::map<RunId, Floor> lowered;
  for (const auto& [run, floor] : floors_) {
    const bool gone = sender_ends_.contains(run) && sender_ends_.at(run) <= from;
    if (InPresentLog(run, floor) && !gone && floor.position > from) lowered[run] = floor;
  }
  if (lowered.empty()) return true;
  const auto undone = [&](const Eviction& eviction) {
    return eviction.stop > from && lowered.contains(eviction.run);
  };
  uint64_t bytes = 0;
  for (const Eviction& eviction : evictions_) {
    if (!undone(eviction)) continue;
    if ((bytes += eviction.bytes) > room) return false;
    Floor& floor = lowered[eviction.run];
    if (eviction.before.position < floor.position) floor = eviction.before;
  }
  if (std::ranges::any_of(lowered, [&](const auto& floor) { return floor.second.position > from; }))
    return false;
  ForgetEvictions(undone);
  for (const auto& [run, floor] : lowered) floors_[run] = floor;
  std::erase_if(floors_, [](const auto& floor) { return floor.second.position == 0; });
  return true;
}

// The lowest position that is needed, and is held or can be had again. For a mirror beyond that hope, the
// cure is a copy, so it must not crowd copies out.
Lsn Retention::NeededFrom(uint64_t limit, const Beacon& beacon, Instant now) {
  const std::vector<RunSummary> runs = spool_.Runs();
  const Lsn evicted_to = EvictedTo();
  const std::lock_guard lock(mutex_);
  std::map<RunId, bool> abandoned;
  Intervals held;
  Intervals bordering;  // What lies above a round that is behind the floors has been evicted, and is no hole.
  uint64_t room = Collectable(limit);
  for (const RunSummary& run : runs) {
    if (run.facts.is_copy || run.held.empty()) continue;
    abandoned[run.run] = history_.Abandoned(run.run, run.facts);
    if (abandoned[run.run]) continue;
    held += run.held;
    bordering += run.held - Interval(0, IsBackfillRun(run.run) ? evicted_to : 0);
    room -= std::min(room, spool_.RunBytes(run.run));
  }
  for (const auto& [run, floor] : floors_) {
    if (!floor.facts.is_copy) abandoned.try_emplace(run, history_.Abandoned(run, floor.facts));
  }
  // One that is held must not hide a hole further on.
  Lsn lowest = UINT64_MAX;
  std::vector<Lsn> positions = needs_.Positions(abandoned, held & hull(bordering), beacon, now);
  if (import_unread_from_) positions.push_back(*import_unread_from_);
  awaited_from_ = UINT64_MAX;
  for (const Lsn position : needs_.Positions(abandoned, {}, beacon, now)) {
    if (beacon.plant && Holds(beacon.plant->held, position))
      awaited_from_ = std::min(awaited_from_, position);
  }
  for (const Lsn position : positions) {
    // It leads only to a hole that an import has left, and that is judged by itself.
    const Lsn reach = ReachFrom(held, position);
    if (reach > position && reach == imported_.upper() && NextAbove(held, reach)) continue;
    // Or to WAL that neither this receiver nor the sender has kept.
    if (reach > position && reach < evicted_to && beacon.plant && !Holds(beacon.plant->held, reach)) continue;
    if (Holds(held, position) ||
        (beacon.plant && Holds(beacon.plant->held, position) && MakeCollectable(position, room)))
      lowest = std::min(lowest, position);
  }
  return lowest;
}

// Whether WAL that the copy needs has been evicted. Needs the lock.
bool Retention::Stranded(const RunSummary& copy) const {
  return std::any_of(floors_.begin(), floors_.end(), [&](const auto& floor) {
    return InPresentLog(floor.first, floor.second) && floor.second.facts.time >= copy.facts.time &&
           floor.second.position > copy.facts.log_start;
  });
}

bool Retention::CanSeed() const {
  const Catalog catalog{.runs = spool_.Runs(), .evicted = FloorPositions()};
  const std::lock_guard lock(mutex_);
  return plants_word_ && BestProspect(catalog, &*plants_word_) == Prospect::kReady;
}

bool Retention::LostLastCopy() const {
  const std::vector<RunSummary> runs = spool_.Runs();
  const std::lock_guard lock(mutex_);
  return !floors_.empty() && std::ranges::none_of(runs, [&](const RunSummary& copy) {
    return IsWhole(copy, runs) && Holds(HeldLog(runs, copy.facts.system_id), copy.facts.log_start);
  });
}

// Whether another run has all of this one's WAL before `stop`. Needs the lock.
bool Retention::Repeats(const RunSummary& log, Lsn stop, const std::vector<RunSummary>& runs) const {
  const Intervals wal = log.held & Interval(0, stop);
  return std::ranges::any_of(runs, [&](const RunSummary& other) {
    return other.run != log.run && !other.facts.is_copy && other.facts.system_id == log.facts.system_id &&
           contains(other.held, wal) && !disowned_.contains(other.run) &&
           !history_.Abandoned(other.run, other.facts);
  });
}

std::optional<Retention::Victim> Retention::NextToEvict(uint64_t limit, const std::optional<Beacon>& beacon,
                                                        Lsn needed_from, Instant now, Lsn until) const {
  const std::vector<RunSummary> runs = spool_.Runs();
  const std::lock_guard lock(mutex_);
  const auto age_order = [&](const RunSummary& run) {
    const bool current = beacon && (run.run == beacon->run || run.run == beacon->copy.run);
    return std::pair(current, run.held.empty() ? WallTime::max() : run.facts.time);
  };
  const RunSummary* best = nullptr;  // The newest complete copy.
  const RunSummary* next = nullptr;  // A newer one that is still arriving, or a patch.
  for (const RunSummary& run : runs) {
    // A copy that has lost its start or its first WAL is of use only to a mirror that takes both as they
    // come.
    const bool being_sent = beacon && beacon->copy.run == run.run && beacon->copy.bytes > 0;
    const bool imported = std::ranges::count(imported_passes_, run.run) > 0;
    if (!run.facts.is_copy || (!being_sent && !imported && Stranded(run))) continue;
    if (!being_sent &&
        std::ranges::any_of(PassesOf(&run, runs), [&](RunId pass) { return floors_.contains(pass); }))
      continue;
    const RunSummary*& newest = IsWhole(run, runs) ? best : next;
    if (!newest || age_order(run) > age_order(*newest)) newest = &run;
  }
  if (best && next && age_order(*next) < age_order(*best)) next = nullptr;
  const std::set<RunId> best_passes = PassesOf(best, runs);
  const std::set<RunId> next_passes = PassesOf(next, runs);
  uint64_t next_bytes = 0;
  for (const RunId pass : next_passes) next_bytes += spool_.RunBytes(pass);

  const auto worth = [&](const RunSummary& run, uint64_t stop) {
    if (best_passes.contains(run.run)) return Worth::kBestCopy;
    if (next_passes.contains(run.run))
      return next_bytes > limit / 2 ? Worth::kCrowdingNextCopy : Worth::kNextCopy;
    if (run.facts.is_copy) return Worth::kUselessCopy;
    const bool abandoned = history_.Abandoned(run.run, run.facts);
    const auto precedes = [&](const RunSummary& copy) {
      return Precedes(run, stop, copy) || (abandoned && !history_.Abandoned(copy.run, copy.facts));
    };
    if (IsBackfillRun(run.run) && !abandoned && stop > awaited_from_ && spool_.RunBytes(run.run) <= limit / 2)
      return Worth::kAwaitedBackfill;
    // A segment with no whole frame yet is a hole that is being filled.
    if (needed_from != UINT64_MAX && (stop >= needed_from || (stop == 0 && age_order(run).first)) &&
        !abandoned) {
      const bool spare = !age_order(run).first && Repeats(run, stop, runs) && !needs_.IsFetched(run.run, now);
      return spare ? Worth::kRepeatedLog : Worth::kNeededLog;
    }
    if (age_order(run).first && stop == 0) return Worth::kLog;
    if (best && (precedes(*best) || (!age_order(run).first && run.facts.time < best->facts.time))) {
      return Worth::kLogBeforeBestCopy;
    }
    return next && precedes(*next) ? Worth::kLogBeforeNextCopy : Worth::kLog;
  };
  std::optional<Victim> victim;
  std::pair<Worth, std::pair<bool, WallTime>> victim_rank;
  for (const RunSummary& run : runs) {
    const std::optional<SegmentId> oldest = spool_.Oldest(run.run);
    if (!oldest) continue;
    const bool written =
        beacon && (run.run == beacon->run || (run.run == beacon->copy.run && beacon->copy.bytes > 0));
    if (written && oldest == spool_.Newest(run.run)) continue;
    const uint64_t stop = spool_.Index(*oldest).stop();
    if (!run.facts.is_copy && stop > until) continue;
    const std::pair rank(worth(run, stop), age_order(run));
    if (victim && rank >= victim_rank) continue;
    victim = {run, *oldest, rank.first};
    victim_rank = rank;
  }
  return victim;
}

// Frames overtake beacons, so a new run may have been evicted as an old one. Repair will bring that back.
void Retention::NoteCurrent(const Beacon& beacon) {
  std::vector<RunSummary> logs = spool_.Runs();
  const std::lock_guard lock(mutex_);
  if (!beacon_ || beacon_->run != beacon.run) ForgetFloor(beacon.run);
  if (!beacon_ || beacon_->copy.run != beacon.copy.run) ForgetFloor(beacon.copy.run);
  if (beacon_ && beacon_->run != beacon.run) sender_ends_.clear();
  for (const auto& [run, floor] : floors_) {
    if (!beacon.plant || run == beacon.run) continue;
    const Beacon::Plant::Sample& sample = beacon.plant->sample;
    if (run <= sample.after || run > sample.run) continue;
    sender_ends_[run] = run == sample.run && !sample.held.empty() ? sample.held.rbegin()->upper() : 0;
  }
  for (const auto& [run, floor] : floors_)
    AddRun({run, floor.facts, Intervals(Interval(0, floor.position))}, logs);
  std::erase_if(logs, [](const RunSummary& run) { return run.facts.is_copy; });
  history_.Note(beacon, logs);
  beacon_ = beacon;
  if (beacon.plant) plants_word_ = beacon;
}

Result<> Retention::Evict(const RunSummary& run, const SegmentId& id, uint64_t limit, Instant now) {
  const SegmentIndex index = spool_.Index(id);
  const Floor before = FloorOf(run.run);
  if (index.stop() <= before.position) return spool_.Drop(id);
  std::unique_lock lock(mutex_);
  floors_[run.run] = {id.number + 1, index.stop(), run.facts, index.stretches.back().end, now};
  lock.unlock();
  const uint64_t run_bytes = spool_.RunBytes(run.run);
  TRY(spool_.Drop(id));
  const uint64_t bytes = run_bytes - std::min(run_bytes, spool_.RunBytes(run.run));
  if (run.facts.is_copy) return {};
  lock.lock();
  evictions_.push_back({run.run, before, index.stop(), bytes});
  for (evicted_bytes_ += bytes; evicted_bytes_ > limit; evictions_.pop_front())
    evicted_bytes_ -= evictions_.front().bytes;
  return {};
}

// Needed WAL that gives way for a while must not be what a mirror reads next, or what is being repaired for
// it. So it is the newest that is not being written, provided that the sender still holds that.
SegmentId Retention::LastToBeRead(const SegmentId& oldest, const Beacon& beacon) const {
  for (const RunId run : {beacon.run, oldest.run}) {
    std::vector<SegmentId> ids = spool_.Segments(run);
    if (run == beacon.run && !ids.empty()) ids.pop_back();
    while (!ids.empty() && spool_.Index(ids.back()).stretches.empty()) ids.pop_back();
    if (ids.empty() || !beacon.plant) continue;
    const SegmentIndex index = spool_.Index(ids.back());
    if (index.stop() > spool_.Index(oldest).stop() &&
        Holds(beacon.plant->held, index.stretches.front().start))
      return ids.back();
  }
  return oldest;
}

void Retention::EndShortage() {
  const std::lock_guard lock(mutex_);
  for (const RunId run : std::exchange(squeezed_, {})) ForgetFloor(run);
}

bool Retention::GiveUp(const SegmentId& id, Instant now) {
  const std::lock_guard one_at_a_time(trim_mutex_);
  const std::vector<RunSummary> runs = spool_.Runs();
  const auto run = std::ranges::find(runs, id.run, &RunSummary::run);
  if (run == runs.end() || run->held.empty()) return false;
  std::optional<uint64_t> end;
  for (const SegmentId& later : spool_.Segments(id.run)) {
    const SegmentIndex index = spool_.Index(later);
    if (!end && later.number > id.number && !index.stretches.empty()) end = index.stretches.front().start;
  }
  if (const uint64_t stop = run->held.rbegin()->upper(); !end && !run->facts.is_copy) {
    const Intervals log = HeldLog(runs, run->facts.system_id);
    end = Holds(log, stop) ? stop : NextAbove(log, stop);
  }
  const SegmentIndex index = spool_.Index(id);
  // Frames that come after those held may yet come live.
  const uint32_t symbols = end                       ? kMaxSegmentSymbols
                           : index.stretches.empty() ? 0
                                                     : index.stretches.back().end;
  if (!end && index.Symbols().size() < symbols) end = index.stop();
  if (!end) return false;
  const std::lock_guard lock(mutex_);
  if (Floor& floor = floors_[id.run]; floor.position < *end)
    floor = {id.number + 1, *end, run->facts, symbols, now};
  return true;
}

// A copy from before a gap seeds nobody until the gap is filled, so it gives way too.
Result<> Retention::MakeRoomForImport(uint64_t limit, const std::optional<Beacon>& beacon, Instant now,
                                      bool of_copy) {
  if (spool_.bytes() <= limit) return {};
  const std::lock_guard one_at_a_time(trim_mutex_);
  const Lsn needed_from = beacon ? NeededFrom(capacity_, *beacon, now) : UINT64_MAX;
  const Worth dearest = !of_copy && CanSeed() ? Worth::kLogBeforeBestCopy : Worth::kLog;
  std::unique_lock lock(mutex_);
  const Lsn start = imported_.lower();
  lock.unlock();
  while (spool_.bytes() > limit) {
    const auto next = NextToEvict(capacity_, beacon, needed_from, now, start);
    if (!next || next->worth > dearest || next->worth == Worth::kRepeatedLog) break;
    const auto& [run, id, worth] = *next;
    const bool precedes = !run.facts.is_copy || (worth == Worth::kBestCopy && run.facts.log_start < start);
    if (!precedes && worth != Worth::kUselessCopy) break;
    TRY(Evict(run, id, capacity_, now));
  }
  return {};
}

Result<> Retention::Trim(uint64_t limit, const std::optional<Beacon>& beacon, Instant now, Reason reason) {
  const std::lock_guard one_at_a_time(trim_mutex_);
  if (beacon) NoteCurrent(*beacon);
  // With nothing evicted and nothing to evict, the answer would go unused.
  const bool idle = spool_.bytes() <= limit && FloorPositions().empty();
  const Lsn needed_from = beacon && !idle ? NeededFrom(limit, *beacon, now) : UINT64_MAX;
  while (spool_.bytes() > limit) {
    const auto next = NextToEvict(limit, beacon, needed_from, now);
    if (!next) break;
    const RunSummary& run = next->run;
    const SegmentId& victim = next->id;
    // A mirror halts below a floor, so needed WAL gets none that a later pass would take back.
    const bool repeated = next->worth == Worth::kRepeatedLog;
    const bool comes_back =
        repeated || (!run.facts.is_copy && spool_.Index(victim).stop() > needed_from &&
                     !OfPresentHistory({run}).empty() && spool_.bytes() <= Collectable(capacity_));
    const SegmentId id = comes_back && !repeated ? LastToBeRead(victim, *beacon) : victim;
    std::unique_lock lock(mutex_);
    if (comes_back) crowded_until_ = now + kCrowdedFor;
    if (!comes_back && reason == Reason::kDiskFull) squeezed_.insert(run.run);
    lock.unlock();
    TRY(comes_back ? spool_.Drop(id)
                   : Evict(run, id, reason == Reason::kQuota ? limit : capacity_.load(), now));
  }
  return {};
}

}  // namespace pgdiode
