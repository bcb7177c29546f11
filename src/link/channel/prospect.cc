#include "link/channel/prospect.h"

namespace pgdiode {
namespace {

// Whether WAL that was written after the copy began lies beyond `reach`.
bool HasWalBeyond(Lsn reach, const RunSummary& copy, const Catalog& catalog) {
  return std::ranges::any_of(catalog.runs, [&](const RunSummary& run) {
    return !run.facts.is_copy && run.facts.system_id == copy.facts.system_id &&
           run.facts.time >= copy.facts.time && NextAbove(run.held, reach);
  });
}

}  // namespace

Prospect ProspectOf(const RunSummary& copy, const Catalog& catalog, const Beacon* beacon) {
  bool complete = copy.CompleteCopy();
  const bool by_link = !catalog.importing.contains(copy.run);
  for (const EarlierPass& pass : EarlierPasses(copy, catalog.runs)) {
    const uint64_t reach = pass.held ? ReachFrom(pass.held->held, 0) : 0;
    if (reach >= pass.bytes) continue;
    // The sender evicts the passes in their order.
    if (by_link && (catalog.EvictedOf(pass.run) > reach || (beacon && beacon->copy.first_held > 0)))
      return Prospect::kHopeless;
    complete = false;
  }
  if (!complete && by_link && beacon &&
      (beacon->copy.run != copy.run ||
       std::max(beacon->copy.first_held, catalog.EvictedOf(copy.run)) > ReachFrom(copy.held, 0))) {
    return Prospect::kHopeless;
  }
  const Lsn start = copy.facts.log_start;
  Intervals log = HeldLog(catalog.runs, copy.facts.system_id);
  if (!beacon || !beacon->plant) {
    // With no word from the plant, any WAL may still come. But a hole may as well stay.
    const bool unbroken = Holds(log, start) && !HasWalBeyond(ReachFrom(log, start), copy, catalog);
    return complete && unbroken ? Prospect::kReady : Prospect::kArriving;
  }
  const Interval evicted(0, catalog.EvictedOf(beacon->run));
  if (beacon->plant->system_id == copy.facts.system_id) log += beacon->plant->held - evicted;
  const bool starts = complete && Holds(log, start);
  if (ReachFrom(log, start) != UINT64_MAX) return starts ? Prospect::kDeadEnd : Prospect::kHopeless;
  return starts ? Prospect::kReady : Prospect::kArriving;
}

Prospect BestProspect(const Catalog& catalog, const Beacon* beacon) {
  Prospect best = Prospect::kHopeless;
  for (const RunSummary& run : catalog.runs) {
    if (run.facts.is_copy && !run.facts.is_patch()) best = std::max(best, ProspectOf(run, catalog, beacon));
  }
  return best;
}

}  // namespace pgdiode
