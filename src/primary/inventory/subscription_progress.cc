#include "primary/inventory/subscription_progress.h"

#include <algorithm>

namespace pgdiode {
namespace {

constexpr Duration kIdleAfter = 250ms;
constexpr Duration kNoBacklogWithin = 4s;
constexpr Duration kClocksAgree = 1s;
constexpr int kDriftPerPart = 1000;

}  // namespace

void SubscriptionProgress::Replace(const ApplyWorker& worker, Instant now) {
  const bool stuck = watched_ && !watched_->passed && worker.keepalive <= heard_;
  trial_ = stuck ? std::clamp(2 * (watched_->seen - watched_->since), kShortestTrial, kLongestTrial)
                 : kShortestTrial;
  watched_ = {.last = worker,
              .since = now - worker.silent_for,
              .seen = now,
              .to_pass = std::max(heard_, worker.received),
              .clock_lead = worker.transit};
}

void SubscriptionProgress::Note(const std::optional<ApplyWorker>& worker, Instant now) {
  if (!worker) return;
  if (!watched_ || watched_->last.pid != worker->pid) Replace(*worker, now);
  Watched& watched = *watched_;
  const bool new_keepalive = worker->keepalive > watched.last.keepalive;
  const bool waiting = !worker->applying && worker->last_was_keepalive;
  // The publisher leaves out the keepalive if the worker's reply has come first. That is no sign of a backlog
  // if there was none just before, or if nothing follows for long.
  const bool needs_none = now - watched.at_end <= kNoBacklogWithin || worker->silent_for >= kNoBacklogWithin;
  const bool idle = !worker->applying && worker->silent_for >= kIdleAfter && (waiting || needs_none);
  const bool flows = new_keepalive && now - watched.flowed <= kNoBacklogWithin;

  // No message waits in the socket of an idle worker, so the time that one takes shows the clocks'
  // difference.
  const Duration drifted = watched.clock_lead + (now - watched.seen) / kDriftPerPart;
  watched.clock_lead = idle ? worker->transit : std::min(drifted, worker->transit);
  watched.knows_lead |= idle || waiting || std::chrono::abs(worker->transit) < kClocksAgree;

  watched.passed |= (idle || flows) && worker->keepalive > watched.to_pass;
  const Duration trial = worker->received < heard_ ? kTrialBehindPredecessor : trial_;
  watched.trusted |= watched.passed || ((idle || flows) && now - watched.since >= trial);
  if (watched.trusted && (idle || (flows && watched.knows_lead))) {
    const Instant proven =
        idle ? now : now - std::max(worker->keepalive_age - watched.clock_lead, Duration());
    current_at_ = std::max(current_at_.value_or(proven), proven);
  }

  heard_ = watched.trusted ? worker->received : std::max(heard_, worker->received);
  if (idle || flows) watched.at_end = now;
  if (idle || waiting || new_keepalive) watched.flowed = now;
  watched.last = *worker;
  watched.seen = now;
}

}  // namespace pgdiode
