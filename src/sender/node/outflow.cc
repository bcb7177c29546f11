#include "sender/node/outflow.h"

#include <sys/prctl.h>

#include "base/reserved_core.h"

namespace pgdiode {
namespace {

constexpr Duration kFailureMemory = 1s;
constexpr Duration kLongestSpin = 1ms;
constexpr Duration kProbeInterval = 150ms;
constexpr Duration kLongestRefusal = 500ms;
constexpr Duration kRefusalMemory = 1min;
// A port that is behind the others may hold them up for this long at once, and for a fiftieth of the time.
constexpr Duration kLongestWait = 20ms;
constexpr int kTimePerWait = 50;
constexpr size_t kMostBatchBytes = 128 << 10;  // More than the pacer lets go at once.

// The first key in which two [link] tables differ, if any. Both have as many addresses.
const char* Difference(const LinkBudget& a, const LinkBudget& b) {
  if (a.bytes_per_second != b.bytes_per_second) return "link.rate_mbit";
  if (a.loss != b.loss) return "link.loss_percent";
  if (a.burst != b.burst) return "link.burst_ms";
  return a.max_payload != b.max_payload ? "link.max_payload_bytes" : nullptr;
}

}  // namespace

Outflow::Outflow(const LinkBudget& budget, std::vector<UdpOutlet> outlets)
    : link_(budget),
      ports_(PortsOf(std::move(outlets))),
      thread_(StartThread("link", [this](const std::stop_token& stop) { Transmit(stop); })) {}

std::vector<Outflow::Port> Outflow::PortsOf(std::vector<UdpOutlet> outlets) {
  std::vector<Port> ports;
  ports.reserve(outlets.size());
  for (UdpOutlet& outlet : outlets) ports.push_back({std::move(outlet)});
  return ports;
}

// The quickest port sets the pace. One that cannot keep up with it loses packets, which repair makes good.
void Outflow::Send(std::span<const ByteView> datagrams, const std::stop_token& stop) {
  if (datagrams.empty()) return;
  for (Port& port : ports_) std::tie(port.unsent, port.failed) = std::pair(datagrams, false);
  while (!stop.stop_requested()) {
    bool moved = false;
    for (Port& port : ports_) {
      const size_t offered = port.unsent.size();
      Note(port, port.outlet.Offer(port.unsent));
      moved |= !port.failed && (port.unsent.empty() || port.unsent.size() < offered);
    }
    const bool taken =
        std::ranges::any_of(ports_, [](const Port& port) { return port.unsent.empty() && !port.failed; });
    const Instant now = Now();
    refused_since_ = moved ? Instant::max() : std::min(refused_since_.load(), now);
    if (!moved) refused_at_ = now;
    std::vector<const UdpOutlet*> full;
    Duration patience = kLongestWait;
    for (Port& port : ports_) {
      if (port.unsent.empty()) continue;
      port.paid_at = std::max(port.paid_at, now - kTimePerWait * kLongestWait);
      const Duration earned = (now - port.paid_at) / kTimePerWait;
      if (taken && earned < 1ms) {
        port.unsent = {};
        Note(port, Fail(fmt::format("the port for {} cannot keep up, and loses packets", port.outlet.name()),
                        "check its speed and its flow control"));
        continue;
      }
      if (taken) patience = std::min(patience, earned);
      full.push_back(&port.outlet);
    }
    if (full.empty()) return;
    UdpOutlet::Wait(full, patience);
    const Duration waited = std::min(Now() - now, patience);
    for (Port& port : ports_) port.paid_at += taken && !port.unsent.empty() ? kTimePerWait * waited : 0s;
  }
}

void Outflow::Note(Port& port, const Result<>& sent) {
  if (sent) return;
  port.failed = true;
  ++send_errors_;
  if (Outcome()) failure_.Set(sent);
  failed_at_ = Now();
}

void Outflow::Transmit(const std::stop_token& stop) {
  prctl(PR_SET_TIMERSLACK, 10'000);  // The pacer's bucket fills in 600 us at 800 Mbit/s.
  const bool has_own_core = UseReservedCore();
  Datagrams batch;
  std::vector<ByteView> views;
  batch.bytes.reserve(kMostBatchBytes);
  batch.sizes.reserve(kMostBatchBytes / kPacketOverhead);
  views.reserve(batch.sizes.capacity());
  const std::stop_callback on_stop(stop, [this] {
    stopping_.Ring();
    link_.work().Ring();
  });
  for (Instant next = Instant::max();;) {
    const uint32_t seen = link_.work().count();
    if (stop.stop_requested()) return;
    const Instant woke = Now();
    const Instant due = std::min(woke, std::exchange(next, link_.Poll(woke, batch)));
    batch.ListIn(views);
    Send(views, stop);
    const Instant sent = Now();
    if (!batch.sizes.empty()) link_.NoteSent(sent);
    passes_.Note(sent - due, sent);
    batch.Clear();
    if (link_.full()) {
      // The pacer lets 64 kB go at once, so a thread that a busy machine wakes 2 ms late sends 250 Mbit/s.
      const bool should_spin = link_.starved() && has_own_core && next - Now() < kLongestSpin;
      if (should_spin && SpinOnReservedCore([next] { return Now() >= next; })) continue;
      // Waking for each new frame would break a full link's batches into ever more, and smaller, ones.
      stopping_.Wait(0, next);
    } else {
      link_.work().Wait(seen, std::min(next, Now() + 1s));
    }
  }
}

Result<> Outflow::Outcome() const {
  return Now() - failed_at_.load() < kFailureMemory ? failure_.Get() : Result<>();
}

Result<> Outflow::WayOut() const {
  TRY(probe_.With([&](Probe& probe) {
    if (Now() < probe.due) return probe.outcome;
    probe.due = Now() + kProbeInterval;
    for (const Port& port : ports_) {
      if (probe.outcome = port.outlet.Probe(); probe.outcome) break;
    }
    return probe.outcome;
  }));
  const Instant last = refused_at_;
  if (last - kLongestRefusal < refused_since_.load() || Now() - last > kRefusalMemory) return {};
  return Fail("no port of this sender takes its packets", "check its firewall, and the ports' flow control");
}

Result<Outflow*> Outflows::For(const Path& file, const SenderConfig& config) {
  // Two names for one address are still one fibre.
  std::set<std::string> addresses;
  for (const Endpoint& to : config.to) {
    const Address address = TRY(Address::Resolve(to));
    addresses.emplace(reinterpret_cast<const char*>(address.get()), address.size);
  }
  const LinkBudget& budget = config.settings.budget;
  Release(file);  // Its node is down, and the file may have changed.
  const std::lock_guard lock(mutex_);
  for (Fibre& fibre : fibres_) {
    if (std::ranges::find_first_of(addresses, fibre.addresses) == addresses.end()) continue;
    if (const char* key = addresses != fibre.addresses ? "link.to" : Difference(budget, fibre.budget)) {
      return Fail(Error{fmt::format("{} and {} send to the same address, and differ in {}",
                                    fibre.files.begin()->string(), file.string(), key),
                        "give historians on one fibre the same [link] table, with the whole fibre's rate",
                        kDisagreement});
    }
    fibre.files.insert(file);
    return fibre.outflow.get();
  }
  std::vector<UdpOutlet> outlets;
  for (const Endpoint& to : config.to) outlets.push_back(TRY(UdpOutlet::Open(to)));
  fibres_.push_back({addresses, budget, {file}, std::make_unique<Outflow>(budget, std::move(outlets))});
  return fibres_.back().outflow.get();
}

void Outflows::Release(const Path& file) {
  const std::lock_guard lock(mutex_);
  for (Fibre& fibre : fibres_) fibre.files.erase(file);
  fibres_.remove_if([](const Fibre& fibre) { return fibre.files.empty(); });
}

}  // namespace pgdiode
