#include "mirror/lost_tail.h"

namespace pgdiode {
namespace {

constexpr Duration kWaitForReceivers = 1s;

// How far the receivers say that readers can have seen the branch's run, if that can be had again.
Lsn Witnessed(const Situation& situation) {
  const LogView& log = situation.log;
  const RunSummary* own = situation.outlook.catalog.Find(log.run);
  if (!own || !Holds(own->held, situation.tip()) || log.foreign.contains(log.run)) return 0;
  Lsn furthest = 0;
  for (const auto& [name, testimony] : situation.outlook.testimonies) {
    if (!testimony) continue;
    const Shown& shown = testimony->first_hand ? testimony->first_hand->served : testimony->shown;
    if (shown.run == log.run) furthest = std::max(furthest, shown.lsn);
  }
  return furthest;
}

}  // namespace

void LostTail::Observe(const Situation& situation, const Health& health) {
  const Outlook& outlook = situation.outlook;
  const LogView& log = situation.log;
  const bool heard = outlook.silent.empty() || situation.now - started_ > kWaitForReceivers;
  if (outlook.answering > 0 && heard) witnessed_ = Witnessed(situation);

  const Beacon::Plant* plant = situation.plant();
  const bool current = plant && outlook.heard->made_after && situation.tip() >= plant->committed;
  if (log.lost) {
    awaits_ = outlook.answering == 0 || Holds(HeldLog(outlook.catalog.runs, log.system_id), *log.lost);
  } else {
    awaits_ = (log.pinned || (situation.tip() < limit_ && !current)) && !health.DeadEnd();
  }
}

}  // namespace pgdiode
