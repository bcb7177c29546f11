#pragma once

#include "tests/sim/site.h"

namespace pgdiode::sim {

// Strikes one of two senders or fibres at a time, while the other is sound, for as long as it exists. Mirrors
// must hardly notice: no commit may wait 3 s, none may halt, and no base copy may be sent.
class TwinStorm {
 public:
  TwinStorm(World& world, Site& site);
  TwinStorm(const TwinStorm&) = delete;
  TwinStorm& operator=(const TwinStorm&) = delete;
  ~TwinStorm();

  // Whether one sender works, the other is ready to, and neither owes a copy.
  static bool Ready(const Site& site);

 private:
  Instant Strike();
  void OnSender(SenderHost& host, Duration length);
  void Check();

  World& world_;
  Site& site_;
  Dice dice_;
  const size_t backups_;
  std::optional<Instant> ready_since_;
  Tasks tasks_;
};

}  // namespace pgdiode::sim
