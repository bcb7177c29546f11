#include "tests/sim/simulation.h"

#include "tests/sim/faults.h"
#include "tests/sim/twin_storm.h"

namespace pgdiode::sim {
namespace {

// Repair comes at twice a hole's age, a failed copy is tried again after up to 5 minutes, and a source that
// gave a halted database is passed over for a minute.
constexpr Duration kTimeToHeal = 7min;

void LogSpool(const std::string& name, const Spool& spool) {
  for (const RunSummary& run : spool.Runs()) {
    std::string held;
    for (const Interval& part : run.held)
      held += fmt::format(" {}-{}", FormatLsn(part.lower()), FormatLsn(part.upper()));
    spdlog::info("{} holds {} {} in {} bytes:{}", name, run.facts.is_copy ? "copy" : "log",
                 FormatRun(run.run), spool.RunBytes(run.run), held);
  }
}

}  // namespace

Simulation::Simulation(Plan plan, Scheduler* clock, SharedLink* link) : world(std::move(plan), clock, link) {
  for (const auto& mirror : site.mirrors) checkers_.emplace_back(world, site, *mirror);
  if (!world.plan.clone) return;
  earshot_.emplace(world, site);
  world.could_not_know = [this] { return earshot_->CouldNotKnow(world.scheduler.running()->name); };
}

// The steps of one host hold files of another's disk, so all go before any disk does.
Simulation::~Simulation() {
  Finish();
  world.scheduler.Sweep();
}

bool Simulation::RunUntil(const std::function<bool()>& done, Duration limit) {
  const Instant deadline = world.now() + limit;
  while (world.violation.empty() && !done()) {
    if (!world.scheduler.RunOne(deadline)) return false;
  }
  return world.violation.empty();
}

void Simulation::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool Simulation::CaughtUp() const {
  return std::all_of(site.mirrors.begin(), site.mirrors.end(), [&](const auto& mirror) {
    return mirror->live() && world.truth.Includes(*mirror->Visible(), world.truth.present());
  });
}

void Simulation::RunTwinStorm() {
  watch_.Every(100ms, [this] {
    for (const auto& host : site.receivers) {
      if (host->up() && host->receiver()->roll().contested())
        world.Violation("two senders were taken for two plants");
    }
  });
  if (!RunUntil([&] { return TwinStorm::Ready(site) && CaughtUp(); }, kTimeToHeal))
    return world.Violation("two senders never brought the mirrors up");
  const TwinStorm storm(world, site);
  RunFor(40s);
}

void Simulation::RunPlan() {
  if (world.plan.spare) RunTwinStorm();
  {
    const Storm storm(world, site);
    RunFor(world.plan.calm);
    Tasks sampler(world.scheduler, world.outside);
    sampler.Every(100ms, [this] {
      for (const auto& mirror : site.mirrors) {
        ++(mirror->Visible() ? samples_open : samples_closed);
        samples_live += mirror->live();
      }
    });
    RunFor(world.plan.storm);
  }
  workload.bytes_per_second = world.plan.idle_after_storm ? 0 : 200;
  Heal();
}

void Simulation::Heal() {
  const Operator on_call(world, site, checkers_);
  for (Duration waited{}; waited < kTimeToHeal; waited += 20s) {
    if (RunUntil([&] { return CaughtUp(); }, 20s)) return;
    // A backfill ends only at a commit. A real sender makes one each second, but the idle model makes none.
    if (world.plan.idle_after_storm && site.sender.up() && site.sender.sender()->ledger().backfill) {
      world.plant.Commit();
      world.PlantChanged();
    }
  }
  for (const auto& mirror : site.mirrors) {
    const MirrorHost::Serving* replica = mirror->current();
    if (mirror->live()) continue;
    world.Violation("never caught up ({}{}{}): {}, {}", replica ? replica->health.cause : "no database",
                    mirror->Visible() ? "" : ", closed", mirror->reseeding() ? ", reseeding" : "",
                    mirror->name(), replica ? replica->closed_because + ". " + replica->health.reason : "");
  }
  world.Violation("never caught up, though every mirror is live");
}

RareCounts Simulation::Finish() {
  for (Host* host : site.hosts) host->Kill({});
  return world.rare;
}

void Simulation::LogHoldings() const {
  spdlog::info("the plant is at {} on history {}", FormatLsn(world.plant.flushed()),
               world.truth.present().history);
  if (site.sender.up()) LogSpool(site.sender.name(), site.sender.sender()->yard().spool);
  for (const auto& host : site.receivers) {
    if (!host->up()) continue;
    LogSpool(host->name(), host->receiver()->spool());
    for (const auto& [run, position] : host->receiver()->retention().FloorPositions()) {
      if (run != 0)
        spdlog::info("{} has evicted {} up to {}", host->name(), FormatRun(run), FormatLsn(position));
    }
  }
  for (const auto& host : site.mirrors) {
    if (!host->current()) continue;
    const Follower::View log = host->current()->follower.view();
    spdlog::info("{} is at {} in run {}{}, has replayed {}, and has refused {} runs", host->name(),
                 FormatLsn(log.tip.point.lsn), FormatRun(log.run), log.pinned ? " (pinned)" : "",
                 FormatLsn(host->current()->standby.replayed), log.foreign.size());
  }
}

}  // namespace pgdiode::sim
