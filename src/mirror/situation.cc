#include "mirror/situation.h"

namespace pgdiode {

Intervals Situation::Offered() const {
  std::vector<RunSummary> runs = outlook.catalog.runs;
  std::ranges::copy_if(outlook.withheld, std::back_inserter(runs),
                       [&](const RunSummary& run) { return log.proven.contains(run.run); });
  std::erase_if(runs, [&](const RunSummary& run) { return !CanUse(run.run); });
  for (RunSummary& run : runs) {
    if (log.proven.contains(run.run) && outlook.shunned.contains(run.run))
      run.held &= Interval(0, log.proven.at(run.run));
  }
  return HeldLog(runs, log.system_id);
}

bool Situation::MayProve(const Intervals& vouched) const {
  std::vector<RunSummary> runs = outlook.withheld;
  if (const RunSummary* own = outlook.catalog.Find(log.run); own && log.proven.contains(log.run))
    runs.push_back(*own);
  std::erase_if(runs,
                [&](const RunSummary& run) { return !CanUse(run.run) || log.passed_over.contains(run.run); });
  const Lsn from = std::max(tip(), log.scouted);
  const Lsn reach = ReachFrom(HeldLog(runs, log.system_id), from);
  return reach > tip() && intersects(vouched, Interval(from, reach + 1));
}

const Beacon::Plant* Situation::plant() const {
  if (!outlook.heard) return nullptr;
  const auto& plant = outlook.heard->beacon.plant;
  return plant && plant->system_id == log.system_id ? &*plant : nullptr;
}

bool Situation::OnBranch() const {
  return plant() &&
         (outlook.heard->beacon.run == log.run ||
          (outlook.plants == Plants::kOne && Compare(plant()->cut, log.tip.point) == Kinship::kSame));
}

}  // namespace pgdiode
