#include "sender/node/urgent_threads.h"

#include <algorithm>

namespace pgdiode {
namespace {

// An ordinary thread may lose its core while it has the lock, so that is taken seldom.
constexpr Duration kLookInterval = 50ms;
constexpr Duration kAboutAsOld = 100ms;
// A log that has caught up would soon be behind again on its own thread.
constexpr Duration kLinger = 10s;

Instant Since(Duration uncut) { return uncut < UrgentThreads::kBehind ? Instant::max() : Now() - uncut; }

}  // namespace

Result<> UrgentThreads::Repeat(const std::function<Result<>()>& step,
                               const std::function<Duration()>& uncut) {
  std::unique_lock lock(mutex_);
  const auto log = logs_.emplace(logs_.end());
  lock.unlock();
  Result<> outcome;
  for (Instant look_at; outcome;) {
    const Duration age = uncut();
    const bool changed = (age >= kBehind) != (log->since != Instant::max());
    const bool looks = changed || (age >= kBehind && Now() >= look_at);
    if (looks) look_at = Now() + kLookInterval;
    if (looks && TakeThread(*log, age)) {
      const auto stay = std::make_shared<std::packaged_task<Result<>()>>([&, owner = thread_owner] {
        thread_owner = owner;
        return Stay(*log, step, uncut);
      });
      std::future<Result<>> stayed = stay->get_future();
      threads_.Add([stay] { (*stay)(); });
      outcome = stayed.get();
    } else {
      outcome = step();
    }
  }
  lock.lock();
  logs_.erase(log);
  return outcome;
}

Result<> UrgentThreads::Stay(Log& log, const std::function<Result<>()>& step,
                             const std::function<Duration()>& uncut) {
  Result<> outcome;
  for (Instant behind_at = Now(), look_at = behind_at + kLookInterval; (outcome = step());) {
    const Instant now = Now();
    const Duration age = uncut();
    if (age >= kBehind) behind_at = now;
    if (now < look_at) continue;
    look_at = now + kLookInterval;
    if (now - behind_at >= kLinger || !MayKeepThread(log, age)) break;
  }
  const std::lock_guard lock(mutex_);
  log.has_thread = false;
  ++free_;
  return outcome;
}

size_t UrgentThreads::OlderThatWait(const Log& log) const {
  return std::ranges::count_if(
      logs_, [&](const Log& other) { return !other.has_thread && other.since < log.since - kAboutAsOld; });
}

bool UrgentThreads::TakeThread(Log& log, Duration uncut) {
  const std::lock_guard lock(mutex_);
  log.since = Since(uncut);
  log.has_thread = uncut >= kBehind && OlderThatWait(log) < free_;
  free_ -= log.has_thread;
  return log.has_thread;
}

// The youngest gives way.
bool UrgentThreads::MayKeepThread(Log& log, Duration uncut) {
  const std::lock_guard lock(mutex_);
  log.since = Since(uncut);
  const auto is_younger = [&](const Log& other) { return other.has_thread && other.since > log.since; };
  return OlderThatWait(log) <= free_ || std::ranges::any_of(logs_, is_younger);
}

}  // namespace pgdiode
