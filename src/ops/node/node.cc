#include "ops/node/node.h"

#include <strings.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <fstream>
#include <map>

#include "base/allocator.h"
#include "base/signals.h"
#include "base/text/toml_file.h"
#include "ops/node/control.h"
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

std::string TextOf(const Path& file) { return RealDisk().ReadFile(file, TomlFile::kMaxBytes).value_or(""); }

// Runs one historian's node on a thread of its own, so that neither its errors nor its disk hold up another.
class Tenant {
 public:
  Tenant(Path file, const Loader& load, std::function<Result<>()> reload, bool alone)
      : file_(std::move(file)),
        load_(load),
        reload_(std::move(reload)),
        alone_(alone),
        thread_(StartThread("node", [this](const std::stop_token& stop) {
          Supervise(stop);
          ended_ = true;
        })) {}

  void RequestStop() { thread_.request_stop(); }
  bool has_stopped() const { return ended_ && thread_.get_stop_token().stop_requested(); }
  bool FileHasChanged() const { return TextOf(file_) != text_.Get(); }
  void TakeUpFile() { outdated_ = true; }
  // Set from a failure until the next start that succeeds.
  std::optional<Error> failure() const { return failure_.Get(); }

 private:
  void Supervise(const std::stop_token& stop) {
    if (!alone_) thread_owner = file_.filename().string();
    for (Duration retry = kFirstRetry;; retry = std::min(2 * retry, kLongestRetry)) {
      Result<> outcome;
      while (outcome && !stop.stop_requested()) outcome = Run(stop);
      if (outcome) return;
      failure_.Set(outcome.error());
      if (alone_) return;
      spdlog::error("{}. Trying again in {} s", outcome.error().Text(), Seconds(retry));
      if (!Sleep(retry, stop)) return;
    }
  }

  // Returns on a stop request, to take up a changed file, or with an error.
  Result<> Run(const std::stop_token& stop) {
    text_.Set(TextOf(file_));
    const Launch launch = TRY(load_(file_));
    const NodeConfig& config = launch.config;
    if (!alone_) thread_owner = config.keys.verifier.historian();
    auto claim = WithHint(ClaimDataDir(config), "data_dir must be a directory in which this user can write");
    const Result<> serving = Serve(config);  // Even so, since that is where a failure shows.
    const Fd lock = TRY(std::move(claim));
    TRY(serving);
    ControlSocket control(config.data_dir);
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
      control.Serve([&](const std::string& command) {
        spdlog::info("an operator asks for \"{}\"", command);
        NoteCommand(*config.logbook, command);
        Result<> outcome = command == kReloadCommand ? reload_() : node->Act(command);
        if (!outcome)
          config.logbook->Note("command", fmt::format("\"{}\" fails: {}", command, outcome.error().message));
        std::ignore = config.logbook->Flush();
        return outcome;
      });
      watch->Poll(Now(), [&] { node->TakeUpKeys(); });
      if (!outdated_.exchange(false) || !FileHasChanged()) continue;
      spdlog::info("{} has changed, so the node restarts", file_.string());
      if (config.keys.role != Role::kMirror) break;
      // A mirror waits for its turn among its siblings, and then ends its process.
      std::ignore = node->Act(kRestartCommand);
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
  const std::function<Result<>()> reload_;
  const bool alone_;
  Guarded<std::string> text_;  // Of the file, when it was last loaded.
  std::atomic<bool> outdated_ = false;
  std::atomic<bool> ended_ = false;
  Guarded<std::optional<Keys>> keys_;
  Guarded<std::shared_ptr<KeyWatch>> watch_;
  Guarded<Node*> node_;
  Guarded<std::optional<Error>> failure_;
  std::string status_address_;
  std::unique_ptr<HttpServer> status_;
  std::jthread thread_;
};

// The tenants of one process. Reload() is thread-safe, and the rest is for the main thread.
class Host {
 public:
  Host(std::vector<Path> paths, std::vector<Path> files, const Loader& load, const HostOptions& options)
      : paths_(std::move(paths)),
        load_(load),
        options_(options),
        alone_(files.size() == 1 && files == paths_),
        files_(std::move(files)) {
    if (!alone_) AllowManyFiles();
  }

  ~Host() {
    std::map<Path, Tenant> leaving;  // They end outside the lock, for which one of them may be waiting.
    const std::lock_guard lock(mutex_);
    leaving.swap(tenants_);
    for (auto& [file, tenant] : leaving) tenant.RequestStop();
  }

  // Starts a tenant for each file that has none. Fails if all have failed.
  Result<> Tend() {
    const std::lock_guard lock(mutex_);
    std::erase_if(tenants_, [&](const auto& entry) {
      if (!entry.second.has_stopped()) return false;
      options_.removed(entry.first);
      return true;
    });
    for (const Path& file : files_)
      tenants_.try_emplace(
          file, file, load_, [this] { return Reload(); }, alone_);
    const std::optional<Error> first = tenants_.at(files_.front()).failure();
    const auto has_failed = [&](const Path& file) { return tenants_.at(file).failure().has_value(); };
    if (first && std::ranges::all_of(files_, has_failed)) return Fail(*first);
    return {};
  }

  Result<> Reload() {
    Result<> outcome = TakeUpFiles();
    if (!outcome) spdlog::error("the reload changes nothing: {}", outcome.error().Text());
    return outcome;
  }

 private:
  Result<> TakeUpFiles() {
    const std::lock_guard lock(mutex_);
    const std::vector<Path> files = TRY(ListConfigFiles(paths_));
    for (const Path& file : files) {
      if (!tenants_.contains(file) || tenants_.at(file).FileHasChanged()) TRY(load_(file));
    }
    TRY(options_.admit(files));
    files_ = files;
    for (auto& [file, tenant] : tenants_)
      std::ranges::binary_search(files_, file) ? tenant.TakeUpFile() : tenant.RequestStop();
    return {};
  }

  const std::vector<Path> paths_;
  const Loader& load_;
  const HostOptions& options_;
  const bool alone_;  // No reload can add a second.
  std::mutex mutex_;
  std::vector<Path> files_;         // Sorted.
  std::map<Path, Tenant> tenants_;  // Also those that are stopping.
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

Result<std::vector<Path>> ListConfigFiles(const std::vector<Path>& paths) {
  std::vector<Path> files;
  for (const Path& argument : paths) {
    if (std::error_code error; !is_directory(argument, error)) {
      files.push_back(argument);
      continue;
    }
    std::vector<std::string> names = TRY(RealDisk().List(argument));
    std::erase_if(names, [](const std::string& name) {
      return name.starts_with('.') || strcasecmp(Path(name).extension().c_str(), ".toml") != 0;
    });
    if (names.empty())
      return Fail(argument.string() + " holds no .toml file", "put each historian's configuration there");
    for (const std::string& name : names) files.push_back(argument / name);
  }
  std::ranges::sort(files);
  files.erase(std::unique(files.begin(), files.end()), files.end());
  return files;
}

Result<> RunNodes(const std::vector<Path>& paths, const Loader& load, const HostOptions& options) {
  const std::vector<Path> files = TRY(ListConfigFiles(paths));
  TuneAllocator(NodeArenas(files.size()));
  const sigset_t signals = BlockEndingSignalsAndHangup();
  Host host(paths, files, load, options);
  SpareMemorySchedule spare_memory(options.spare_memory_kept, Now(), CpuTime(), files.size());
  for (int signal = 0; signal != SIGINT && signal != SIGTERM; signal = WaitForSignal(signals, kTick)) {
    if (signal == SIGHUP) std::ignore = host.Reload();
    TRY(host.Tend());
    const auto verdict = spare_memory.Look(Now(), CpuTime(), ResidentBytes());
    if (verdict == SpareMemorySchedule::Verdict::kKeep) KeepLargeBlocks();
    if (verdict == SpareMemorySchedule::Verdict::kReturn) ReturnSpareMemory();
  }
  spdlog::info("stopping");
  return {};
}

}  // namespace pgdiode
