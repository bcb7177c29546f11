#include "mirror/next_fetch.h"

#include "mirror/wal_reader.h"

namespace pgdiode {
namespace {

constexpr Duration kFetchWait = 100ms;

bool CannotContinue(const Holdings& holdings, const Catalog& catalog, RunId run) {
  const RunSummary* summary = catalog.Find(run);
  return holdings.Refuses(run) || (summary && summary->facts.system_id != holdings.branch.layout.system_id);
}

}  // namespace

std::optional<FetchRequest> NextFetch(Holdings& holdings, const Catalog& catalog, const LiveRuns& runs) {
  const Branch& branch = holdings.branch;
  const Lsn tip = holdings.tip();
  const auto usable = [&](RunId run) { return !holdings.Refuses(run) && holdings.Limit(runs, run) > tip; };
  const auto is_held = [&](const std::optional<FetchRequest>& request) {
    const RunSummary* summary = request ? catalog.Find(request->run) : nullptr;
    return summary && Holds(summary->held, request->from);
  };
  for (const std::optional<Lsn>& lost : {holdings.lost, holdings.anchor_lost}) {
    if (!lost || *lost >= tip || !branch.LegAt(*lost)) continue;
    if (auto again = ChooseRun(*lost, branch, catalog, runs, usable); is_held(again)) return again;
  }
  if (holdings.IsFull()) return std::nullopt;
  const RunId own = branch.LegAt(tip)->first;
  const Lsn leg_end = branch.LegAt(tip)->second;
  FetchRequest request{own, tip, leg_end, kFetchWait};
  if (tip < branch.pinned_until) {
    request.until = std::min(leg_end, branch.pinned_until);
    return request;
  }

  holdings.scout.Review(holdings, runs);
  const bool own_goes_on = holdings.Limit(runs, own) > tip;
  // The catalog may be older than our tip, so the plant's latest run need not be seen to hold that.
  const bool stays = own_goes_on && (own == runs.latest || is_held(request));
  const auto best = ChooseRun(tip, branch, catalog, runs, usable, stays ? catalog.Find(own) : nullptr);
  if (!is_held(best)) {
    if (auto ahead = holdings.scout.Next(holdings, catalog, runs)) return ahead;
  }
  // Receivers keep room for whoever asks, and a branch that the plant has left needs that room for a copy.
  if (!best && (!own_goes_on || CannotContinue(holdings, catalog, runs.latest))) return std::nullopt;
  if (best) request = {best->run, tip, std::min(leg_end, best->until), kFetchWait};
  request.until = std::min(request.until, holdings.Limit(runs, request.run));
  return request;
}

}  // namespace pgdiode
