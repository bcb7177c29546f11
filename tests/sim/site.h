#pragma once

#include "tests/sim/clone.h"
#include "tests/sim/mirror_host.h"

namespace pgdiode::sim {

// One historian's installation.
struct Site {
  explicit Site(World& world) : fibre(world, receivers), sender(world, fibre) {
    for (size_t i = 0; i < world.plan.receivers; ++i) {
      hosts.push_back(receivers.emplace_back(std::make_unique<ReceiverHost>(world, i, receivers)).get());
    }
    for (size_t i = 0; i < world.plan.mirrors; ++i) {
      hosts.push_back(mirrors.emplace_back(std::make_unique<MirrorHost>(world, i, receivers, mirrors)).get());
    }
    if (world.plan.second_fibre) fibre.twin = &second_fibre.emplace(world, receivers, 1);
    if (world.plan.spare) hosts.push_back(&spare.emplace(world, fibre, SenderHost::Second{}));
  }

  // Whether the receiver, which must be up, has the plant's word for the run, or the sender can still give
  // it.
  bool Vouchable(const ReceiverHost& host, RunId run) const {
    if (host.receiver()->roll().Vouched(run)) return true;
    if (!sender.up()) return false;
    const Shipyard& yard = sender.sender()->yard();
    return !yard.spool.Held(run).empty() || run == yard.board.Get().log_run;
  }

  Receivers receivers;
  Fibre fibre;
  std::optional<Fibre> second_fibre;
  SenderHost sender;
  std::optional<SenderHost> spare;  // At first. The two take turns.
  Mirrors mirrors;
  std::vector<Host*> hosts{&sender};
  std::optional<Clone> clone;
};

}  // namespace pgdiode::sim
