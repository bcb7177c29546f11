#include "tests/sim/clone.h"

namespace pgdiode::sim {

Clone::Clone(World& world, SenderHost& original, const Fibre& originals_fibre, const Receivers& receivers)
    : world_(world),
      original_(original),
      originals_fibre_(originals_fibre),
      plant_(world.plant),
      fibre_(world, receivers),
      sender_(world, fibre_, plant_),
      tasks_(std::in_place, world.scheduler, world.outside) {
  sender_.disk().Restore(original.disk().Snapshot());
  sender_.clock_error = world.plan.clones_clock_error;
  if (!world.plan.clone_has_memory || !plant_.writable()) plant_.PartLives();
  if (!plant_.writable()) plant_.Start();
  plant_.Write(777, 1);
  world.truth.clone = &plant_;
  tasks_->Every(50ms, [this] { Step(); });
}

void Clone::Step() {
  plant_.Fill(1 + static_cast<uint64_t>(world_.plan.wal_bytes_per_second / 20));
  world_.scheduler.Wake(&plant_);
  if (sender_.up()) world_.truth.disowned.insert(sender_.sender()->yard().board.Get().log_run);
  if (sender_.Obtainable() && !std::exchange(copied_, true)) sender_.sender()->RequestCopy();
  if (original_.Obtainable()) rivals_.insert(original_.sender()->yard().board.Get().log_run);
  const Fibre& other = originals_fibre_;
  std::tie(fibre_.cut_until, fibre_.delayed_until, fibre_.delay, fibre_.lossy_until,
           fibre_.extra_loss_percent) = std::tie(other.cut_until, other.delayed_until, other.delay,
                                                 other.lossy_until, other.extra_loss_percent);
}

void Clone::Stop() {
  sender_.Kill(24h);
  tasks_.emplace(world_.scheduler, world_.outside);
  // By then the plant has had time to name what its spool holds.
  tasks_->Start([this, until = world_.now() + 20s] {
    if (const Sender* sender = original_.sender()) {
      for (const RunId run : rivals_) {
        if (sender->yard().spool.Held(run).empty() && run != sender->yard().board.Get().log_run)
          world_.truth.disowned.insert(run);
      }
    }
    return world_.now() < until ? world_.now() + 1s : Scheduler::kNever;
  });
}

}  // namespace pgdiode::sim
