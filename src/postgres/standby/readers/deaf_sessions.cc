#include "postgres/standby/readers/deaf_sessions.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <algorithm>
#include <fstream>

#include "postgres/standby/access/tcp_sessions.h"
#include "postgres/standby/readers/catalog_deadlocks.h"

namespace pgdiode {
namespace {

constexpr Duration kLookInterval = 200ms;  // Each look goes through all of the machine's processes.

// Whether its last wait for its client was for room to write. An epoll descriptor lists "tfd: 9 events: 1c".
bool WaitsToWrite(pid_t pid) {
  const Path descriptors = fmt::format("/proc/{}/fdinfo", pid);
  for (const std::string& name : RealDisk().List(descriptors).value_or(std::vector<std::string>())) {
    std::ifstream info(descriptors / name);
    for (std::string word; info >> word;) {
      uint32_t events = 0;
      if (word == "events:" && info >> std::hex >> events && (events & EPOLLOUT) != 0) return true;
    }
  }
  return false;
}

}  // namespace

bool DeafSessions::Tend(bool overstay) {
  if (!overstay) to_end_ = 1;
  if (Now() < next_look_) return replay_waits_;
  const Waits waits = ReadWaits(pgdata_);
  replay_waits_ = waits.replay;

  // Replay signals the one in its way every 5 ms, which wakes and has nothing to do. One whose client is
  // merely slow has work for each turn, and another has no turns.
  std::map<pid_t, Effort> deaf;
  std::multimap<uint64_t, pid_t> by_work_per_turn;
  for (const pid_t pid : waits.working) {
    if (!replay_waits_ || !WaitsToWrite(pid)) continue;
    Effort& now = deaf[pid];
    uint64_t queued = 0;
    std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> now.nanoseconds >> queued >> now.turns;
    const auto before = deaf_.find(pid);
    if (before == deaf_.end()) continue;
    const uint64_t turns = now.turns - before->second.turns;
    by_work_per_turn.emplace(turns > 1 ? (now.nanoseconds - before->second.nanoseconds) / turns : UINT64_MAX,
                             pid);
  }
  deaf_ = std::move(deaf);

  if (overstay && !by_work_per_turn.empty()) {
    size_t ended = 0;
    for (const auto& [work, pid] : by_work_per_turn) {
      if (ended++ == to_end_) break;
      spdlog::warn("ending the session in process {}: its client does not read, and replay waits", pid);
      EndSession(pid);
    }
    to_end_ = std::min<size_t>(2 * to_end_, 1024);
  }
  next_look_ = Now() + kLookInterval;
  return replay_waits_;
}

}  // namespace pgdiode
