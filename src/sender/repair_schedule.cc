#include "sender/repair_schedule.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "link/spool/backfill_run.h"

namespace pgdiode {
namespace {

constexpr Duration kFirstSpan = 500ms;
constexpr Duration kLeastBase = 500ms;  // So the first visit comes at an age of 1 s, after the live waves.
constexpr double kMergeRatio = 2.5;     // Of the ages of the oldest and newest frames in one range.
constexpr uint32_t kMostSmallSymbols = 64;
constexpr Duration kMostYoungBase = 6s;
// So expedited ranges go first: a backfill's, whose WAL is older than its frames, and then the oldest.
constexpr double kOverAnyGrowth = 1e10;

}  // namespace

// The age at the last visit.
Duration RepairSchedule::Unit::Base() const {
  return std::max(kLeastBase, repaired ? *repaired - newest : head_start);
}

// Ranges of one level had ages within a fifth of each other at their last visits.
int RepairSchedule::Unit::Level() const {
  return static_cast<int>(std::floor(4 * std::log2(Seconds(Base()))));
}

Instant RepairSchedule::Unit::Due() const { return expedited ? kExpedited : newest + 2 * Base(); }

double RepairSchedule::Unit::Urgency(Instant now) const {
  if (!expedited) return Seconds(now - newest) / Seconds(Base());
  return (IsBackfillRun(range.segment.run) ? 2 : 1) * kOverAnyGrowth + Seconds(now - newest);
}

bool RepairSchedule::Unit::IsSmallAndYoung() const {
  return range.count <= kMostSmallSymbols && Base() <= kMostYoungBase && !expedited;
}

void RepairSchedule::List(Units::iterator unit) {
  by_due_[unit->second.Level()].emplace(unit->second.Due(), unit->first);
  if (unit->second.IsSmallAndYoung()) small_by_due_.emplace(unit->second.Due(), unit->first);
}

void RepairSchedule::Unlist(Units::iterator unit) {
  small_by_due_.erase({unit->second.Due(), unit->first});
  const auto level = by_due_.find(unit->second.Level());
  if (level == by_due_.end()) return;
  level->second.erase({unit->second.Due(), unit->first});
  if (level->second.empty()) by_due_.erase(level);
}

void RepairSchedule::Add(const SymbolRange& range, Instant sent, std::optional<Instant> repaired) {
  if (range.first == 0 && range.segment.number >= 2)
    MergeUnvisited({range.segment.run, range.segment.number - 2}, sent);
  const Key key{range.segment, range.first};
  auto next = units_.lower_bound(key);
  if (next != units_.begin() && !repaired) {
    const auto last = std::prev(next);
    Unit& unit = last->second;
    if (unit.range.segment == range.segment && unit.range.end() == range.first && !unit.repaired &&
        !unit.visiting && sent - unit.oldest <= kFirstSpan) {
      Unlist(last);
      unit.range.count += range.count;
      unit.newest = sent;
      List(last);
      return;
    }
  }
  if (next == units_.end() || next->first != key)
    List(units_.emplace_hint(next, key, Unit{range, sent, sent, repaired}));
}

void RepairSchedule::Forget(const SegmentId& id) {
  for (auto unit = units_.lower_bound({id, 0}); unit != units_.end() && unit->first.first == id;) {
    Unlist(unit);
    unit = units_.erase(unit);
  }
}

void RepairSchedule::Absorb(RepairSchedule& other) {
  for (const auto& [key, unit] : std::exchange(other, {}).units_) {
    if (const auto [place, added] = units_.emplace(key, unit); added) List(place);
  }
}

void RepairSchedule::Expedite(const SegmentId& id) {
  for (auto unit = units_.lower_bound({id, 0}); unit != units_.end() && unit->first.first == id; ++unit) {
    Unlist(unit);
    unit->second.expedited = true;
    if (!unit->second.visiting) List(unit);
  }
}

void RepairSchedule::Hasten(const SegmentId& id, Duration age) {
  for (auto unit = units_.lower_bound({id, 0}); unit != units_.end() && unit->first.first == id; ++unit) {
    if (unit->second.visiting || unit->second.RepairedAt(age)) continue;
    Unlist(unit);
    unit->second.expedited = true;
    List(unit);
  }
}

void RepairSchedule::HastenAll(Instant since) {
  for (auto unit = units_.begin(); unit != units_.end(); ++unit) {
    if (unit->second.visiting >= since || unit->second.repaired >= since) continue;
    Unlist(unit);
    unit->second.expedited = true;
    if (!unit->second.visiting) List(unit);
  }
}

void RepairSchedule::Start(Instant now) {
  for (auto unit = units_.begin(); unit != units_.end(); ++unit) {
    if (unit->second.visiting) continue;
    Unlist(unit);
    unit->second.head_start = (now - unit->second.newest) / 2;
    List(unit);
  }
}

// Ranges otherwise merge only when they are visited. This keeps one entry a segment when visits fall behind.
void RepairSchedule::MergeUnvisited(const SegmentId& id, Instant now) {
  const auto unit = units_.lower_bound({id, 0});
  if (unit == units_.end() || unit->first.first != id || unit->second.repaired || unit->second.visiting)
    return;
  while (MergeWithNext(unit, now)) {
  }
  List(unit);
}

bool RepairSchedule::MergeWithNext(Units::iterator unit, Instant now, uint32_t most_symbols) {
  const auto next = std::next(unit);
  if (next == units_.end()) return false;
  Unit& older = unit->second;
  const Unit& newer = next->second;
  if (older.range.segment != newer.range.segment || older.range.end() != newer.range.first ||
      older.visiting || newer.visiting || older.range.count + newer.range.count > most_symbols ||
      Seconds(now - older.oldest) > kMergeRatio * Seconds(now - newer.newest)) {
    return false;
  }
  Unlist(unit);
  Unlist(next);
  older.range.count += newer.range.count;
  older.newest = newer.newest;
  older.repaired = std::min(older.repaired, newer.repaired);
  older.head_start = newer.head_start;
  older.expedited |= newer.expedited;
  units_.erase(next);
  return true;
}

Instant RepairSchedule::due(Instant from) const {
  Instant due = Instant::max();
  for (const auto& [level, listed] : by_due_) {
    const auto first = from == kExpedited ? listed.begin() : listed.lower_bound({from, Key{}});
    if (first != listed.end()) due = std::min(due, first->first);
  }
  return due;
}

std::optional<SymbolRange> RepairSchedule::Begin(Instant now, Instant from) {
  auto chosen = units_.end();
  for (const auto& [level, listed] : by_due_) {
    const auto first = listed.lower_bound({from, Key{}});
    if (first == listed.end() || first->first > now) continue;
    const auto unit = units_.find(first->second);
    if (chosen == units_.end() || unit->second.Urgency(now) > chosen->second.Urgency(now)) chosen = unit;
  }
  if (chosen == units_.end()) return std::nullopt;
  return Begin(chosen, now, kMaxSegmentSymbols);
}

std::optional<SymbolRange> RepairSchedule::BeginSmall(Instant now, Duration patience) {
  const auto later = small_by_due_.lower_bound({now - patience, Key{}});
  if (later == small_by_due_.begin()) return std::nullopt;
  return Begin(units_.find(std::prev(later)->second), now, kMostSmallSymbols);
}

SymbolRange RepairSchedule::Begin(Units::iterator chosen, Instant now, uint32_t most_symbols) {
  Unlist(chosen);
  while (chosen != units_.begin()) {
    const auto before = std::prev(chosen);
    if (!MergeWithNext(before, now, most_symbols)) break;
    chosen = before;
  }
  while (MergeWithNext(chosen, now, most_symbols)) {
  }
  chosen->second.visiting = now;
  chosen->second.expedited = false;
  return chosen->second.range;
}

std::optional<Instant> RepairSchedule::End(const SymbolRange& range) {
  const auto unit = units_.find({range.segment, range.first});
  if (unit == units_.end() || unit->second.range != range || !unit->second.visiting) return std::nullopt;
  unit->second.repaired = std::exchange(unit->second.visiting, std::nullopt);
  List(unit);
  return unit->second.repaired;
}

bool RepairSchedule::RepairedAt(const SegmentId& id, Duration age) const {
  for (auto unit = units_.lower_bound({id, 0}); unit != units_.end() && unit->first.first == id; ++unit) {
    if (!unit->second.RepairedAt(age)) return false;
  }
  return true;
}

}  // namespace pgdiode
