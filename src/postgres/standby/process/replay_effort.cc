#include "postgres/standby/process/replay_effort.h"

#include <fmt/format.h>

#include <fstream>

#include "postgres/standby/process/process.h"

namespace pgdiode {
namespace {

constexpr Duration kLookInterval = 5s;  // Each look goes through all of the machine's processes.

std::string Count(pid_t pid, const char* file, std::string_view name) {
  std::ifstream lines(fmt::format("/proc/{}/{}", pid, file));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(name)) return line;
  }
  return "";
}

}  // namespace

bool ReplayEffort::HasGrown() {
  if (Now() < next_look_) return false;
  next_look_ = Now() + kLookInterval;
  for (const pid_t pid : ServerProcesses(pgdata_).value_or(std::set<pid_t>())) {
    if (ProcessTitle(pid).find(": startup") == std::string::npos) continue;
    const std::string bytes = Count(pid, "io", "rchar:") + Count(pid, "io", "wchar:");
    // Syncs and removals move no bytes. Naps count as waits too, so only one that is awake or at a disk is
    // believed.
    const std::string waits = IsAsleep(pid) ? waits_ : Count(pid, "status", "voluntary_ctxt_switches:");
    const bool grown = bytes != bytes_ || waits != waits_;
    bytes_ = bytes;
    waits_ = waits;
    return grown;
  }
  return false;
}

}  // namespace pgdiode
