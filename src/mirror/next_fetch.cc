#include "mirror/next_fetch.h"

namespace pgdiode {
namespace {

constexpr uint64_t kMaxAhead = 1 << 30;  // Of the standby, in WAL bytes. The rest waits at the receivers.
constexpr Duration kFetchWait = 100ms;

}  // namespace

std::optional<FetchRequest> NextFetch(const Holdings& holdings, const Catalog& catalog, RunId live) {
  const Branch& branch = holdings.branch;
  const Lsn tip = holdings.tip();
  if (holdings.lost) {
    const auto [run, end] = *branch.LegAt(*holdings.lost);
    const RunSummary* summary = catalog.Find(run);
    if (summary && Holds(summary->held, *holdings.lost))
      return FetchRequest{run, *holdings.lost, std::min(end, tip)};
  }
  if (tip > holdings.read_to + kMaxAhead) return std::nullopt;
  const auto [own, leg_end] = *branch.LegAt(tip);
  FetchRequest request{own, tip, leg_end, kFetchWait};
  if (tip < branch.pinned_until) {
    request.until = std::min(leg_end, branch.pinned_until);
    return request;
  }

  // Runs usually agree. Where they do not, the newest is the one that the plant still writes, so the branch
  // moves to a newer run as soon as it can, before an older one can lead it past a fork.
  const auto rank = [&](const RunSummary& run) { return std::pair(run.run == live, run.facts.time); };
  const auto usable = [&](const RunSummary& run) {
    return !run.facts.is_copy && run.facts.system_id == branch.layout.system_id && !holdings.Refuses(run.run);
  };
  const RunSummary* best = catalog.Find(own);
  // The catalog may be older than our tip, so a run that reaches that far needs no entry to go on.
  if (best && own != live && !Holds(best->held, tip)) best = nullptr;
  for (const RunSummary& run : catalog.runs) {
    if (!usable(run) || !Holds(run.held, tip)) continue;
    if (!best || rank(run) > rank(*best) || (!Holds(best->held, tip) && NextAbove(best->held, tip)))
      best = &run;
  }
  if (!best) return request;
  request.run = best->run;
  for (const RunSummary& run : catalog.runs) {
    if (usable(run) && rank(run) > rank(*best))
      request.until = std::min(request.until, NextAbove(run.held, tip).value_or(UINT64_MAX));
  }
  return request;
}

}  // namespace pgdiode
