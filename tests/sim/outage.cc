#include "tests/sim/outage.h"

#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

constexpr double kFrameSymbols = 50;  // As at peak, so that parity costs what it does there.
constexpr Duration kCheckpointGap = 60s;

struct Totals {
  uint64_t log, live, repair, sender_read, receiver_read;

  explicit Totals(Simulation& simulation) {
    const auto counters = simulation.site.sender.sender()->transmitter().counters();
    log = simulation.world.plant.flushed();
    live = counters.live_bytes;
    repair = counters.repair_bytes;
    sender_read = simulation.site.sender.disk().bytes_read();
    receiver_read = simulation.site.receivers[0]->disk().bytes_read();
  }
};

}  // namespace

Outage::Measured Outage::Run() const {
  Dice dice(seed, 15);
  const Duration before = 20s + FromSeconds(Seconds(length) * history * (0.5 + dice.Fraction()));
  Measured measured{.slowed = std::max(1.0, log_mb_per_s * Seconds(before + 2 * length) / megabytes)};
  const double rate = log_mb_per_s * 1e6 / measured.slowed;
  const auto quota = [&](double lengths) {
    return lengths > 0 ? static_cast<uint64_t>(rate * Seconds(length) * lengths) : Plan::kAmpleQuota;
  };
  Plan plan{.seed = seed,
            .link = {.seed = seed, .rate_mbit = link_mbit / measured.slowed},
            .receivers = 1,
            .mirrors = 1,
            .sender_quota = quota(sender_keeps),
            .receiver_quota = quota(receiver_keeps)};
  if (measured.slowed > 30) plan.link.max_payload = kMinSymbolSize + kPacketOverhead;
  const double write_bytes = kFrameSymbols * static_cast<double>(plan.link.max_payload - kPacketOverhead);

  Simulation simulation(plan);
  World& world = simulation.world;
  simulation.RunUntil([&] { return simulation.CaughtUp(); }, 10min);
  Tasks load(world.scheduler, world.outside);
  load.Start([&] {
    // The log is noise, so it packs to its own size. It triples for a second after each checkpoint.
    const double pace = world.now().time_since_epoch() % kCheckpointGap < 1s ? 2.9 : 0.97;
    const Lsn from = world.plant.flushed();
    const Lsn to = world.plant.Fill(static_cast<uint64_t>(write_bytes * (0.5 + dice.Fraction())), 8000, 1);
    world.PlantChanged();
    return world.now() + FromSeconds(static_cast<double>(to - from) / (rate * pace));
  });
  simulation.RunFor(before);
  simulation.site.fibre.cut_until = world.now() + length;
  simulation.RunFor(length);

  const Instant mended = world.now();
  const Totals start(simulation);
  const MirrorHost& mirror = *simulation.site.mirrors[0];
  if (simulation.RunUntil([&] { return mirror.Visible() && mirror.Visible()->lsn >= start.log; },
                          FromSeconds(Seconds(length) * give_up_after))) {
    measured.healed = world.now() - mended;
  }
  const Totals end(simulation);
  const auto per_byte = [&](uint64_t Totals::*field) {
    return static_cast<double>(end.*field - start.*field) / static_cast<double>(end.log - start.log);
  };
  measured.live_sent = per_byte(&Totals::live);
  measured.repair_sent = per_byte(&Totals::repair);
  measured.sender_read = per_byte(&Totals::sender_read);
  measured.receiver_read = per_byte(&Totals::receiver_read);
  measured.violation = world.violation;
  return measured;
}

}  // namespace pgdiode::sim
