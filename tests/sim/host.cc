#include "tests/sim/host.h"

#include <spdlog/spdlog.h>

namespace pgdiode::sim {

Host::Host(World& world, std::string name)
    : world_(world),
      disk_(world.dice.Below(UINT64_MAX)),
      process_{std::move(name)},
      supervisor_(world.scheduler, process_) {
  process_.after_step = [this] {
    if (disk_.dead()) {
      ++world_.rare[Rare::kPowerCutInMidStep];
      CutPower(50ms + UpTo(world_.dice, 2s));
    }
    if (up_) AfterStep();
  };
  supervisor_.Start([this] { return Supervise(); }, &start_at_);
}

Instant Host::Supervise() {
  if (up_) return Scheduler::kNever;
  if (now() < start_at_) return start_at_;
  auto booted = disk_.MakeDirectories(kDataDir);
  if (booted) booted = Boot();
  up_ = booted.has_value();
  spdlog::info("{}", up_ ? "started" : "cannot start: " + booted.error().Text());
  return now() + 500ms;
}

void Host::Kill(Duration down_for) {
  if (std::exchange(up_, false)) Halt();
  ++kills;
  process_.paused_until = {};
  start_at_ = now() + down_for;
  world_.scheduler.Wake(&start_at_);
}

void Host::CutPower(Duration down_for) {
  spdlog::info("{} loses power", name());
  Kill(down_for);
  LoseUnsynced();
}

void Host::LoseUnsynced() {
  disk_.CutPower(world_.dice.Percent(70) ? MemoryDisk::Unsynced::kTorn : MemoryDisk::Unsynced::kForgotten);
}

std::function<void()> Host::SnapshotDisk() {
  return [this, image = disk_.Snapshot()] {
    disk_.Restore(image);
    ++disk_losses;
  };
}

void Host::Rot(uint64_t bits) {
  for (; bits > 0; --bits) disk_.FlipRandomBit();
  disk_misreads = true;
}

void Host::Mend() {
  disk_.SetFaults({});
  clock_error = {};
  isolated_until = process_.paused_until = {};
  start_at_ = std::min(start_at_, now() + 20ms);
  world_.scheduler.Wake(&start_at_);
}

void Host::CheckQuota(uint64_t quota) {
  // The check visits every file, and a run of days has thousands.
  if (quota >= Plan::kAmpleQuota) return;
  if (const uint64_t used = disk_.used(); used > quota)
    world_.Violation("over quota: {} bytes are used after eviction, and the quota is {}", used, quota);
}

}  // namespace pgdiode::sim
