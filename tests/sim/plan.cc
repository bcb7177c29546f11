#include "tests/sim/plan.h"

#include "sender/link.h"

namespace pgdiode::sim {

Plan Plan::FromSeed(uint64_t seed, double clones_percent) {
  Dice dice(seed, 11);
  Plan plan{.seed = seed};
  plan.link = {.seed = seed,
               .rate_mbit = OneOf(dice, {4.0, 10.0, 50.0, 800.0}),
               .max_payload = OneOf<size_t>(dice, {702, 702, 1000, 1472}),
               .loss_percent = OneOf(dice, {0.0, 2.0, 2.0, 5.0}),
               .burst = OneOf<Duration>(dice, {0ms, 100ms, 300ms, 300ms}),
               .burst_mean_gap = OneOf<Duration>(dice, {3s, 10s}),
               .paired_burst_percent = OneOf(dice, {0.0, 50.0}),
               .drop_first = OneOf<uint64_t>(dice, {0, 0, 0, 300})};
  if (dice.Percent(30)) {
    plan.mangling = {.reorder_percent = 5,
                     .duplicate_percent = 5,
                     .damage_percent = 1,
                     .truncate_percent = 1,
                     .replay_percent = 2};
  }

  plan.receivers = 1 + dice.Below(3);
  plan.receivers_without_fibre = plan.receivers > 1 && dice.Percent(25) ? 1 : 0;
  plan.mirrors = 1 + dice.Below(2);
  plan.siblings = dice.Percent(50);
  plan.channel_delay = OneOf<Duration>(dice, {1ms, 1ms, 30ms});
  // A spool holds at least 16 segments, and the smallest segment is one whole frame.
  const FrameLimits limits = Planner(plan.Budget(), 0).limits();
  const uint64_t least_quota = uint64_t{16} * limits.segment_symbols * limits.symbol_size;
  plan.sender_quota = least_quota * OneOf(dice, {1, 1, 2, 100});
  plan.receiver_quota = std::max(least_quota * OneOf(dice, {1, 2, 100}), plan.sender_quota);

  plan.layout.page_bytes = OneOf(dice, {512, 1024, 8192});
  plan.layout.segment_bytes = OneOf(dice, {16, 64, 64, 256}) << 10;
  plan.copy_bytes = OneOf<uint64_t>(dice, {2'000, 30'000, 200'000});
  if (plan.sender_quota == least_quota && plan.receiver_quota > 2 * least_quota && dice.Percent(10))
    plan.copy_bytes = least_quota * 5 / 4;
  plan.copy_interval = OneOf<Duration>(dice, {0s, 0s, 0s, 15s});
  plan.pieces = seed % 4 != 0;
  plan.sibling_piece_time = seed % 2 != 0 ? 200ms : 0ms;

  plan.wal_bytes_per_second = OneOf(dice, {500.0, 10e3, 40e3, 100e3});
  plan.write_gap = OneOf<Duration>(dice, {100ms, 300ms, 1s});
  plan.noise = OneOf(dice, {0.02, 0.3, 1.0, 1.0});
  plan.idle_after_storm = dice.Percent(50);

  // Each seed leaves out most kinds of fault, so that the rest meet each other often.
  plan.storm = OneOf<Duration>(dice, {10s, 20s, 30s});
  plan.fault_gap = OneOf<Duration>(dice, {700ms, 1500ms, 3s});
  const double share = OneOf(dice, {15.0, 30.0, 70.0});
  for (int fault = 0; fault < static_cast<int>(Fault::kCount); ++fault) {
    if (dice.Percent(share)) plan.faults.push_back(static_cast<Fault>(fault));
  }
  plan.long_outage = plan.sender_quota == least_quota && dice.Percent(15);
  // In all, half of the seeds have faults from the start.
  plan.calm = plan.long_outage || dice.Percent(46) ? 6s : 0s;
  plan.imports = dice.Percent(30);
  if (plan.imports && dice.Percent(50)) plan.faults.push_back(Fault::kPlantRestored);
  plan.clone = plan.calm > 0s && !plan.long_outage && dice.Percent(clones_percent);
  // With another history, the original could not be told from the clone.
  if (plan.clone) {
    plan.cloned_at = OneOf<Duration>(dice, {100ms, 3s, 3s});
    plan.clones_clock_error = OneOf<Duration>(dice, {0s, 0s, 0s, 8s, 3h}) * OneOf(dice, {-1, 1});
    Dice more(seed, 16);
    plan.clone_has_memory = more.Percent(30);
    if (more.Percent(40)) plan.cloned_at = plan.calm + UpTo(more, plan.storm / 2);
    std::erase_if(plan.faults,
                  [](Fault fault) { return fault == Fault::kFailover || fault == Fault::kPlantRestored; });
  }
  if (Dice more(seed, 19); more.Percent(40))
    plan.maintenance = OneOf(more, {Maintenance::kUpdate, Maintenance::kRebuild});
  return plan;
}

Plan Plan::WithTwins(uint64_t seed) {
  Plan plan = FromSeed(seed, 0);
  Dice dice(seed, 18);
  plan.spare = true;
  plan.spares_clock_error = OneOf<Duration>(dice, {0ms, 0ms, 30ms, 300ms, 900ms}) * OneOf(dice, {-1, 1});
  plan.second_fibre = dice.Percent(50);
  // Lag is judged, so the link keeps to its budget and has room, and no spool is tiny.
  plan.link.rate_mbit = std::max(plan.link.rate_mbit, 50.0);
  plan.link.paired_burst_percent = 0;
  plan.mangling.damage_percent = plan.mangling.truncate_percent = 0;
  plan.sender_quota = plan.receiver_quota = 1 << 30;
  plan.copy_interval = plan.calm = {};
  plan.long_outage = plan.imports = false;
  // The Truth knows what one sender can lose with its disk, slot or history, and not what two can.
  std::erase_if(plan.faults, [](Fault fault) {
    return (fault >= Fault::kOldDisk && fault <= Fault::kDiskErrors) || fault == Fault::kSiteRestored ||
           (fault >= Fault::kFailover && fault <= Fault::kLostSlot);
  });
  return plan;
}

LinkBudget Plan::Budget() const {
  return {link.rate_mbit * 1e6 / 8 * (spare ? 1 - 2 * Link::kTrickle : 1), link.loss_percent / 100,
          told_burst.value_or(link.burst), static_cast<uint32_t>(link.max_payload), historians};
}

std::string Plan::Describe() const {
  return fmt::format(
      "{} Mbit/s, payload {}, {}% loss, {} ms bursts; {} receivers ({} without fibre), {} mirrors; quotas {} "
      "and "
      "{}; WAL at {} B/s in segments of {}; copies of {}; {} s of faults",
      link.rate_mbit, link.max_payload, link.loss_percent, link.burst / 1ms, receivers,
      receivers_without_fibre, mirrors, sender_quota, receiver_quota, wal_bytes_per_second,
      layout.segment_bytes, copy_bytes, storm / 1s);
}

}  // namespace pgdiode::sim
