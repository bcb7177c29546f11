#include "past/restore/server_limits.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>

#include "base/units.h"
#include "standby/process/process.h"
#include "standby/process/room.h"
#include "standby/readers/cores.h"

namespace pgdiode {
namespace {

constexpr int kMostSessions = 100;
constexpr int kMeasuringShare = 20;  // With very many files, it measures them for a twentieth of the time.
constexpr Duration kTimeToFreeDisk = 2s;
// A mirror's replay waits at a quarter of the first, or half of the second.
constexpr uint64_t kLeastFreeBytes = uint64_t{2} << 30;
constexpr uint64_t kLeastFreeShare = 10;

// Each reader's processes, by its session's.
constexpr const char* kReadersProcesses = R"(
  SELECT s.pid, p.pid FROM pg_stat_activity s JOIN pg_stat_activity p ON s.pid = coalesce(p.leader_pid, p.pid)
  WHERE s.client_addr IS NOT NULL)";

// Most of the files are sparse.
uint64_t BytesOnDisk(const Path& directory) {
  uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    struct stat facts {};
    if (lstat(entry->path().c_str(), &facts) == 0) bytes += 512 * static_cast<uint64_t>(facts.st_blocks);
  }
  return bytes;
}

}  // namespace

// If the kernel refuses any of it, the mirror is only slower under load.
void YieldToTheMirror() {
  constexpr int kProcess = 1;
  constexpr int kLastOfBestEffort = 2 << 13 | 7;
  setpriority(PRIO_PROCESS, 0, 10);
  syscall(SYS_ioprio_set, kProcess, 0, kLastOfBestEffort);
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return;
  cores = ReadersCores(cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

void LimitServer(const moments::Config& limits, StandbyConfig& server) {
  const uint64_t half_mb = limits.memory_mb / 2;
  server.shared_buffers_mb = std::min(server.shared_buffers_mb, half_mb);
  server.reader_memory_mb =
      server.reader_memory_mb == 0 ? half_mb : std::min(server.reader_memory_mb, half_mb);
  server.max_connections = std::min(server.max_connections, kMostSessions);
  server.settings["temp_file_limit"] =
      fmt::format("{}kB", std::min<uint64_t>(limits.disk_bytes >> 11, 1 << 30));
  server.settings["dynamic_shared_memory_type"] = "mmap";  // So it counts, and goes with the directory.
  for (const char* name : {"idle_session_timeout", "idle_in_transaction_session_timeout"})
    server.settings.try_emplace(name, "1h");
}

Result<uint64_t> UsageWatch::CheckDisk(const Path& pgdata) {
  if (const Instant began = Now(); began >= next_measure_) {
    disk_bytes_ = BytesOnDisk(directory_);
    next_measure_ = began + kMeasuringShare * (Now() - began);
  }
  std::error_code unknown;
  const std::filesystem::space_info disk = std::filesystem::space(directory_, unknown);
  const bool nearly_full = disk.available < std::min(kLeastFreeBytes, disk.capacity / kLeastFreeShare);
  if (!nearly_full && disk_bytes_ <= limits_.disk_bytes) {
    over_since_.reset();
    return disk_bytes_;
  }
  const Error excess =
      nearly_full
          ? Error{fmt::format("the mirror's disk has only {} free, which its own replay needs",
                              FormatBytes(static_cast<double>(disk.available))),
                  "an operator must make room in its data_dir"}
          : Error{fmt::format("that moment needs more than the {} of disk that a server of the past may take",
                              FormatBytes(static_cast<double>(limits_.disk_bytes))),
                  "an operator can raise the mirror's past.server_disk_gb, or run `pgdiode restore`"};
  if (pgdata.empty()) return Fail(excess);
  if (const auto spiller = LargestSpiller(pgdata); spiller && IsServerProcess(*spiller, pgdata)) {
    Terminate({*spiller, excess.message});
    over_since_.reset();
  }
  if (!over_since_) over_since_ = Now();
  next_measure_ = {};
  if (Now() - *over_since_ > kTimeToFreeDisk) return Fail(excess);
  return disk_bytes_;
}

Result<UsageWatch::Usage> UsageWatch::CheckSessions(Connection& superuser, uint64_t buffers_mb) const {
  std::map<pid_t, uint64_t> sessions;
  Usage usage{.memory_bytes = buffers_mb << 20};
  for (const Row& row : TRY(superuser.Query(kReadersProcesses))) {
    const uint64_t bytes = PrivateMemory(static_cast<pid_t>(TRY(ParseInteger(row[1])))) * getpagesize();
    sessions[static_cast<pid_t>(TRY(ParseInteger(row[0])))] += bytes;
    usage.memory_bytes += bytes;
  }
  usage.sessions = sessions.size();
  if (usage.memory_bytes > limits_.memory_mb << 20) {
    Terminate({std::ranges::max_element(sessions, {}, [](const auto& each) { return each.second; })->first,
               "it is the largest, and the server has more than past.server_memory_mb"});
  }
  return usage;
}

}  // namespace pgdiode
