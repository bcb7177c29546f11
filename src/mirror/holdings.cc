#include "mirror/holdings.h"

namespace pgdiode {

// A run that the branch has taken on proof alone does not become its own.
Lsn Holdings::VouchedUntil(const LiveRuns& runs, RunId run) const {
  const RunId own = branch.LegAt(tip())->first;
  return runs.Limit(run == own && branch.proven_until ? 0 : own, run);
}

Lsn Holdings::Limit(const LiveRuns& runs, RunId run) const {
  const auto proven = scout.proven().find(run);
  return std::max({VouchedUntil(runs, run), proven == scout.proven().end() ? 0 : proven->second,
                   run == branch.legs.back().run ? branch.proven_until.value_or(0) : 0});
}

LogView LogView::Of(const Holdings& holdings) {
  const Branch& branch = holdings.branch;
  std::map<RunId, Lsn> proven = holdings.scout.proven();
  const RunId last = branch.legs.back().run;
  if (branch.proven_until) {
    proven[last] = std::max(proven[last], *branch.proven_until);
  } else {
    proven.erase(last);
  }
  return {.system_id = branch.layout.system_id,
          .tip = branch.tip,
          .run = branch.LegAt(holdings.tip())->first,
          .pinned = holdings.tip() < branch.pinned_until,
          .foreign = holdings.foreign,
          .lost = holdings.lost,
          .legs = branch.legs,
          .unproven = holdings.unproven,
          .hashed = holdings.hashed,
          .rotten = holdings.rotten,
          .proven = std::move(proven),
          .scouted = holdings.scout.position(),
          .passed_over = holdings.scout.PassedOver(),
          .inventory = Crc32c(AsBytes(branch.inventory)),
          .full = holdings.IsFull()};
}

bool LogView::CanUse(RunId other) const {
  return pinned ? other == run : !foreign.contains(other) && !unproven.contains(other);
}

bool LogView::Includes(RunId of, Lsn until) const {
  Lsn leg_end = tip.point.lsn;
  for (auto leg = legs.rbegin(); leg != legs.rend() && leg_end >= until; ++leg) {
    if (leg->run == of) return true;
    leg_end = std::min(leg_end, leg->from);
  }
  return false;
}

}  // namespace pgdiode
