#include "tests/sim/workload.h"

namespace pgdiode::sim {

Workload::Workload(World& world)
    : bytes_per_second(world.plan.wal_bytes_per_second),
      world_(world),
      dice_(world.plan.seed, 14),
      storm_ends_(world.now() + world.plan.calm + world.plan.storm),
      tasks_(world.scheduler, world.outside) {
  tasks_.Start([this] { return Write(); });
}

// A few segments come quickly, and their commit comes seconds later. False if none is under way.
bool Workload::Import() {
  const uint64_t segment = world_.plan.layout.segment_bytes;
  if (world_.now() >= import_until_) {
    // After the faults they would only slow the run down.
    if (world_.now() > storm_ends_ || !dice_.Percent(100 * Seconds(world_.plan.write_gap) / 3)) return false;
    import_until_ = world_.now() + UpTo(dice_, 12s);
    import_left_ = 2 * segment + dice_.Below(3 * segment);
    world_.plant.Commit();
  }
  const uint64_t bytes = std::min(import_left_, dice_.Below(3 * segment));
  import_left_ -= bytes;
  world_.plant.Import(bytes + 1, 0.02);
  if (dice_.Percent(10)) world_.plant.Checkpoint();
  world_.PlantChanged();
  return true;
}

Instant Workload::Write() {
  const Plan& plan = world_.plan;
  FakePlant& plant = world_.plant;
  const Instant next = world_.now() + (dice_.Percent(1) ? UpTo(dice_, 5s) : UpTo(dice_, 2 * plan.write_gap));
  if (bytes_per_second == 0 || !plant.writable()) return next;
  if (plan.imports && Import()) return next;

  const double mean = bytes_per_second * Seconds(plan.write_gap);
  if (dice_.Percent(2))
    plant.Write(dice_.Below(static_cast<uint64_t>(std::min(3 * bytes_per_second, 300e3))), plan.noise);
  plant.Fill(1 + static_cast<uint64_t>(2 * mean * dice_.Fraction()), OneOf(dice_, {50, 500, 5000}),
             plan.noise);
  if (dice_.Percent(1)) plant.SwitchSegment();
  if (dice_.Percent(10)) plant.Checkpoint();
  world_.PlantChanged();
  return next;
}

}  // namespace pgdiode::sim
