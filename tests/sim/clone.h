#pragma once

#include "tests/sim/sender_host.h"

namespace pgdiode::sim {

// A second plant, with the disks of the first and of its sender as they are now. Its history is no part of
// the Truth, so a mirror that follows it breaks a promise. A clone that is heard alone is the plant for all
// that anyone can tell, so this one is silent while the original is down or paused, and once the link has
// hidden the original for nearly Rivalry::kLinger. While a receiver has yet to name the two, or has lost that
// with its disk, one lost beacon is enough.
class Clone {
 public:
  Clone(World& world, SenderHost& original, const Fibre& originals_fibre, const Receivers& receivers);

  void Stop();

 private:
  void Step();

  World& world_;
  const SenderHost& original_;
  const Fibre& originals_fibre_;
  const Receivers& receivers_;
  FakePlant plant_;
  Fibre fibre_;
  SenderHost sender_;
  std::set<RunId> rivals_;  // The original's runs meanwhile.
  bool copied_ = false;
  std::optional<Tasks> tasks_;
};

}  // namespace pgdiode::sim
