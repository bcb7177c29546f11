#include "standby/process/replay_effort.h"

#include <fmt/format.h>

#include <fstream>

#include "standby/process/process.h"

namespace pgdiode {
namespace {

std::string Count(pid_t pid, const char* file, std::string_view name) {
  std::ifstream lines(fmt::format("/proc/{}/{}", pid, file));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(name)) return line;
  }
  return "";
}

}  // namespace

bool ReplayEffort::HasGrown(pid_t startup) {
  const std::string bytes = Count(startup, "io", "rchar:") + Count(startup, "io", "wchar:");
  // Syncs and removals move no bytes. Naps count as waits too, so only one that is awake or at a disk is
  // believed.
  const std::string waits = IsAsleep(startup) ? waits_ : Count(startup, "status", "voluntary_ctxt_switches:");
  const bool grown = bytes != bytes_ || waits != waits_;
  bytes_ = bytes;
  waits_ = waits;
  return grown;
}

}  // namespace pgdiode
