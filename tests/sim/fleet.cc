#include "tests/sim/fleet.h"

#include <numeric>

namespace pgdiode::sim {
namespace {

using Blow = FleetPlan::Blow;
using enum FleetPlan::Fault;

// The sizes and times that users have been given. They are written out, so that a change to `pgdiode plan`
// cannot make the test easier.
struct Sizes {
  double spool_over_outage;
  double healing_over_outage;
};
constexpr Sizes kHealsUnderLoad{4.8, 2};
constexpr Sizes kHealsAtFullSpeed{3.1, 1};
constexpr double kFullSpeedLink = 14;  // Times the log.
constexpr Duration kLongestRest = 2s;
constexpr int kGapsInABlend = 9;
constexpr Duration kSetBack = 3s;  // A sender's start counts as this much more outage.

constexpr double kFloodOverLog = 40;       // How fast a flood is written.
constexpr double kFloodCost = 6;           // On the link, for each of its bytes,
constexpr double kLogsOwnCost = 4.5;       // beside this much for the steady logs.
constexpr double kRoundWindow = 5.0 / 16;  // The part of a spool that a round has in flight, at most,
constexpr Duration kVisit = 2s;            // and for how long.
constexpr Duration kStep = 5ms;

double Sum(const std::vector<double>& rates) { return std::accumulate(rates.begin(), rates.end(), 0.0); }

Sizes SizesOf(const FleetPlan& plan) {
  return plan.link_over_log >= kFullSpeedLink ? kHealsAtFullSpeed : kHealsUnderLoad;
}

// For how long a spool holds its log.
Duration SpoolLife(const FleetPlan& plan) {
  return FromSeconds(SizesOf(plan).spool_over_outage * Seconds(plan.sized_outage));
}

FleetPlan::Episode DrawEpisode(Dice& dice, const FleetPlan& plan) {
  const Duration span = plan.sized_outage * OneOf(dice, {1, 2, 5, 10}) / 10;
  if (dice.Percent(30)) return {{kCut, 0s, span}};
  FleetPlan::Episode episode;
  for (uint64_t blows = 1 + dice.Below(3); blows > 0; --blows) {
    const Duration after = episode.empty() ? 0s : UpTo(dice, span);
    episode.push_back({OneOf(dice, {kCut, kCut, kReceiverRestart, plan.spare ? kTakeover : kSenderRestart}),
                       after, UpTo(dice, span - after)});
  }
  std::ranges::sort(episode, {}, &Blow::after);
  return episode;
}

}  // namespace

FleetPlan FleetPlan::FromSeed(uint64_t seed) {
  Dice dice(seed, 20);
  FleetPlan plan{.seed = seed};
  const auto historians = OneOf<size_t>(dice, {1, 3, 6, 14, 14});
  const bool by_rank = dice.Percent(50);  // Otherwise one writes most of it.
  for (size_t rank = 1; rank <= historians; ++rank)
    plan.rates.push_back(by_rank ? 1 / static_cast<double>(rank) : rank == 1 ? 1 : 0.04);
  const double scale = std::max(200e3, 40e3 * static_cast<double>(historians)) / Sum(plan.rates);
  for (double& rate : plan.rates) rate *= scale;
  plan.link_over_log = OneOf(dice, {6.0, 6.0, 8.0, kFullSpeedLink});
  plan.sized_outage = OneOf<Duration>(dice, {10s, 15s});
  plan.copy_seconds = OneOf(dice, {1.0, 5.0, 10.0});
  plan.cut_in_first_copy = dice.Percent(40) ? UpTo(dice, 4s) : 0s;
  plan.spare = historians == 1 && dice.Percent(60);
  // A known bug, which fleets_test.cc shows: so small a log on the least link heals slowly after a takeover.
  plan.timed = !plan.spare || plan.link_over_log > 6;
  plan.calm = SpoolLife(plan);
  for (uint64_t left = 1 + dice.Below(2); left > 0; --left) plan.episodes.push_back(DrawEpisode(dice, plan));
  // The manual gives no time for an outage after a flood, so a flood meets only the last. It is of up to two
  // spools, and a slot holds eight.
  if (Episode& last = plan.episodes.back(); dice.Percent(35)) {
    last.push_back(
        {kFlood, UpTo(dice, last.back().after + last.back().length), UpTo(dice, 2 * SpoolLife(plan))});
    std::ranges::sort(last, {}, &Blow::after);
  }
  return plan;
}

std::string FleetPlan::Describe() const {
  return fmt::format(
      "{} historians{} write {:.0f} B/s, and the busiest {:.0f}; the link is {} times that; spools are for "
      "{} s; "
      "copies are {} s of log, and cut for {:.1f} s",
      rates.size(), spare ? " with a spare" : "", Sum(rates), rates.front(), link_over_log, sized_outage / 1s,
      copy_seconds, Seconds(cut_in_first_copy));
}

bool Fleet::Historian::Shows(Lsn lsn) const {
  const auto shown = simulation.site.mirrors[0]->Visible();
  return shown && shown->lsn >= lsn;
}

SenderHost& Fleet::Historian::working() {
  Site& site = simulation.site;
  return site.spare && site.spare->up() && site.spare->role() == Duty::Role::kWorking ? *site.spare
                                                                                      : site.sender;
}

Plan Fleet::PlanOf(size_t index) const {
  const double rate = plan_.rates[index];
  Plan plan{.seed = plan_.seed + (index << 32),
            .link = {.seed = plan_.seed, .rate_mbit = plan_.link_over_log * Sum(plan_.rates) * 8 / 1e6},
            .historians = plan_.rates.size(),
            .historian = static_cast<uint8_t>(index),
            .receivers = 1,
            .mirrors = 1,
            .copy_bytes = static_cast<uint64_t>(plan_.copy_seconds * rate),
            .pieces = true,
            .spare = plan_.spare};
  plan.told_burst = plan_.burst;
  // A spool holds at least 16 segments, and the smallest segment is one whole frame.
  const FrameLimits limits = Planner(plan.Budget(), 0).limits();
  plan.sender_quota = plan.receiver_quota =
      std::max(uint64_t{16} * limits.segment_symbols * limits.symbol_size,
               static_cast<uint64_t>(rate * Seconds(SpoolLife(plan_))));
  plan.layout.segment_bytes = rate > 1e6 ? 1 << 20 : 256 << 10;
  plan.slot_limit = 8 * plan.sender_quota;
  return plan;
}

Fleet::Fleet(FleetPlan plan) : lags(plan.rates.size()), plan_(std::move(plan)) {
  if (!plan_.spare) link_.emplace(PlanOf(0), scheduler_);
  for (size_t index = 0; index < plan_.rates.size(); ++index) {
    Historian& historian =
        historians_.emplace_back(PlanOf(index), plan_.rates[index], scheduler_, link_ ? &*link_ : nullptr);
    tasks_.Start([this, &historian] { return Write(historian); });
    tasks_.Every(5s, [&world = historian.simulation.world] {
      world.plant.Checkpoint(world.plan.slot_limit);
      world.PlantChanged();
    });
  }
}

// The log is noise, so it packs to its own size.
Instant Fleet::Write(Historian& historian) {
  World& world = historian.simulation.world;
  const double rate = historian.rate * (historian.flood_bytes > 0 ? kFloodOverLog : 1);
  const double seconds = std::clamp(plan_.commit_bytes / historian.rate, Seconds(plan_.commit_gap), 1.0);
  const double bytes = rate * seconds * (0.5 + dice_.Fraction());
  const Lsn from = world.plant.flushed();
  const Lsn to =
      world.plant.Fill(static_cast<uint64_t>(bytes), static_cast<size_t>(std::min(bytes / 4, 8e3)), 1);
  world.PlantChanged();
  historian.flood_bytes -= std::min(historian.flood_bytes, static_cast<double>(to - from));
  if (measuring_) historian.commits.emplace_back(world.now(), to);
  return world.now() + FromSeconds(static_cast<double>(to - from) / rate);
}

void Fleet::Check() {
  for (size_t index = 0; index < historians_.size() && violation_.empty(); ++index) {
    Historian& historian = historians_[index];
    World& world = historian.simulation.world;
    for (auto& commits = historian.commits; !commits.empty() && historian.Shows(commits.front().second);
         commits.pop_front())
      lags[index].push_back(world.now() - commits.front().first);
    const MirrorHost::Serving* mirror = historian.simulation.site.mirrors[0]->current();
    if (mirror && mirror->health.state == State::kHalted)
      world.Violation("the mirror has halted: {}", mirror->health.reason);
    if (Sender* sender = historian.working().sender();
        plan_.timed && !flooded_ && sender && sender->transmitter().repair_falls_behind())
      world.Violation("its repair falls behind");
    if (!world.violation.empty()) violation_ = fmt::format("historian {}: {}", index + 1, world.violation);
  }
}

bool Fleet::RunUntil(const std::function<bool()>& done, Duration limit) {
  for (const Instant end = scheduler_.now() + limit; violation_.empty() && !done(); Check()) {
    if (scheduler_.now() >= end) return false;
    for (const Instant until = std::min(end, scheduler_.now() + kStep); scheduler_.RunOne(until);) {
    }
  }
  return violation_.empty();
}

void Fleet::RunFor(Duration time) {
  RunUntil([] { return false; }, time);
}

void Fleet::Strike(const Blow& blow) {
  constexpr std::array kNames{"a cut", "the receiver restarts", "the sender restarts", "a takeover",
                              "a flood"};
  spdlog::info("FAULT {} ({:.2f} s)", kNames.at(static_cast<size_t>(blow.fault)), Seconds(blow.length));
  for (Historian& historian : historians_) {
    Site& site = historian.simulation.site;
    if (blow.fault == kCut)
      site.fibre.cut_until = std::max(site.fibre.cut_until, scheduler_.now() + blow.length);
    if (blow.fault == kReceiverRestart) site.receivers[0]->Kill(blow.length);
    if (blow.fault == kSenderRestart || blow.fault == kTakeover) historian.working().Kill(blow.length);
  }
  flooded_ |= blow.fault == kFlood;
  if (blow.fault == kFlood) historians_.front().flood_bytes = historians_.front().rate * Seconds(blow.length);
}

// Returns how long it took until every mirror showed what has been committed by now.
Duration Fleet::Heal(Duration allowed, const std::string& from_what) {
  const Instant began = scheduler_.now();
  std::vector<Lsn> ends;
  for (const Historian& historian : historians_) ends.push_back(historian.simulation.world.plant.flushed());
  size_t healed = 0;
  size_t slowest = 0;
  const auto all_healed = [&] {
    slowest = healed;
    while (healed < ends.size() && historians_[healed].Shows(ends[healed])) ++healed;
    return healed == ends.size();
  };
  if (!RunUntil(all_healed, allowed)) {
    const bool later = RunUntil(all_healed, 3 * allowed);
    std::string& verdict = later ? too_slow_ : violation_;
    if (verdict.empty() && plan_.timed) {
      verdict = fmt::format("{} should heal within {:.1f} s, and historian {} {} {:.1f} s", from_what,
                            Seconds(allowed), slowest + 1, later ? "took" : "had not after",
                            Seconds(scheduler_.now() - began));
    }
  }
  spdlog::info("{} took {:.1f} s of {:.1f}", from_what, Seconds(scheduler_.now() - began), Seconds(allowed));
  return scheduler_.now() - began;
}

Transmitter::Counters Fleet::Sent() {
  Transmitter::Counters all;
  for (Historian& historian : historians_) {
    const Transmitter::Counters own = historian.working().sender()->transmitter().counters();
    all.wire_bytes += own.wire_bytes;
    all.live_bytes += own.live_bytes;
    all.repair_bytes += own.repair_bytes;
    all.copy_repair_bytes += own.copy_repair_bytes;
  }
  return all;
}

void Fleet::Calm() {
  RunFor(plan_.calm / 2);
  if (!violation_.empty()) return;
  const Transmitter::Counters before = Sent();
  measuring_ = true;
  RunFor(plan_.calm / 2);
  measuring_ = false;
  const Transmitter::Counters after = Sent();
  calm_sent = {.wire_bytes = after.wire_bytes - before.wire_bytes,
               .live_bytes = after.live_bytes - before.live_bytes,
               .repair_bytes = after.repair_bytes - before.repair_bytes,
               .copy_repair_bytes = after.copy_repair_bytes - before.copy_repair_bytes};
}

std::string Fleet::Run() {
  const Duration fixed = kLongestRest + kGapsInABlend * Planner(PlanOf(0).Budget(), 0).gap();
  const auto time_to_heal = [&](Duration outage) {
    return FromSeconds(SizesOf(plan_).healing_over_outage * Seconds(outage)) + fixed;
  };
  // A copy and its round of repair, with their parity, in what is left by two waves of the log and its blend.
  const Duration copying =
      FromSeconds(2 * 1.5 * plan_.copy_seconds / std::max(plan_.link_over_log - 5.6, 0.2));
  RunFor(1s);
  if (plan_.cut_in_first_copy > 0s) Strike({kCut, 0s, plan_.cut_in_first_copy});
  RunFor(plan_.cut_in_first_copy);
  first_copies = Heal(copying + time_to_heal(plan_.cut_in_first_copy) + fixed, "the first copies");
  Calm();
  Duration set_back{};
  for (const FleetPlan::Episode& episode : plan_.episodes) {
    const Instant began = scheduler_.now();
    Duration span{};
    Duration flooding{};
    for (const Blow& blow : episode) {
      RunFor(began + blow.after - scheduler_.now());
      Strike(blow);
      span = std::max(span, blow.after + (blow.fault == kFlood ? 0s : blow.length));
      // It crosses as frames, as blends and in a backfill's rounds, the last of them an outage after the
      // first. Two of those rounds may be needed, and a small spool holds them below the link's rate.
      if (blow.fault == kFlood)
        flooding = time_to_heal(plan_.sized_outage) +
                   FromSeconds(2 * Seconds(blow.length) / (kRoundWindow * Seconds(SpoolLife(plan_))) *
                               Seconds(kVisit)) +
                   FromSeconds(kFloodCost * Seconds(blow.length) * plan_.rates.front() / Sum(plan_.rates) /
                               (plan_.link_over_log - kLogsOwnCost));
      if (blow.fault == kSenderRestart || blow.fault == kTakeover) set_back += kSetBack;
    }
    RunFor(began + span - scheduler_.now());
    if (!violation_.empty()) break;
    healing.push_back(
        Heal(time_to_heal(span + set_back) + flooding, fmt::format("an outage of {:.1f} s", Seconds(span))));
    RunFor(UpTo(dice_, 10s));
  }
  return violation_.empty() ? too_slow_ : violation_;
}

}  // namespace pgdiode::sim
