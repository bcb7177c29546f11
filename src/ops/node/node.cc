#include "ops/node/node.h"

#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <fstream>
#include <list>

#include "base/allocator.h"
#include "base/signals.h"
#include "ops/node/data_dir.h"
#include "ops/node/key_watch.h"

namespace pgdiode {
namespace {

constexpr Duration kTick = 250ms;
constexpr Duration kFirstRetry = 1s;
constexpr Duration kLongestRetry = 16s;
constexpr Duration kStorePatience = 3s;

// On disk before it takes effect, unless the disk fails: that must not keep an operator from the cure.
void NoteCommand(Logbook& logbook, const std::string& command) {
  if (command == kOpenCommand) {
    logbook.Note("override", "an operator opens the mirror, though it may show older data than before");
  } else {
    logbook.Note(command == kReseedCommand ? "reseed" : "command",
                 fmt::format("an operator asks for \"{}\"", command));
  }
  std::ignore = logbook.Flush();
}

// Runs one historian's node on a thread of its own, so that neither its errors nor its disk hold up another.
class Tenant {
 public:
  Tenant(Path file, const Loader& load, bool alone)
      : file_(std::move(file)),
        load_(load),
        alone_(alone),
        thread_(StartThread("node", [this](const std::stop_token& stop) { Supervise(stop); })) {}

  void RequestStop() { thread_.request_stop(); }
  // Set from a failure until the next start that succeeds.
  std::optional<Error> failure() const { return failure_.Get(); }

 private:
  void Supervise(const std::stop_token& stop) {
    if (!alone_) thread_owner = file_.filename().string();
    for (Duration retry = kFirstRetry;; retry = std::min(2 * retry, kLongestRetry)) {
      const Result<> outcome = Run(stop);
      if (outcome) return;
      failure_.Set(outcome.error());
      if (alone_) return;
      spdlog::error("{}. Trying again in {} s", outcome.error().Text(), Seconds(retry));
      if (!Sleep(retry, stop)) return;
    }
  }

  // Returns on a stop request, or with an error.
  Result<> Run(const std::stop_token& stop) {
    const Launch launch = TRY(load_(file_));
    const NodeConfig& config = launch.config;
    if (!alone_) thread_owner = config.keys.verifier.historian();
    auto claim = WithHint(ClaimDataDir(config), "data_dir must be a directory in which this user can write");
    const Result<> serving = Serve(config);  // Even so, since that is where a failure shows.
    const Fd lock = TRY(std::move(claim));
    TRY(serving);
    const std::shared_ptr<KeyWatch> watch = TRY(KeyWatch::Start(config));
    watch_.Set(watch);

    const std::unique_ptr<Node> node = TRY(launch.start());
    node_.Set(node.get());
    failure_.Set(std::nullopt);
    sd_notify(0, "READY=1");  // With several historians, the first is enough: one must not hold up the rest.
    spdlog::info("the {} of historian \"{}\" has started", RoleName(config.keys.role),
                 config.keys.verifier.historian());
    std::optional<Error> fatal;
    while (!(fatal = node->Fatal()) && Sleep(kTick, stop)) {
      TakeCommands(config.data_dir, [&](const std::string& command) {
        spdlog::info("an operator asks for \"{}\"", command);
        NoteCommand(*config.logbook, command);
        Result<> outcome = node->Act(command);
        if (!outcome)
          config.logbook->Note("command", fmt::format("\"{}\" fails: {}", command, outcome.error().message));
        std::ignore = config.logbook->Flush();
        return outcome;
      });
      watch->Poll(Now(), [&] { node->TakeUpKeys(); });
    }
    node_.Set(nullptr);
    if (fatal) config.logbook->Note("halt", fatal->Text());
    std::ignore = config.logbook->Flush();
    if (fatal) return Fail(*fatal);
    return {};
  }

  Result<> Serve(const NodeConfig& config) {
    const std::string address = config.status_listen ? config.status_listen->Text() : "";
    keys_.Set(config.keys);
    if (status_ && address == status_address_) return {};
    status_.reset();
    status_address_ = address;
    if (config.status_listen) status_ = TRY(ServeStatus(*config.status_listen, [this] { return Status(); }));
    return {};
  }

  Json Status() {
    return node_.With([this](Node* node) {
      if (node) {
        Json status = node->Status();
        watch_.Get()->Describe(status);
        return status;
      }
      const std::optional<Error> failed = failure();
      return StatusOf(*keys_.Get(), failed ? Health{State::kHalted, "failed", failed->Text()}
                                           : Health{State::kStarting, "start", "reading the data directory"});
    });
  }

  const Path file_;
  const Loader& load_;
  const bool alone_;
  Guarded<std::optional<Keys>> keys_;
  Guarded<std::shared_ptr<KeyWatch>> watch_;
  Guarded<Node*> node_;
  Guarded<std::optional<Error>> failure_;
  std::string status_address_;
  std::unique_ptr<HttpServer> status_;
  std::jthread thread_;
};

// What all the threads of this process have used.
Duration CpuTime() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

// The largest number if the kernel does not say.
std::uint64_t ResidentBytes() {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  if (!(std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages)) return UINT64_MAX;
  return resident_pages * static_cast<std::uint64_t>(getpagesize());
}

}  // namespace

Result<> StoreCommand(const std::function<Result<>()>& save) {
  for (const Instant deadline = Now() + kStorePatience; !save(); Sleep(kTick, {})) {
    if (Now() > deadline) {
      return Fail("the node cannot store the command, so it obeys it only until it restarts",
                  "`pgdiode status` says what is wrong with the disk. Cure that, and run this again");
    }
  }
  return {};
}

Result<> RunNodes(const std::vector<Path>& files, const Loader& load, Duration spare_memory_kept) {
  TuneAllocator(NodeArenas(files.size()));
  const sigset_t ending = BlockEndingSignals();
  const bool alone = files.size() == 1;
  if (!alone) AllowManyFiles();

  std::list<Tenant> tenants;
  for (const Path& file : files) tenants.emplace_back(file, load, alone);
  constexpr timespec kPause{0, kTick.count()};
  Result<> outcome;
  SpareMemorySchedule spare_memory(spare_memory_kept, Now(), CpuTime());
  while (outcome && sigtimedwait(&ending, nullptr, &kPause) < 0) {
    const auto verdict = spare_memory.Look(Now(), CpuTime(), ResidentBytes());
    if (verdict == SpareMemorySchedule::Verdict::kKeep) KeepLargeBlocks();
    if (verdict == SpareMemorySchedule::Verdict::kReturn) ReturnSpareMemory();
    const std::optional<Error> first = tenants.front().failure();
    if (first && std::ranges::all_of(tenants, [](const Tenant& t) { return t.failure().has_value(); }))
      outcome = Fail(*first);
  }
  if (outcome) spdlog::info("stopping");
  for (Tenant& tenant : tenants) tenant.RequestStop();
  return outcome;
}

}  // namespace pgdiode
