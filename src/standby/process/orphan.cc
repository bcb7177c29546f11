#include "standby/process/orphan.h"

#include <algorithm>

#include "pgext/shared/stopping.h"
#include "standby/process/process.h"

namespace pgdiode {
namespace {

bool IsShuttingDown(const Path& pgdata) {
  // Its first line has the postmaster's number, and its last that process's status.
  const std::string lock_file = RealDisk().ReadFile(pgdata / "postmaster.pid").value_or("");
  const auto postmaster = static_cast<pid_t>(std::strtol(lock_file.c_str(), nullptr, 10));
  return lock_file.ends_with("\nstopping\n") && IsServerProcess(postmaster, pgdata);
}

}  // namespace

void AwaitOrphanedStandby(const Path& pgdata, const std::stop_token& stop) {
  if (!IsShuttingDown(pgdata) ||
      std::ranges::any_of(ServerProcesses(pgdata).value_or(std::set<pid_t>()), IsStopped))
    return;
  const Instant deadline = Now() + std::chrono::seconds(kLongestShutdownSeconds);
  while (IsShuttingDown(pgdata) && Now() < deadline && Sleep(10ms, stop)) continue;
}

}  // namespace pgdiode
