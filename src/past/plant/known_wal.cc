#include "past/plant/known_wal.h"

#include "link/spool/backfill_run.h"
#include "link/wire/unknown_hash.h"

namespace pgdiode {

void RunOrder::Add(const std::vector<RunId>& runs) {
  std::map<RunId, size_t>& places = places_.emplace_back();
  for (size_t place = 0; place < runs.size(); ++place) places[runs[place]] = place;
}

bool RunOrder::Precedes(RunId earlier, RunId later) const {
  bool seen = false;
  for (const std::map<RunId, size_t>& places : places_) {
    if (!places.contains(earlier) || !places.contains(later)) continue;
    if (places.at(earlier) >= places.at(later)) return false;
    seen = true;
  }
  return seen;
}

KnownWal KnownWal::Of(const Branch& branch) {
  const Lsn end = branch.tip.point.lsn;
  std::vector<Branch::Leg> legs = branch.legs;
  while (legs.size() > 1 && legs.back().from >= end) legs.pop_back();
  const Interval positions(std::min(legs.back().from, end - 1), end);
  return {std::move(legs), branch.tip.point, branch.tip.time, Intervals(positions)};
}

bool KnownWal::IsBackfill() const { return legs.size() == 1 && IsBackfillRun(legs.front().run); }

bool KnownWal::EndsIn(const LogDigest& digest) const {
  return end.digest == digest || end.digest == LogDigest{kUnknownHash, digest.current};
}

bool Covers(const Branch& chain, const KnownWal& wal, const RunOrder& order) {
  const RunId run = wal.legs.back().run;
  const Branch::Leg& first = chain.legs.front();
  const LogPoint& tip = chain.tip.point;
  // One run is one history.
  const auto leg = chain.LegAt(wal.end.lsn - 1);
  if (wal.end.lsn <= tip.lsn && run == (leg ? leg->first : first.run)) return true;
  // A base copy has all that the plant kept of earlier runs.
  if (order.Precedes(run, first.run)) return true;
  // If no node saw which came first, positions and times must agree on it. A backfill's time is only that of
  // its shipping, and the live run that it leads up to is judged by itself.
  if (!leg) return !order.Precedes(first.run, run) && (wal.IsBackfill() || wal.time <= chain.tip.time);
  // What is left is covered only if the plant went on another way.
  const bool forks = wal.end.timeline != 0 && (wal.end.lsn <= tip.lsn || wal.end.timeline < tip.timeline);
  return forks && order.Precedes(run, chain.legs.back().run);
}

}  // namespace pgdiode
