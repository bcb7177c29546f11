#pragma once

#include "tests/sim/world.h"

namespace pgdiode::sim {

// Writes to the plant at the plan's mean rate: small commits, now and then a record larger than a frame or a
// WAL segment, segment switches, checkpoints and idle spells. If the plan says so, imports too.
class Workload {
 public:
  explicit Workload(World& world);

  double bytes_per_second;

 private:
  Instant Write();
  bool Import();

  World& world_;
  Dice dice_;
  Instant storm_ends_;
  Instant import_until_;
  uint64_t import_left_ = 0;
  Tasks tasks_;
};

}  // namespace pgdiode::sim
