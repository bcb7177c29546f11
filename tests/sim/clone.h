#pragma once

#include "tests/sim/sender_host.h"

namespace pgdiode::sim {

// A second plant, with the disks of the first and of its sender as they are now. Its history is no part of
// the Truth, so a mirror that follows it breaks a promise. It shares the faults of the original's fibre, and
// no others.
class Clone {
 public:
  Clone(World& world, SenderHost& original, const Fibre& originals_fibre, const Receivers& receivers);

  // It must have started.
  Sender& sender() const { return *sender_.sender(); }
  void Stop();

 private:
  void Step();

  World& world_;
  const SenderHost& original_;
  const Fibre& originals_fibre_;
  FakePlant plant_;
  Fibre fibre_;
  SenderHost sender_;
  std::set<RunId> rivals_;  // The original's runs meanwhile.
  bool copied_ = false;
  std::optional<Tasks> tasks_;
};

}  // namespace pgdiode::sim
