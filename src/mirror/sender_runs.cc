#include "mirror/sender_runs.h"

#include "link/spool/backfill_run.h"

namespace pgdiode {

void SenderRuns::Note(const Beacon& beacon) {
  if (beacon.run != live_) *this = {};
  live_ = beacon.run;
  live_start_ = beacon.plant->run_start;
  const Beacon::Plant::Sample& sample = beacon.plant->sample;
  if (sample.after >= sample.run) return;
  // A run that is gone is described by the sample that passes over it.
  const bool drops_run = held_.upper_bound(sample.after) != held_.lower_bound(sample.run);
  const auto before = held_.find(sample.run);
  const bool shrinks = before != held_.end() && !(before->second - sample.held).empty();
  if (drops_run || shrinks || ReachFrom(described_, sample.after) < sample.run) promise_known_ = false;
  if (sample.after < BackfillRun(0) && BackfillRun(0) <= sample.run) promise_known_ = true;
  described_.add(Interval(sample.after, sample.run));
  held_.erase(held_.upper_bound(sample.after), held_.lower_bound(sample.run));
  if (sample.run == live_) {
    if (!sample.held.empty())
      live_lost_ += Intervals(Interval(0, sample.held.rbegin()->upper())) - sample.held;
    return;
  }
  if (IsBackfillRun(sample.run)) {
    held_.erase(sample.run);
    backfills_.insert(sample.run);
  }
  // Each description may close other gaps to fit.
  held_.try_emplace(sample.run, sample.held).first->second &= sample.held;
}

// The empty run stands for the backfills to come, which may be days off. They are of no more use than the
// last.
bool SenderRuns::CanUse(const Situation& situation, RunId run) const {
  if (run != BackfillRun(0)) return situation.CanUse(run);
  return std::ranges::all_of(backfills_, [&](RunId each) { return situation.CanUse(each); });
}

Intervals SenderRuns::Usable(const Situation& situation) const {
  const Follower::View& log = situation.log;
  const bool known = log.pinned ? log.run == live_ || Holds(described_, log.run - 1) : AllDescribed();
  if (!known) return Intervals(Interval(0, UINT64_MAX));
  Intervals usable;
  if (situation.CanUse(live_)) usable = Intervals(Interval(live_start_, UINT64_MAX)) - live_lost_;
  if (!promise_known_ && !log.pinned && CanUse(situation, BackfillRun(0))) usable += Interval(0, live_start_);
  // The live run still claims what it has evicted and a backfill sends again. That is no help to a base copy,
  // which needs the run itself, or to a branch that the backfill contradicts.
  for (const auto& [run, held] : held_) {
    if (IsBackfillRun(run) && !CanUse(situation, run) && !held.empty() &&
        (run == BackfillRun(0) || held.begin()->lower() >= live_start_))
      usable -= held;
  }
  for (const auto& [run, held] : held_) {
    const bool doubted =
        situation.outlook.doubted.contains(run) && run != log.run && !log.proven.contains(run);
    if (CanUse(situation, run) && !doubted) usable += held;
  }
  return usable;
}

Intervals SenderRuns::Backfilled(const Situation& situation) const {
  if (!AllDescribed()) return Intervals(Interval(0, UINT64_MAX));
  Intervals wal;
  for (const auto& [run, held] : held_) {
    if (IsBackfillRun(run) && CanUse(situation, run))
      wal += held - Interval(0, situation.outlook.catalog.EvictedOf(run));
  }
  return wal;
}

}  // namespace pgdiode
