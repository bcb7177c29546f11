#pragma once

#include "sender/link.h"
#include "tests/sim/fibre.h"

namespace pgdiode::sim {

// What the historians of one sender share: its Link, its memory, and the fibre's rate and losses. It deals
// the packets to each historian's Fibre by their key, as a shared receiver does.
class SharedLink {
 public:
  SharedLink(const Plan& plan, Scheduler& scheduler);

  void Attach(Transmitter& transmitter, const Secret& link_key, Fibre& fibre);
  void Detach(Transmitter& transmitter) { link_.Detach(transmitter); }
  // Call after each step of a historian.
  void WakeForWork();

  LinkModel& model() { return model_; }
  const std::shared_ptr<SymbolPool>& pool() const { return pool_; }

 private:
  Instant Poll();

  Scheduler& scheduler_;
  const std::shared_ptr<SymbolPool> pool_ = std::make_shared<SymbolPool>();
  Link link_;
  LinkModel model_;
  std::map<KeyId, Fibre*> fibres_;
  uint32_t work_ = 0;
  Process process_{"link"};
  Tasks tasks_{scheduler_, process_};
};

}  // namespace pgdiode::sim
