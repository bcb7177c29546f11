#include "receiver/plant_history.h"

namespace pgdiode {

// A sender that was restored with its plant knows of no fork, and a clock that was once ahead dates a run
// after one. But in both cases the plant's WAL ends before WAL that it had sent earlier.
void PlantHistory::Note(const Beacon& beacon, const std::vector<RunSummary>& logs) {
  run_ = beacon.run;
  forked_at_ = beacon.forked_at;
  if (!beacon.plant) return;
  const Beacon::Plant& plant = *beacon.plant;
  const bool restarted = streamed_ && streamed_->life != plant.life;
  std::map<RunId, WallTime> overshot;
  for (const RunSummary& log : logs) {
    if (log.run == beacon.run || log.held.empty()) continue;
    const Lsn end = log.held.rbegin()->upper();
    const auto known = overshot_.find(log.run);
    // Frames overtake beacons, and so does an import.
    const bool earlier =
        restarted || log.run == beacon.left.run || log.facts.time < beacon.time - plant.silence;
    if (known == overshot_.end()) {
      if (earlier && end > plant.flushed) overshot[log.run] = streamed_ ? streamed_->forked_at : WallTime();
      continue;
    }
    // A sender that has the run's end and has found no fork since shows that it was a clone that spoke.
    const bool continued = end <= plant.flushed && plant.sample.run == log.run &&
                           Holds(plant.sample.held, end - 1) && beacon.forked_at == known->second;
    if (!continued) overshot.insert(*known);
  }
  overshot_ = std::move(overshot);
  streamed_ = {plant.system_id, plant.life, beacon.forked_at};
}

bool PlantHistory::Abandoned(RunId run, const RunFacts& facts) const {
  return run != run_ && (facts.time < forked_at_ || overshot_.contains(run) ||
                         (streamed_ && facts.system_id != streamed_->system_id));
}

}  // namespace pgdiode
