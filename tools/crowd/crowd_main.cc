// pgdiode-crowd: the programs of scripts/bench-crowd.
#include <sched.h>
#include <sys/sysinfo.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "base/allocator.h"
#include "base/thread.h"
#include "sender/node/sender_node.h"
#include "tools/crowd/checker.h"
#include "tools/crowd/recorded_source.h"
#include "tools/crowd/thief.h"

// The sender sizes its pools by glibc's count of the machine's cores. This replaces that count, so that the
// sender acts as on a machine with only the cores that it had at the first call.
extern "C" int get_nprocs() noexcept {
  static const int kCores = [] {
    cpu_set_t cores{};
    return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
  }();
  return kCores;
}

namespace pgdiode::crowd {
namespace {

struct Arguments {
  Instant start() const { return Instant(FromSeconds(start_s)); }
  Instant until() const { return Instant(FromSeconds(until_s)); }
  Result<Schedule> ScheduleOf(const std::string& historian) const {
    return Schedule::Read(schedules / historian, start());
  }

  Path wal;
  Path schedules;
  std::vector<Path> configs;
  std::vector<std::string> historians;
  double start_s = 0;
  double until_s = 0;
  double survey_ms = 0;
  int percent = 0;
};

Result<> Index(const Arguments& arguments) {
  const Recording wal = TRY(Recording::Map(arguments.wal));
  std::cout << Json(TRY(wal.Commits())) << '\n';
  return {};
}

Result<> Send(const Arguments& arguments) {
  get_nprocs();  // Before the sender reserves a core for its link.
  const Recording wal = TRY(Recording::Map(arguments.wal));
  const ConnectLog connect = [&](const PrimaryConfig& primary,
                                 const std::stop_token&) -> Result<std::unique_ptr<LogSource>> {
    Schedule schedule = TRY(arguments.ScheduleOf(primary.slot));
    return std::make_unique<RecordedSource>(wal, std::move(schedule),
                                            FromSeconds(arguments.survey_ms / 1000));
  };
  return RunSenders(arguments.configs, connect);
}

// Prints each historian's frames: the end, the seconds from the start until it was cut and until it was
// checked, and the packed size.
Result<> Check(const Arguments& arguments) {
  const size_t count = arguments.historians.size();
  if (arguments.configs.size() != count) return Fail("each --historian needs one --config");
  const Recording wal = TRY(Recording::Map(arguments.wal));
  std::vector<Result<std::vector<CheckedFrame>>> outcomes(count);
  {
    Threads threads;
    for (size_t i = 0; i < count; ++i) {
      threads.Start("check", [&, i, schedule = TRY(arguments.ScheduleOf(arguments.historians[i]))](
                                 const std::stop_token&) {
        outcomes[i] = CheckHistorian(arguments.configs[i], wal, schedule, arguments.until());
      });
    }
  }
  Json frames;
  for (size_t i = 0; i < count; ++i) {
    const std::string& name = arguments.historians[i];
    if (!outcomes[i]) return Fail(name + ": " + outcomes[i].error().Text());
    for (const CheckedFrame& frame : *outcomes[i]) {
      frames[name].push_back({frame.end, Seconds(frame.cut - arguments.start()),
                              Seconds(frame.checked - arguments.start()), frame.packed_bytes});
    }
  }
  std::cout << frames << '\n';
  return {};
}

}  // namespace
}  // namespace pgdiode::crowd

int main(int argc, char** argv) {
  using namespace pgdiode;
  using namespace pgdiode::crowd;
  TuneAllocator(kArenas);
  CLI::App app("The programs of scripts/bench-crowd. Times are in seconds of CLOCK_MONOTONIC.");
  app.require_subcommand(1);
  auto* index = app.add_subcommand("index", "Print where the commits of a recording end");
  auto* send = app.add_subcommand("send", "Run the real sender, with a recording in place of its plants");
  auto* check = app.add_subcommand("check", "Follow the receiver, compare every byte, and time each frame");
  auto* steal = app.add_subcommand("steal", "Take a part of each core that this process may use");

  Arguments arguments;
  for (auto* role : {index, send, check})
    role->add_option("--wal", arguments.wal, "The recording")->required();
  for (auto* role : {send, check}) {
    role->add_option("--config", arguments.configs, "Each historian's configuration file")->required();
    role->add_option("--schedules", arguments.schedules, "A directory with a file for each")->required();
    role->add_option("--start", arguments.start_s, "When the commits begin")->required();
  }
  for (auto* role : {check, steal})
    role->add_option("--until", arguments.until_s, "When to stop")->required();
  send->add_option("--survey-ms", arguments.survey_ms, "The CPU that each survey of a plant takes");
  check->add_option("--historian", arguments.historians, "The name that goes with each --config")->required();
  steal->add_option("--percent", arguments.percent, "How much to take")->required()->check(CLI::Range(1, 90));
  CLI11_PARSE(app, argc, argv);

  const auto done = [&]() -> Result<> {
    if (index->parsed()) return Index(arguments);
    if (send->parsed()) return Send(arguments);
    if (check->parsed()) return Check(arguments);
    return StealCpu(arguments.percent / 100.0, arguments.until());
  }();
  if (!done) std::cerr << done.error().Text() << '\n';
  return done ? 0 : 1;
}
