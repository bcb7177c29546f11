#include "mirror/holdings.h"

namespace pgdiode {

LogView LogView::Of(const Holdings& holdings) {
  const Branch& branch = holdings.branch;
  return {.system_id = branch.layout.system_id,
          .tip = branch.tip,
          .run = branch.LegAt(holdings.tip())->first,
          .pinned = holdings.tip() < branch.pinned_until,
          .foreign = holdings.foreign,
          .lost = holdings.lost,
          .legs = branch.legs,
          .unproven = holdings.unproven,
          .hashed = holdings.hashed,
          .rotten = holdings.rotten};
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
