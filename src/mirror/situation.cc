#include "mirror/situation.h"

namespace pgdiode {

Intervals Situation::Offered() const {
  std::vector<RunSummary> runs = outlook.catalog.runs;
  std::erase_if(runs, [&](const RunSummary& run) { return !CanUse(run.run); });
  return HeldLog(runs, log.system_id);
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
