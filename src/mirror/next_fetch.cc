#include "mirror/next_fetch.h"

namespace pgdiode {
namespace {

constexpr uint64_t kMaxAhead = 1 << 30;  // Of the standby, in WAL bytes. The rest waits at the receivers.
constexpr Duration kFetchWait = 100ms;

bool CannotContinue(const Holdings& holdings, const Catalog& catalog, RunId run) {
  const RunSummary* summary = catalog.Find(run);
  return holdings.Refuses(run) || (summary && summary->facts.system_id != holdings.branch.layout.system_id);
}

}  // namespace

std::optional<FetchRequest> NextFetch(Holdings& holdings, const Catalog& catalog, const LiveRuns& runs) {
  const Branch& branch = holdings.branch;
  const Lsn tip = holdings.tip();
  for (const std::optional<Lsn>& lost : {holdings.lost, holdings.anchor_lost}) {
    const auto leg = lost ? branch.LegAt(*lost) : std::nullopt;
    const RunSummary* summary = leg ? catalog.Find(leg->first) : nullptr;
    if (summary && Holds(summary->held, *lost))
      return FetchRequest{leg->first, *lost, std::min(leg->second, tip)};
  }
  if (tip > holdings.read_to + std::min(kMaxAhead, holdings.room)) return std::nullopt;
  const RunId own = branch.LegAt(tip)->first;
  const Lsn leg_end = branch.LegAt(tip)->second;
  FetchRequest request{own, tip, leg_end, kFetchWait};
  if (tip < branch.pinned_until) {
    request.until = std::min(leg_end, branch.pinned_until);
    return request;
  }

  holdings.scout.Review(holdings, runs);
  const auto limit = [&](RunId run) { return holdings.Limit(runs, run); };

  // Runs usually agree. Where they do not, the newest is the one that the plant still writes, so the branch
  // moves to a newer run as soon as it can, before an older one can lead it past a fork.
  const RunId live = runs.latest;
  const auto rank = [&](const RunSummary& run) {
    return std::tuple(run.run == live, !runs.barred.contains(run.run), run.facts.time);
  };
  const auto usable = [&](const RunSummary& run) {
    return holdings.MayContinue(run) && limit(run.run) > tip;
  };
  // Another run stands in where the newest has a hole, or has fallen silent short of the plant's WAL, as an
  // export that was made since then shows too.
  const auto stands_in = [&](const RunSummary& run, const RunSummary& newest) {
    return !Holds(newest.held, tip) && (NextAbove(newest.held, tip) || run.facts.time > newest.facts.time ||
                                        (tip < runs.unfinished && run.facts.time >= runs.forked_at));
  };
  const bool own_goes_on = limit(own) > tip;
  const RunSummary* best = own_goes_on ? catalog.Find(own) : nullptr;
  // The catalog may be older than our tip, so a run that reaches that far needs no entry to go on.
  if (best && own != live && !Holds(best->held, tip)) best = nullptr;
  for (const RunSummary& run : catalog.runs) {
    if (!usable(run) || !Holds(run.held, tip)) continue;
    if (!best || rank(run) > rank(*best) || stands_in(run, *best)) best = &run;
  }
  if (!best || !Holds(best->held, tip)) {
    if (auto ahead = holdings.scout.Next(holdings, catalog, runs)) return ahead;
  }
  // Receivers keep room for whoever asks, and a branch that the plant has left needs that room for a copy.
  if (!best && (!own_goes_on || CannotContinue(holdings, catalog, live))) return std::nullopt;
  if (best) request.run = best->run;
  request.until = std::min(request.until, limit(request.run));
  if (!best) return request;
  for (const RunSummary& run : catalog.runs) {
    if (usable(run) && rank(run) > rank(*best))
      request.until = std::min(request.until, NextAbove(run.held, tip).value_or(UINT64_MAX));
  }
  return request;
}

}  // namespace pgdiode
