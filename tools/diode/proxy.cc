#include "tools/diode/proxy.h"

#include <nlohmann/json.hpp>

namespace pgdiode::diode {
namespace {

using Fate = LinkModel::Fate;

constexpr size_t kMaxBacklogBytes = 200'000'000;  // Two seconds at 800 Mbit/s.
constexpr size_t kPacketsPerTurn = 128;
constexpr Duration kTurn = 250us;  // The writer lets this much gather, so that it can send in batches.
// After a stall the writer hurries, but only this much: dumping its backlog would overflow the receivers.
constexpr double kCatchUpSpeed = 2;

}  // namespace

Result<std::unique_ptr<Proxy>> Proxy::Start(const ProxyOptions& options) {
  const LinkShape& link = options.link;
  if (link.burst_mean_gap < link.burst_min_gap) {
    return Fail(fmt::format("bursts cannot be {} s apart on average and at least {} s apart",
                            Seconds(link.burst_mean_gap), Seconds(link.burst_min_gap)),
                "lower --burst-min-gap-ms as well");
  }
  if (link.paired_burst_gap < link.paired_burst_min_gap) {
    return Fail("the shortest pause within a pair of bursts is above the longest",
                "raise --paired-burst-gap-ms");
  }
  std::vector<Outlet> outlets;
  for (const Endpoint& to : options.to) {
    if (options.tunnel) {
      outlets.emplace_back(TRY(TunnelEntrance::Open(to)));
    } else {
      outlets.emplace_back(TRY(UdpOutlet::Open(to)));
    }
  }
  UdpInlet inlet = TRY(UdpInlet::Open(options.listen));
  return std::unique_ptr<Proxy>(new Proxy(options, std::move(inlet), std::move(outlets)));
}

Proxy::Proxy(const ProxyOptions& options, UdpInlet inlet, std::vector<Outlet> outlets)
    : options_(options),
      inlet_(std::move(inlet)),
      outlets_(std::move(outlets)),
      destination_dice_(options.link.seed, 3),
      state_(State{LinkModel(options.link, Now()), Mangler(options.mangling, options.link.seed)}) {
  SetCut(options.start_cut);
  SetDelay(options.delay);
  reader_ = StartThread("diode-read", [this](const std::stop_token& stop) { ReadLoop(stop); });
  writer_ = StartThread("diode-write", [this](const std::stop_token& stop) { WriteLoop(stop); });
}

void Proxy::SetCut(bool cut) {
  state_.With([&](State& state) { state.link.SetCut(cut); });
}

void Proxy::BurstNow() {
  const Duration length = options_.link.burst > 0s ? options_.link.burst : LinkShape().burst;
  state_.With([&](State& state) { state.link.BurstNow(Now(), length); });
}

void Proxy::SetDelay(Duration delay) {
  state_.With([&](State& state) {
    state.delay = delay;
    state.longest_delay = std::max(state.longest_delay, delay);
    state.delay_changed = Now();
  });
  arrivals_.Notify();
}

// What the queue and the delay hold is no backlog of the proxy's own.
bool Proxy::HasRoom(const State& state) const {
  const auto delayed = static_cast<size_t>(Seconds(state.longest_delay) * options_.link.rate_mbit * 1e6 / 8);
  return state.in_flight_bytes < kMaxBacklogBytes + options_.link.queue_bytes + delayed;
}

void Proxy::ReadLoop(const std::stop_token& stop) {
  std::vector<Datagram> out;
  const UdpInlet::Handler admit = [&](ByteView payload, Instant arrived) {
    state_.With([&](State& state) {
      // The kernel's time, not ours: packets that waited for this thread did not arrive in a rush.
      const LinkModel::Passage passage = state.link.Send(payload.size(), arrived);
      ++state.packets;
      state.wire_bytes += payload.size() + LinkModel::kFramingBytes;
      ++state.fates[passage.fate];
      if (passage.fate != Fate::kDelivered) return;
      if (!HasRoom(state)) {
        ++state.backlog_drops;
        return;
      }
      out.clear();
      state.mangler.Pass({passage.leaves, Bytes(payload.begin(), payload.end())}, out);
      for (Datagram& datagram : out) {
        state.in_flight_bytes += datagram.bytes.size();
        state.in_flight.emplace_hint(state.in_flight.end(), datagram.due, std::move(datagram.bytes));
      }
    });
  };
  while (!stop.stop_requested()) {
    inlet_.Wait(50ms);
    inlet_.Read(admit);
    arrivals_.Notify();
  }
}

void Proxy::WriteLoop(const std::stop_token& stop) {
  Instant next_turn = Now();
  while (!stop.stop_requested()) {
    std::this_thread::sleep_until(next_turn);
    const uint64_t seen = arrivals_.count();
    const Instant now = Now();
    std::vector<Bytes> due;
    size_t wire_bytes = 0;
    const Instant next_due = state_.With([&](State& state) {
      auto& waiting = state.in_flight;
      while (!waiting.empty() && waiting.begin()->first + state.delay <= now &&
             due.size() < kPacketsPerTurn) {
        auto packet = waiting.extract(waiting.begin());
        const Instant was_due = std::max(packet.key() + state.delay, state.delay_changed);
        state.worst_delay = std::max(state.worst_delay, now - was_due);
        state.in_flight_bytes -= packet.mapped().size();
        wire_bytes += packet.mapped().size() + LinkModel::kFramingBytes;
        due.push_back(std::move(packet.mapped()));
      }
      return waiting.empty() ? now + 1s : waiting.begin()->first + state.delay;
    });
    if (due.empty()) {
      arrivals_.Wait(seen, next_due, stop);
      continue;
    }
    Deliver(due);
    // Oversleeping is made up for, within a limit, or a busy machine would hold us below the line rate.
    next_turn =
        std::max(next_turn, now - 10ms) + WireTime(wire_bytes, kCatchUpSpeed * options_.link.rate_mbit);
    if (next_due > now) next_turn = std::max(next_turn, now + kTurn);
  }
}

void Proxy::Deliver(const std::vector<Bytes>& packets) {
  uint64_t lost = 0;
  uint64_t refused = 0;
  std::vector<ByteView> kept;
  for (Outlet& outlet : outlets_) {
    kept.clear();
    for (const Bytes& packet : packets) {
      if (!destination_dice_.Percent(options_.destination_loss_percent)) kept.emplace_back(packet);
    }
    lost += packets.size() - kept.size();
    if (!std::visit([&](auto& way) { return way.Send(kept); }, outlet)) refused += kept.size();  // At most.
  }
  state_.With([&](State& state) {
    state.destination_drops += lost;
    state.send_drops += refused;
  });
}

nlohmann::json Proxy::Stats() {
  const uint64_t overflows = inlet_.overflows();
  return state_.With([&](State& state) -> nlohmann::json {
    const Mangler::Counts& mangled = state.mangler.counts();
    std::vector<double> burst_times;
    for (const Instant start : state.link.LatestBurstsBy(Now()))
      burst_times.push_back(Seconds(start - Instant()));
    return {{"pid", getpid()},
            {"cut", state.link.cut()},
            {"delay_ms", std::chrono::round<std::chrono::milliseconds>(state.delay).count()},
            {"packets", state.packets},
            {"wire_bytes", state.wire_bytes},
            {"delivered", state.fates[Fate::kDelivered] - state.backlog_drops},
            {"bursts", state.link.BurstsBy(Now())},
            {"latest_bursts", burst_times},
            {"worst_delay_ms", Seconds(state.worst_delay) * 1000},
            {"own_drops", overflows + state.backlog_drops + state.send_drops},
            {"drops",
             {{"random", state.fates[Fate::kRandomLoss]},
              {"burst", state.fates[Fate::kBurst]},
              {"outage", state.fates[Fate::kOutage]},
              {"queue", state.fates[Fate::kQueueFull]},
              {"oversize", state.fates[Fate::kOversize]},
              {"destination", state.destination_drops},
              {"socket", overflows},
              {"backlog", state.backlog_drops},
              {"send", state.send_drops}}},
            {"mangled",
             {{"reordered", mangled.reordered},
              {"duplicated", mangled.duplicated},
              {"damaged", mangled.damaged},
              {"truncated", mangled.truncated},
              {"replayed", mangled.replayed}}}};
  });
}

}  // namespace pgdiode::diode
