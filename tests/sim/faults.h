#pragma once

#include "tests/sim/site.h"

namespace pgdiode::sim {

// Inflicts the plan's kinds of fault, at random times and on random hosts, for as long as it exists. Its end
// mends everything that can be mended.
class Storm {
 public:
  Storm(World& world, Site& site);
  Storm(const Storm&) = delete;
  Storm& operator=(const Storm&) = delete;
  ~Storm();

 private:
  Instant Step();
  void Later(Duration delay, std::function<void()> action);
  Duration AWhile();
  void TakeSnapshots();
  void LongOutage();
  void Maintain();
  void RestoreSite();
  void OnLink(Fault fault);
  void OnHost(Fault fault, size_t index);
  void OnStandby(Fault fault);
  void OnPlant(Fault fault);
  void SwapDisk(size_t index, size_t snapshot);
  void RestartPlantIn(Duration delay, std::function<void()> how);

  struct Snapshot {
    FakePlant::Image plant;
    std::vector<std::function<void()>> disks;  // By host.
  };

  World& world_;
  Site& site_;
  Dice dice_;
  std::vector<Snapshot> snapshots_;  // The first is of empty disks.
  std::multimap<Instant, std::function<void()>> later_;
  Instant next_fault_;
  std::vector<Frame> media_;
  Tasks tasks_;
};

}  // namespace pgdiode::sim
