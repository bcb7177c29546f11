#include "tests/sim/shared_link.h"

namespace pgdiode::sim {

SharedLink::SharedLink(const Plan& plan, Scheduler& scheduler)
    : scheduler_(scheduler),
      link_(plan.Budget(), [&scheduler] { return scheduler.now().time_since_epoch() / 100ms; }),
      model_(plan.link, scheduler.now()) {
  tasks_.Start([this] { return Poll(); }, this);
}

void SharedLink::Attach(Transmitter& transmitter, const Secret& link_key, Fibre& fibre) {
  Bytes datagram;
  PacketSealer(link_key, SessionId{}).Seal({PacketType::kBeacon, {}, 0, Bytes(1, 1)}, datagram);
  fibres_[ClaimedKeyTag(datagram).value()] = &fibre;
  link_.Attach(transmitter);
}

void SharedLink::WakeForWork() {
  if (std::exchange(work_, link_.work().count()) != link_.work().count()) scheduler_.Wake(this);
}

Instant SharedLink::Poll() {
  Datagrams batch;
  const Instant next = link_.Poll(scheduler_.now(), batch);
  Datagrams one;
  for (const ByteView datagram : batch.Views()) {
    one.bytes.assign(datagram.begin(), datagram.end());
    one.sizes.assign(1, datagram.size());
    fibres_.at(ClaimedKeyTag(datagram).value())->Send(one);
  }
  return std::min(next, scheduler_.now() + 1s);
}

}  // namespace pgdiode::sim
