#pragma once

#include "tests/fakes/memory_disk.h"
#include "tests/sim/world.h"

namespace pgdiode::sim {

// A machine with a disk, a clock and one pgdiode process, which a service manager starts again when it ends.
class Host {
 public:
  static constexpr const char* kDataDir = "/data";

  Host(World& world, std::string name);
  virtual ~Host() = default;

  const std::string& name() const { return process_.name; }
  bool up() const { return up_; }
  bool paused() const { return world_.now() < process_.paused_until; }
  WallTime wall() const { return WallAt(world_.now()); }
  MemoryDisk& disk() { return disk_; }

  void Kill(Duration down_for);
  void CutPower(Duration down_for);
  void Pause(Duration duration) { process_.paused_until = world_.now() + duration; }
  // Returns what puts the disk back as it is now. Call that while the host is down.
  virtual std::function<void()> SnapshotDisk();
  virtual void Rot(uint64_t bits);
  // Starts or wakes it at once, and mends its disk, clock and network.
  void Mend();

  Duration clock_error{};
  Instant isolated_until;  // From the corporate network, or one of two senders from the plant.
  uint64_t kills = 0;
  uint64_t disk_losses = 0;  // How often its state has been lost, or swapped for an older one.

  bool disk_misreads = false;  // It has been known to return other than what was synced.
  bool disk_ailed = false;     // It has been full, or has failed calls.

 protected:
  virtual Result<> Boot() = 0;
  virtual void Halt() = 0;
  virtual void AfterStep() {}
  virtual void LoseUnsynced();

  WallTime WallAt(Instant at) const {
    return WallTime(500'000h + at.time_since_epoch() + clock_error + lasting_error_);
  }
  World& world() const { return world_; }
  Instant now() const { return world_.now(); }
  Process& process() { return process_; }
  void CheckQuota(uint64_t quota);

  Duration lasting_error_{};  // Of the clock. Nothing mends it.

 private:
  Instant Supervise();

  World& world_;
  MemoryDisk disk_;
  Process process_;
  bool up_ = false;
  Instant start_at_;
  Tasks supervisor_;
};

}  // namespace pgdiode::sim
