#include "standby/process/observation.h"

#include <fmt/chrono.h>

#include <csignal>

#include "pgext/shared/board.h"

namespace pgdiode {

const Backend* Observation::Find(pid_t pid) const {
  const auto found = std::ranges::lower_bound(backends, pid, {}, &Backend::pid);
  return found != backends.end() && found->pid == pid ? &*found : nullptr;
}

const Backend* Observation::Find(Backend::Type type) const {
  const auto found = std::ranges::find(backends, type, &Backend::type);
  return found != backends.end() ? &*found : nullptr;
}

bool Observation::ReplayLocksCatalog() const {
  const Backend* const startup = Find(Backend::Type::kStartup);
  return (!replay_locks.empty() && IsCatalog(replay_locks.front().oid)) ||
         (startup && IsCatalog(startup->awaited_relation));
}

Result<Observation> Observe(ActivityReport& report, const ActivityRequest& request,
                            const std::function<bool()>& give_up) {
  const Instant began = Now();
  report.request = request;
  const uint32_t asked = ++report.asked;
  AnnounceChange(report.asked);
  for (uint32_t answered = 0; (answered = report.answered) != asked;
       AwaitChange(report.answered, answered, 20)) {
    const pid_t worker = report.worker;
    if (give_up() || worker <= 0 || kill(worker, 0) != 0) return Fail("its background worker has ended");
    if (Now() < began + 5s) continue;
    kill(worker, SIGCONT);
    return Fail("its background worker has not answered for 5 s");
  }
  const auto first = [](const auto& all, size_t count) {
    return std::vector(all.begin(), all.begin() + std::min(count, all.size()));
  };
  Observation observation{report.server, began, Now(), first(report.backends, report.backend_count),
                          first(report.replay_locks, report.replay_lock_count)};
  std::ranges::sort(observation.replay_locks, {}, &LockLoan::Relation::oid);
  return observation;
}

int64_t BeginningOf(const Backend& session) {
  if (session.xact_start != 0) return session.xact_start;
  return session.query_start != 0 ? session.query_start : session.backend_start;
}

std::string DescribeTransaction(const Backend& session) {
  return fmt::format("the transaction that {} began at {:%F %T}+00 in process {}", session.login.user.data(),
                     fmt::gmtime(BeginningOf(session) / 1'000'000), session.pid);
}

}  // namespace pgdiode
