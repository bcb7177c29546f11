#include "link/channel/lead.h"

#include <cmath>

namespace pgdiode {
namespace {

constexpr Duration kQueueHalfLife = 250ms;
constexpr int kTrialShare = 20;  // Trials that lose take a twentieth of the time.

}  // namespace

Duration Lead::Leader::Queued(Instant now) const {
  const double halvings = Seconds(now - heard_at) / Seconds(kQueueHalfLife);
  return std::chrono::duration_cast<Duration>(queued * std::exp2(-std::max(halvings, 0.0)));
}

Lead::Role Lead::Choose(size_t receiver, RunId run, bool overdue, Duration round_trip, Instant now) {
  const Duration grace = Grace(round_trip);
  const Leader successor{receiver, now, now + round_trip + grace};
  const std::lock_guard lock(mutex_);
  Leader& leader = leaders_.try_emplace(run, successor).first->second;
  if (leader.receiver == receiver) return Role::kLead;
  if (!overdue || leader.storing || now < leader.safe_until) return Role::kWatch;
  if (!leader.backlog && leader.Queued(now) < grace / 2) {
    leader = successor;
    return Role::kLead;
  }
  const Duration trial_took = leader.trial_took[receiver];
  const bool silent = now - leader.heard_at > 2 * std::max(trial_took, round_trip + grace);
  if (now < leader.next_trial && !silent) return Role::kWatch;
  leader.safe_until = successor.safe_until + trial_took;
  return Role::kTry;
}

bool Lead::Leads(size_t receiver, RunId run) const {
  const std::lock_guard lock(mutex_);
  return leaders_.contains(run) && leaders_.at(run).receiver == receiver;
}

Lead::Leader* Lead::Find(size_t receiver, RunId run) {
  const auto found = leaders_.find(run);
  return found != leaders_.end() && found->second.receiver == receiver ? &found->second : nullptr;
}

void Lead::Resign(size_t receiver, RunId run) {
  const std::lock_guard lock(mutex_);
  if (Find(receiver, run)) leaders_.erase(run);
}

void Lead::NoteArrival(size_t receiver, RunId run, const Arrival& arrival, Instant now) {
  const std::lock_guard lock(mutex_);
  // After a burst of loss, the old leader's backlog may be ahead of all that its successor can bring.
  if (const auto any = leaders_.find(run);
      any != leaders_.end() && any->second.reached == 0 && arrival.backlog)
    any->second.receiver = receiver;
  Leader* leader = Find(receiver, run);
  if (!leader) return;
  leader->queued = std::max(leader->Queued(now), arrival.queued);
  leader->heard_at = now;
  leader->reached = arrival.end;
  leader->backlog = arrival.backlog;
  leader->storing = true;
}

void Lead::NoteStored(size_t receiver, RunId run) {
  const std::lock_guard lock(mutex_);
  if (Leader* leader = Find(receiver, run)) leader->storing = false;
}

void Lead::NoteTrial(size_t receiver, RunId run, uint64_t from, uint64_t end, Instant began, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto found = leaders_.find(run);
  if (found == leaders_.end()) return;
  Leader& leader = found->second;
  const Duration took = now - began;
  // It has to win clearly, since a change of leader wastes what is on its way.
  if (end > from && leader.reached < from + (end - from) / 2) leader = {receiver, now, now + 2 * took, end};
  leader.trial_took[receiver] = took;
  leader.next_trial = now + kTrialShare * took;
}

}  // namespace pgdiode
