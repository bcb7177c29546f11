// Runs seeds in worker processes, so that a failed CHECK costs one seed and names it.
#include <spdlog/sinks/base_sink.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>

#include "tests/sim/fleet.h"

namespace pgdiode::sim {
namespace {

constexpr size_t kMaxJobs = 256;

// Which plans the seeds stand for.
struct Family {
  double clones_percent = Plan::kClonesPercent;
  bool twins = false;
  bool fleets = false;

  Plan Of(uint64_t seed) const {
    return twins ? Plan::WithTwins(seed) : Plan::FromSeed(seed, clones_percent);
  }
};

// In memory that the workers share.
struct Batch {
  std::atomic<uint64_t> next_seed;
  Family family;
  std::atomic<uint64_t> failures;
  std::atomic<uint64_t> clones;
  std::atomic<uint64_t> excused;
  std::atomic<uint64_t> excused_halts;
  std::atomic<uint64_t> excused_takeovers;
  std::atomic<uint64_t> excused_forgotten;
  std::atomic<uint64_t> virtual_seconds;
  std::atomic<uint64_t> samples_open;
  std::atomic<uint64_t> samples_live;
  std::atomic<uint64_t> samples;
  std::array<std::atomic<uint64_t>, kMaxJobs> running;
  std::array<std::atomic<uint64_t>, kRareNames.size()> seeds_that_ran;
};

// Prints the nodes' own log lines with the virtual time.
class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print("{:8.3f} {:10} {}\n", Seconds(scheduler_.now() - Scheduler::kStart),
               scheduler_.running() ? scheduler_.running()->name : "", message.payload);
    flush_();
  }
  void flush_() override { std::fflush(stdout); }

  const Scheduler& scheduler_;
};

void LogInVirtualTime(const Scheduler& scheduler) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<TraceSink>(scheduler)));
}

int TraceFleet(uint64_t seed) {
  const FleetPlan plan = FleetPlan::FromSeed(seed);
  Fleet fleet(plan);
  LogInVirtualTime(fleet.scheduler());
  spdlog::info("seed {}: {}", seed, plan.Describe());
  const std::string violation = fleet.Run();
  spdlog::info("seed {}: {}", seed, violation.empty() ? "passed" : violation);
  spdlog::set_level(spdlog::level::off);
  return violation.empty() ? 0 : 1;
}

int Trace(uint64_t seed, const Family& family) {
  if (family.fleets) return TraceFleet(seed);
  Simulation simulation(family.Of(seed));
  LogInVirtualTime(simulation.world.scheduler);
  spdlog::info("seed {}: {}", seed, simulation.world.plan.Describe());
  simulation.RunPlan();
  simulation.LogHoldings();
  const std::string& violation = simulation.world.violation;
  const bool excused = simulation.world.excused;
  spdlog::info("seed {}: {}{}", seed, excused ? "excused: " : "", violation.empty() ? "passed" : violation);
  spdlog::set_level(spdlog::level::off);
  return violation.empty() || excused ? 0 : 1;
}

void NoteFailure(Batch& batch, uint64_t seed, const std::string& violation) {
  ++batch.failures;
  fmt::print("seed {} FAILED: {}\n", seed, violation);
  std::fflush(stdout);
}

void RunFleet(Batch& batch, uint64_t seed) {
  Fleet fleet(FleetPlan::FromSeed(seed));
  if (const std::string violation = fleet.Run(); !violation.empty()) NoteFailure(batch, seed, violation);
  batch.virtual_seconds += (fleet.scheduler().now() - Scheduler::kStart) / 1s;
}

void Work(Batch& batch, size_t job, uint64_t last) {
  for (uint64_t seed = 0; (seed = batch.next_seed++) <= last;) {
    batch.running[job] = seed;
    if (batch.family.fleets) {
      RunFleet(batch, seed);
      continue;
    }
    Simulation simulation(batch.family.Of(seed));
    simulation.RunPlan();
    const RareCounts rare = simulation.Finish();
    for (size_t i = 0; i < rare.counts.size(); ++i) batch.seeds_that_ran[i] += rare.counts[i] > 0;
    batch.virtual_seconds += (simulation.world.now() - Scheduler::kStart) / 1s;
    batch.samples_open += simulation.samples_open;
    batch.samples += simulation.samples_open + simulation.samples_closed;
    batch.samples_live += simulation.samples_live;
    batch.clones += simulation.world.plan.clone;
    batch.excused += simulation.world.excused;
    batch.excused_halts += simulation.world.excused_halts > 0;
    if (simulation.world.excused || simulation.world.excused_halts > 0) {
      batch.excused_takeovers += simulation.world.like_a_takeover;
      batch.excused_forgotten += simulation.world.clone_was_known;
      fmt::print("seed {} is excused: {}\n", seed,
                 simulation.world.excused ? simulation.world.violation : "a halt on the clone's word");
      std::fflush(stdout);
    }
    if (!simulation.world.violation.empty() && !simulation.world.excused)
      NoteFailure(batch, seed, simulation.world.violation);
  }
}

void RunWorkers(Batch& batch, size_t jobs, uint64_t last) {
  std::map<pid_t, size_t> workers;
  const auto start = [&](size_t job) {
    std::fflush(stdout);
    const pid_t worker = fork();
    CHECK(worker >= 0);
    if (worker == 0) {
      Work(batch, job, last);
      std::exit(0);  // NOLINT(concurrency-mt-unsafe): there is one thread, and LeakSanitizer runs at exit
    }
    workers[worker] = job;
  };
  for (size_t job = 0; job < jobs; ++job) start(job);
  while (!workers.empty()) {
    int status = 0;
    const size_t job = workers.extract(TEMP_FAILURE_RETRY(wait(&status))).mapped();
    if (status == 0) continue;
    NoteFailure(batch, batch.running[job], "the process crashed");
    if (batch.next_seed <= last) start(job);
  }
}

// Returns whether every rare path ran.
bool ReportCoverage(const Batch& batch) {
  bool covered = true;
  fmt::print("Seeds in which each rare path ran:\n");
  for (size_t i = 0; i < kRareNames.size(); ++i) {
    const uint64_t seeds = batch.seeds_that_ran[i];
    covered &= seeds > 0;
    fmt::print("{:8}  {}{}\n", seeds, kRareNames[i], seeds > 0 ? "" : "  <- NEVER RAN");
  }
  const auto share = [&](uint64_t samples) {
    return 100.0 * static_cast<double>(samples) / static_cast<double>(batch.samples);
  };
  fmt::print("While faults came, mirrors were open {:.1f}% of the time, and live {:.1f}%.\n",
             share(batch.samples_open), share(batch.samples_live));
  fmt::print("Of {} seeds with a clone, a mirror that could not know took it in {}, and halted in {}.\n",
             batch.clones.load(), batch.excused.load(), batch.excused_halts.load());
  fmt::print("In {} of those, the clone looked like a takeover. In {}, word of it was lost or cut off.\n",
             batch.excused_takeovers.load(), batch.excused_forgotten.load());
  return covered;
}

int RunBatch(uint64_t first, uint64_t last, size_t jobs, const Family& family, bool require_rare_paths) {
  spdlog::set_level(spdlog::level::off);
  void* shared = mmap(nullptr, sizeof(Batch), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(shared != MAP_FAILED);
  Batch& batch = *new (shared) Batch{first, family};
  const Instant began = Now();
  RunWorkers(batch, jobs, last);

  const bool covered = family.fleets || ReportCoverage(batch);
  fmt::print("{} of {} seeds failed. {:.1f} simulated hours took {:.0f} s.\n", batch.failures.load(),
             last - first + 1, static_cast<double>(batch.virtual_seconds) / 3600, Seconds(Now() - began));
  if (batch.failures > 0) fmt::print("To trace one: pgdiode-sim --seeds SEED\n");
  const bool too_few = !covered && require_rare_paths;
  if (too_few)
    fmt::print("The batch FAILED, since a rare path never ran. For a small range, add --any-coverage.\n");
  return batch.failures > 0 || too_few ? 1 : 0;
}

}  // namespace
}  // namespace pgdiode::sim

int main(int argc, char** argv) {
  CLI::App app("Runs pgdiode's logic through seeded faults in virtual time, and checks its promises.");
  std::vector<uint64_t> seeds;
  size_t jobs = 1;
  bool any_coverage = false;
  pgdiode::sim::Family family;
  app.add_option("--seeds", seeds, "A range A-B, or one seed, which is traced")
      ->required()
      ->delimiter('-')
      ->expected(1, 2);
  app.add_option("--jobs", jobs, "Worker processes")->check(CLI::Range(size_t{1}, pgdiode::sim::kMaxJobs));
  app.add_option("--clones", family.clones_percent,
                 "The percentage of seeds with a clone, of those that can have one")
      ->check(CLI::Range(0, 100));
  app.add_flag("--twins", family.twins, "Other plans, with a spare sender and often a second fibre");
  app.add_flag("--fleets", family.fleets, "Uneven historians on one fibre, within what it was sized for");
  app.add_flag("--any-coverage", any_coverage,
               "Pass even if a rare path never ran, as it may in a small range");
  try {
    app.parse(argc, argv);
    if (seeds.front() > seeds.back()) throw CLI::ValidationError("--seeds", "the range is empty");
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return seeds.size() == 1
             ? pgdiode::sim::Trace(seeds[0], family)
             : pgdiode::sim::RunBatch(seeds[0], seeds[1], jobs, family, !any_coverage && !family.twins);
}
