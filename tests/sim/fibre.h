#pragma once

#include "base/datagrams.h"
#include "tests/sim/receiver_host.h"
#include "tests/sim/wire_checker.h"

namespace pgdiode::sim {

// The diode: one link, then a splitter to the receivers that have a fibre.
class Fibre {
 public:
  Fibre(World& world, const Receivers& receivers, size_t number = 0);

  void Send(const Datagrams& datagrams);

  LinkModel& link() { return link_; }
  const WireChecker& checker() const { return checker_; }

  Fibre* twin = nullptr;  // It is sent the same.
  Instant cut_until;
  Instant delayed_until;  // Until then, packets take `delay` longer. None is overtaken for that.
  Duration delay{};
  Instant lossy_until;  // Until then, each receiver loses `extra_loss_percent` more.
  double extra_loss_percent = 0;
  Instant forged_until;  // Until then, someone who has the link key, but not the signing key, adds packets.
  std::function<bool(const Packet&)> drop;

 private:
  void Forge(Packet packet, std::vector<Datagram>& out);
  void ForgeFrame(const Packet& first, std::vector<Datagram>& out);

  World& world_;
  const Receivers& receivers_;
  const size_t number_;
  Dice dice_;
  LinkModel own_link_;
  LinkModel& link_;
  Mangler mangler_;
  WireChecker checker_;
  PacketSealer forger_;
  const Signer forged_signer_{"plant", Secret(Bytes(Secret::kSize, 3))};
  Instant last_leaves_;
  std::vector<Bytes> delivered_beacons_;
};

}  // namespace pgdiode::sim
