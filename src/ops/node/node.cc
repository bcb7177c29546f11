#include "ops/node/node.h"

#include <strings.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <bit>
#include <fstream>

#include "base/allocator.h"
#include "base/signals.h"
#include "ops/node/host.h"

namespace pgdiode {
namespace {

constexpr Duration kTick = 250ms;
constexpr Duration kIdleWait = 1s;  // For the schedule of spare memory. Tenants wake the main thread.
constexpr Duration kStorePatience = 3s;

// What all the threads of this process have used.
Duration CpuTime() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

// The largest number if the kernel does not say.
// Without mapped files, which the allocator cannot give back.
std::uint64_t ResidentBytes() {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::uint64_t file_pages = 0;
  if (!(std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages >> file_pages)) return UINT64_MAX;
  return (resident_pages - file_pages) * static_cast<std::uint64_t>(getpagesize());
}

// From Linux 6.17 on, a process has only four lists of sleeping threads for each core, and each wake-up
// searches one under a lock. Hundreds of historians have thousands of such threads. Earlier kernels refuse
// this call.
void WidenFutexHash(size_t historians) {
  constexpr int kFutexHash = 78;  // PR_FUTEX_HASH and PR_FUTEX_HASH_SET_SLOTS.
  constexpr size_t kSetSlots = 1;
  constexpr size_t kLeastHistorians = 16;
  constexpr size_t kSlotsEach = 16;
  if (historians >= kLeastHistorians)
    prctl(kFutexHash, kSetSlots, std::bit_ceil(kSlotsEach * historians), size_t{0}, size_t{0});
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

std::jthread WatchSiteTrouble() {
  const char* file = secure_getenv(kSiteTroubleVariable);
  if (file == nullptr) return {};
  return StartThread("site", [file = Path(file)](const std::stop_token& stop) {
    do {
      ProcessTroubles().Set("the site file", RealDisk().ReadFile(file).value_or(""));
    } while (Sleep(1s, stop));
  });
}

Result<> RunNodes(const std::vector<Path>& paths, const Loader& load, const HostOptions& options) {
  const std::vector<Path> files = TRY(ListConfigFiles(paths));
  TuneAllocator(NodeArenas(files.size()));
  WidenFutexHash(files.size());
  sigset_t signals = BlockEndingSignalsAndHangup();
  const std::function<void()> wake = AddNudge(signals);
  const std::jthread site_watch = WatchSiteTrouble();
  Host host(paths, files, load, options, wake);
  SpareMemorySchedule spare_memory(options.spare_memory_kept, Now(), CpuTime(), files.size());
  for (int signal = 0; signal != SIGINT && signal != SIGTERM; signal = WaitForSignal(signals, kIdleWait)) {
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
