// The test diode: carries UDP one way through a LinkModel and a Mangler.
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <variant>

#include "base/net/udp.h"
#include "base/thread.h"
#include "tools/diode/mangler.h"
#include "tools/diode/tunnel.h"

namespace pgdiode::diode {

struct ProxyOptions {
  Endpoint listen;
  std::vector<Endpoint> to;
  LinkShape link;
  Mangling mangling;
  double destination_loss_percent = 0;  // Further random loss, drawn for each destination apart.
  Duration delay{};
  bool start_cut = false;
  bool tunnel = false;  // Each of `to` is reached through its StartTunnelExit().
};

// One thread drains the socket and decides each packet's fate. Another sends what is due.
class Proxy {
 public:
  static Result<std::unique_ptr<Proxy>> Start(const ProxyOptions& options);

  void SetCut(bool cut);
  void BurstNow();
  // Applies to the packets in flight too, so that a change loses none and keeps their order.
  void SetDelay(Duration delay);

  // The fields are listed in docs/internals/lab.md.
  nlohmann::json Stats();
  const UdpInlet& inlet() const { return inlet_; }

 private:
  struct State {
    LinkModel link;
    Mangler mangler;
    std::multimap<Instant, Bytes> in_flight;
    size_t in_flight_bytes = 0;
    Duration delay{};
    Duration longest_delay{};
    Instant delay_changed;
    std::map<LinkModel::Fate, uint64_t> fates;
    uint64_t packets = 0;
    uint64_t wire_bytes = 0;
    uint64_t destination_drops = 0;
    uint64_t backlog_drops = 0;
    uint64_t send_drops = 0;
    Duration worst_delay{};
  };

  using Outlet = std::variant<UdpOutlet, TunnelEntrance>;

  Proxy(const ProxyOptions& options, UdpInlet inlet, std::vector<Outlet> outlets);
  bool HasRoom(const State& state) const;
  void ReadLoop(const std::stop_token& stop);
  void WriteLoop(const std::stop_token& stop);
  void Deliver(const std::vector<Bytes>& packets);

  const ProxyOptions options_;
  UdpInlet inlet_;
  std::vector<Outlet> outlets_;
  Dice destination_dice_;
  Guarded<State> state_;
  Signal arrivals_;
  std::jthread reader_;
  std::jthread writer_;
};

}  // namespace pgdiode::diode
