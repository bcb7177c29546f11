#include "standby/readers/memory_budget.h"

#include <unistd.h>

#include <fstream>
#include <map>
#include <sstream>

#include "standby/process/process.h"

namespace pgdiode {
namespace {

// Versions 2 and 1 of control groups.
struct Hierarchy {
  std::string_view controller;  // As /proc/self/cgroup names it.
  const char *mount, *limit, *usage, *active_cache, *inactive_cache;
};
constexpr std::array<Hierarchy, 2> kHierarchies = {
    {{"::/", "sys/fs/cgroup", "memory.max", "memory.current", "active_file", "inactive_file"},
     {":memory:/", "sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes",
      "total_active_file", "total_inactive_file"}}};

std::map<std::string, int64_t> ReadCounters(const Path& path) {
  std::map<std::string, int64_t> counters;
  std::ifstream file(path);
  for (std::string line, name; std::getline(file, line);) {
    int64_t value = 0;
    if (std::istringstream(line) >> name >> value) counters[name] = value;
  }
  return counters;
}

// For the mirror, replay and the small queries that claim nothing.
int64_t ReserveOf(int64_t all) { return std::min<int64_t>(all / 10, int64_t{2} << 30); }

int64_t SpareInGroup(const Hierarchy& hierarchy, const Path& group, int64_t machine) {
  int64_t limit = 0;
  int64_t usage = 0;
  if (!(std::ifstream(group / hierarchy.limit) >> limit) || limit >= machine) return INT64_MAX;
  std::ifstream(group / hierarchy.usage) >> usage;
  std::map<std::string, int64_t> counters = ReadCounters(group / "memory.stat");
  return limit - usage + counters[hierarchy.active_cache] + counters[hierarchy.inactive_cache] +
         counters["slab_reclaimable"] - ReserveOf(limit);
}

}  // namespace

int64_t SpareMemory(const Path& root) {
  std::map<std::string, int64_t> kilobytes = ReadCounters(root / "proc/meminfo");
  if (!kilobytes.contains("MemAvailable:")) return INT64_MAX;
  const int64_t machine = kilobytes["MemTotal:"] << 10;
  int64_t spare = (kilobytes["MemAvailable:"] << 10) - ReserveOf(machine);
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    for (const Hierarchy& hierarchy : kHierarchies) {
      const size_t found = line.find(hierarchy.controller);
      if (found == std::string::npos) continue;
      Path group = root / hierarchy.mount;
      spare = std::min(spare, SpareInGroup(hierarchy, group, machine));
      for (const Path& name : Path(line.substr(found + hierarchy.controller.size())))
        spare = std::min(spare, SpareInGroup(hierarchy, group /= name, machine));
    }
  }
  return spare;
}

// What a process has claimed and not yet touched is still part of the spare memory.
void ReadersBudget::Renew(const Observation& seen) {
  if (!spare_memory_) return;
  if (const uint32_t refusals = report_.refused_claims; std::exchange(refusals_, refusals) != refusals)
    warn_until_ = seen.at + 1min;
  const bool at_work =
      seen.Any([](const Backend& backend) { return backend.active && backend.claimed_mb > 0; });
  if (seen.at < due_ && !at_work) return;
  due_ = seen.at + 5s;
  int64_t touched = 0;
  for (const Backend& backend : seen.backends) {
    if (backend.claimed_mb > 0)
      touched += std::min<int64_t>(backend.claimed_mb, PrivateMemory(backend.pid) * getpagesize() >> 20);
  }
  report_.budget_mb = (SpareMemory() >> 20) + touched;
}

std::optional<std::string> ReadersBudget::warning() const {
  if (Now() >= warn_until_) return std::nullopt;
  return "readers want more memory than this machine has to spare, so large queries fail: have them lower "
         "work_mem, or add memory or a mirror";
}

}  // namespace pgdiode
