#include "standby/readers/replay_wait.h"

namespace pgdiode {

using Activity = StallDetector::Activity;
using Type = Backend::Type;
using Wait = Backend::Wait;

Activity ReplayActivity(const Observation& seen, bool storage_awaited) {
  const Backend* const startup = seen.Find(Type::kStartup);
  if (startup == nullptr) return Activity::kWorking;
  const Wait wait = startup->wait;
  if (wait == Wait::kWal) return Activity::kWaitingForWal;
  if (storage_awaited && (wait == Wait::kNone || wait == Wait::kLwLock || wait == Wait::kOthersIo))
    return Activity::kWaitingForSync;
  const bool writer_at_disk = seen.Any(
      [](const Backend& backend) { return backend.type == Type::kWriter && backend.wait == Wait::kIo; });
  // Once its patience is over, replay naps between cancels, and reports no wait event at all.
  const bool for_reader = wait == Wait::kLock || wait == Wait::kConflict ||
                          (wait == Wait::kNone && seen.Any(&Backend::conflicts)) ||
                          ((wait == Wait::kLwLock || wait == Wait::kOther) && !writer_at_disk);
  return for_reader ? Activity::kWaitingForReader : Activity::kWorking;
}

Terminations BlockedClients::Decide(const Observation& seen, bool too_long) {
  std::erase_if(logins_, [&](const auto& login) { return seen.Find(login.first) == nullptr; });
  // Replay names those in its way, except when it waits for a buffer pin or a barrier.
  const bool named = seen.Any(&Backend::conflicts);
  std::vector<Backend> blocked;
  for (const Backend& backend : seen.backends) {
    const bool writes = backend.type == Type::kReader && backend.wait == Wait::kClientWrite;
    const bool slow_login = backend.type == Type::kLogin &&
                            seen.at > logins_.try_emplace(backend.pid, seen.at).first->second + 250ms;
    if (too_long && (writes || slow_login) && (backend.conflicts || !named)) blocked.push_back(backend);
  }
  std::ranges::sort(blocked, {}, [](const Backend& backend) {
    return std::tuple(backend.type, backend.xact_start == 0, backend.xact_start);
  });
  blocked.resize(std::min(blocked.size(), count_));
  count_ = too_long ? count_ + blocked.size() : 1;
  Terminations ended;
  for (const Backend& backend : blocked)
    ended.emplace_back(backend.pid, "it waits for its client, and replay waits");
  return ended;
}

Terminations BlockedClients::FindSuspended(const Observation& seen, bool replay_waits) {
  const auto before = std::exchange(silent_since_, {});
  Terminations ended;
  for (const Backend& backend : seen.backends) {
    if (backend.type != Type::kOwnSession || (!backend.has_snapshot && backend.xact_start == 0) ||
        (backend.wait != Wait::kClientWrite && backend.wait != Wait::kClient))
      continue;
    const std::pair statement(backend.pid, backend.query_start);
    const Instant since = silent_since_[statement] =
        before.contains(statement) ? before.at(statement) : seen.at;
    if (replay_waits && seen.at > since + 1s)
      ended.emplace_back(backend.pid, "its program has stopped in a transaction, and replay waits");
  }
  return ended;
}

}  // namespace pgdiode
