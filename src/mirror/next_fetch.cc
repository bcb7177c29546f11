#include "mirror/next_fetch.h"

namespace pgdiode {
namespace {

constexpr uint64_t kMaxAhead = 1 << 30;  // Of the standby, in WAL bytes. The rest waits at the receivers.
constexpr Duration kFetchWait = 100ms;

// The runs that stream, less those that are known not to continue the branch.
std::vector<RunId> Candidates(const Holdings& holdings, const LiveRuns& runs) {
  std::vector<RunId> candidates;
  for (const auto& [run, flushed] : runs.streaming) {
    if (!holdings.foreign.contains(run) && flushed >= holdings.tip()) candidates.push_back(run);
  }
  return candidates;
}

bool OwnRunStreams(const Holdings& holdings, const LiveRuns& runs) {
  return runs.streaming.contains(holdings.branch.LegAt(holdings.tip())->first);
}

// A frame that shows whether one of two plants' runs contradicts the branch.
std::optional<FetchRequest> Probe(const Holdings& holdings, const Catalog& catalog, const LiveRuns& runs) {
  const auto holds_tip = [&](RunId run) {
    const RunSummary* summary = catalog.Find(run);
    return summary && Holds(summary->held, holdings.tip());
  };
  if (runs.plants != Plants::kTwo || OwnRunStreams(holdings, runs) ||
      holds_tip(holdings.branch.LegAt(holdings.tip())->first)) {
    return std::nullopt;
  }
  for (const RunId run : Candidates(holdings, runs)) {
    if (!holdings.Refuses(run) && !holdings.agreeing.contains(run) && holds_tip(run))
      return FetchRequest{run, holdings.tip(), holdings.tip() + 1};
  }
  return std::nullopt;
}

bool CannotContinue(const Holdings& holdings, const Catalog& catalog, RunId run) {
  const RunSummary* summary = catalog.Find(run);
  return holdings.Refuses(run) || (summary && summary->facts.system_id != holdings.branch.layout.system_id);
}

// Whether the plant has been heard, and has no WAL left that could continue the branch at this receiver.
bool BeyondRepair(const Holdings& holdings, const Catalog& catalog, const LiveRuns& runs) {
  return runs.repairable && std::ranges::none_of(*runs.repairable, [&](const auto& run) {
           return !holdings.Refuses(run.first) && Holds(run.second, holdings.tip()) &&
                  holdings.tip() >= catalog.EvictedOf(run.first);
         });
}

}  // namespace

std::optional<RunId> RunToReach(const Holdings& holdings, const LiveRuns& runs) {
  if (runs.plants == Plants::kOne) return runs.latest;
  // If only one is heard, the other's sender may be restarting.
  if (runs.plants == Plants::kUnsure || runs.streaming.size() < 2 || OwnRunStreams(holdings, runs))
    return std::nullopt;
  const std::vector<RunId> candidates = Candidates(holdings, runs);
  return candidates.size() == 1 ? std::optional(candidates.front()) : std::nullopt;
}

std::optional<FetchRequest> NextFetch(const Holdings& holdings, const Catalog& catalog,
                                      const LiveRuns& runs) {
  const Branch& branch = holdings.branch;
  const Lsn tip = holdings.tip();
  if (holdings.lost) {
    const auto [run, end] = *branch.LegAt(*holdings.lost);
    const RunSummary* summary = catalog.Find(run);
    if (summary && Holds(summary->held, *holdings.lost))
      return FetchRequest{run, *holdings.lost, std::min(end, tip)};
  }
  if (tip > holdings.read_to + kMaxAhead) return std::nullopt;
  const RunId own = branch.LegAt(tip)->first;
  const Lsn leg_end = branch.LegAt(tip)->second;
  FetchRequest request{own, tip, leg_end, kFetchWait};
  if (tip < branch.pinned_until) {
    request.until = std::min(leg_end, branch.pinned_until);
    return request;
  }

  const std::optional<RunId> to_reach = RunToReach(holdings, runs);
  if (!to_reach && (runs.plants == Plants::kTwo || OwnRunStreams(holdings, runs)))
    return Probe(holdings, catalog, runs).value_or(request);
  const RunId live = to_reach.value_or(runs.latest);

  // Runs usually agree. Where they do not, the newest is the one that the plant still writes, so the branch
  // moves to a newer run as soon as it can, before an older one can lead it past a fork. A run that
  // the plant does not know may be a clone's, however new it is.
  const auto known = [&](RunId run) { return run == own || run == live || runs.vouched.contains(run); };
  const auto rank = [&](const RunSummary& run) {
    return std::tuple(run.run == live, runs.describing || known(run.run), run.facts.time);
  };
  // A run that nobody has attested is waited for while the plant may yet name it, and else is the last
  // resort.
  const bool any_run = runs.describing || BeyondRepair(holdings, catalog, runs);
  const auto usable = [&](const RunSummary& run) {
    if (!known(run.run) && runs.unattested.contains(run.run) && !any_run) return false;
    return !run.facts.is_copy && run.facts.system_id == branch.layout.system_id &&
           !holdings.Refuses(run.run) &&
           (run.run == own || run.run == live || !runs.shunned.contains(run.run));
  };
  const RunSummary* best = catalog.Find(own);
  // The catalog may be older than our tip, so a run that reaches that far needs no entry to go on.
  if (best && ((own != live && !Holds(best->held, tip)) || holdings.rotten.contains(own))) best = nullptr;
  for (const RunSummary& run : catalog.runs) {
    if (!usable(run) || !Holds(run.held, tip)) continue;
    if (!best || rank(run) > rank(*best) || (!Holds(best->held, tip) && NextAbove(best->held, tip)))
      best = &run;
  }
  // Receivers keep room for whoever asks, and a branch that the plant has left needs that room for a copy.
  if (!best) return CannotContinue(holdings, catalog, live) ? std::nullopt : std::optional(request);
  if (best->run != own && (!to_reach || (runs.describing && !known(best->run)))) return std::nullopt;
  request.run = best->run;
  for (const RunSummary& run : catalog.runs) {
    if (usable(run) && rank(run) > rank(*best))
      request.until = std::min(request.until, NextAbove(run.held, tip).value_or(UINT64_MAX));
  }
  return request;
}

}  // namespace pgdiode
