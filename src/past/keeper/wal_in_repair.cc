#include "past/keeper/wal_in_repair.h"

#include "mirror/halts.h"

namespace pgdiode {
namespace {

LogView PresentHistory(const Catalog& catalog, const Beacon& beacon) {
  LogView log{.system_id = beacon.plant->system_id, .run = beacon.run};
  for (const RunSummary& run : catalog.runs) {
    if (run.run != beacon.run && run.facts.time < beacon.forked_at) log.foreign.insert(run.run);
  }
  // Repairable() leaves out what the receivers have evicted of this run.
  for (const auto& [run, position] : catalog.evicted) {
    if (log.CanUse(run) && position > catalog.EvictedOf(log.run)) log.run = run;
  }
  return log;
}

}  // namespace

bool IsInRepair(const Outlook& outlook, const SenderRuns& runs, const LastPeriod& last, Lsn until,
                Instant now) {
  if (!outlook.heard || !outlook.heard->beacon.plant) return false;
  const Beacon& beacon = outlook.heard->beacon;
  const LogView log = PresentHistory(outlook.catalog, beacon);
  const StandbyStatus standby;
  const Situation situation{outlook, log, standby, now};
  const Intervals offered = situation.Offered();
  // Until the sender has described its runs, any earlier WAL that it holds may be of an abandoned history.
  const Lsn known_from =
      runs.AllDescribed() ? 0 : std::min(beacon.plant->run_start, NextAbove(offered, 0).value_or(UINT64_MAX));
  const Intervals coming =
      (Repairable(situation, runs) & Interval(known_from, beacon.plant->flushed)) - offered;
  const Intervals obtainable = offered + coming;
  const auto stretch = obtainable.find(until - 1);
  if (stretch == obtainable.end() || stretch->lower() > last.end) return false;
  const Lsn from = last.began < beacon.forked_at ? stretch->lower() : last.end;
  return from < until && intersects(coming, Interval(from, until));
}

}  // namespace pgdiode
