#include "postgres/standby/readers/catalog_deadlocks.h"

#include <spdlog/spdlog.h>

#include "postgres/standby/access/tcp_sessions.h"
#include "postgres/standby/process/process.h"

namespace pgdiode {
namespace {

constexpr Duration kLookInterval = 250ms;  // Each look goes through all of the machine's processes.
constexpr Duration kBeforeLogins = 1s;
// Replay looks whether a reader has finished at least once a second.
constexpr Duration kBeforeDeadlock = 5s;

}  // namespace

// A client's title is "postgres: USER DATABASE ADDRESS(PORT) ACTIVITY", with "[local]" for our own.
Waits ReadWaits(const Path& pgdata) {
  Waits waits;
  for (const pid_t pid : ServerProcesses(pgdata).value_or(std::set<pid_t>())) {
    const std::string title = ProcessTitle(pid);
    const bool reader = title.find(") ") != std::string::npos && title.find(" [local] ") == std::string::npos;
    if (!title.ends_with(" waiting")) {
      if (reader && !title.ends_with(") idle")) waits.working.push_back(pid);
    } else if (title.ends_with(" startup waiting") || title.ends_with(" authentication waiting")) {
      waits.logins.push_back(pid);
    } else if (reader) {
      waits.readers.push_back(pid);
    } else {
      waits.replay |= title.find(": startup ") != std::string::npos;
    }
  }
  return waits;
}

bool OwnLoginWaits(const Path& pgdata, const std::string& database) {
  return std::ranges::any_of(ReadWaits(pgdata).logins, [&](pid_t pid) {
    return ProcessTitle(pid).find(' ' + database + " [local] ") != std::string::npos;
  });
}

namespace {

void End(const std::vector<pid_t>& pids, std::string_view what) {
  for (const pid_t pid : pids) {
    spdlog::warn("ending the {} in process {}: it and replay may wait for each other", what, pid);
    EndSession(pid);
  }
}

}  // namespace

void CatalogDeadlocks::Tend(bool catalog_locked, bool answered) {
  if (catalog_locked && Now() < next_look_) return;
  next_look_ = Now() + kLookInterval;
  const Waits waits = catalog_locked ? ReadWaits(pgdata_) : Waits();
  replay_waits_.Set(waits.replay);
  all_wait_.Set(waits.replay && waits.working.empty() && !answered);
  if (replay_waits_.Over(kBeforeLogins) && Now() >= next_logins_) {
    End(waits.logins, "login");
    next_logins_ = Now() + kBeforeDeadlock;
  }
  if (all_wait_.Over(kBeforeDeadlock)) {
    End(waits.readers, "session");
    all_wait_.Set(false);
  }
}

}  // namespace pgdiode
