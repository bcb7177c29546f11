#pragma once

#include "tests/sim/earshot.h"
#include "tests/sim/operator.h"
#include "tests/sim/workload.h"

namespace pgdiode::sim {

// A whole installation under a workload and under the checkers. The same plan gives the same run.
class Simulation {
 public:
  explicit Simulation(Plan plan, Scheduler* clock = nullptr, SharedLink* link = nullptr);  // As for a World.
  ~Simulation();

  // Each stops early at a violation.
  void RunFor(Duration duration);
  bool RunUntil(const std::function<bool()>& done, Duration limit);
  // Runs the plan's storm, then mends all, and heals.
  void RunPlan();
  // Calls the operator, and requires every mirror to become live and equal to the plant.
  void Heal();

  // Whether every mirror is live, and shows all that the plant has.
  bool CaughtUp() const;
  // Stops all nodes, since they report their counts when they stop.
  RareCounts Finish();
  // Logs what each node holds.
  void LogHoldings() const;

  World world;
  Site site{world};
  Workload workload{world};

  // Of each mirror, while faults came.
  uint64_t samples_open = 0;
  uint64_t samples_closed = 0;
  uint64_t samples_live = 0;

 private:
  void RunTwinStorm();

  std::list<MirrorChecker> checkers_;
  Tasks watch_{world.scheduler, world.outside};
  std::optional<Earshot> earshot_;
};

}  // namespace pgdiode::sim
