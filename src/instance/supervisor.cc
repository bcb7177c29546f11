#include "instance/supervisor.h"

#include <algorithm>

namespace pgdiode {
namespace {

// One crash may be bad luck, and so may two.
constexpr int kFailuresUntilStuck = 3;
constexpr Duration kClaimOutlastsReaders = 2s;

Duration BackOff(int failures) { return std::min<Duration>(50ms * (1 << std::min(failures - 1, 6)), 2s); }

}  // namespace

Supervisor::Actions Supervisor::Decide(const Observed& observed, Instant now) {
  Actions actions = std::visit([&](const auto& what) { return Handle(what, now); }, observed);
  const auto* running = std::get_if<Running>(&observed);
  const bool answering = running != nullptr && running->answering && !actions.stop && !actions.owners_turn;
  answering_since_ = answering ? answering_since_.value_or(now) : std::optional<Instant>();
  actions.announcement = Announce(answering && running->faulty, now);
  return actions;
}

std::optional<Error> Supervisor::lasting_failure() const {
  return failures_ >= kFailuresUntilStuck ? std::optional(last_failure_) : std::nullopt;
}

Supervisor::Actions Supervisor::Handle(const Down& /*down*/, Instant now) {
  if (const auto* backing_off = std::get_if<BackingOff>(&stage_); backing_off && now < backing_off->until)
    return {.sleep = backing_off->until - now};
  stage_ = Starting{};
  return {.start = true};
}

Supervisor::Actions Supervisor::Handle(const Exited& exited, Instant now) {
  bool news = false;
  if (exited.failure) {
    news = failures_ == 0 || exited.failure->message != last_failure_.message;
    last_failure_ = *exited.failure;
    ++failures_;
  }
  stage_ = BackingOff{exited.failure ? now + BackOff(failures_) : now};
  return {.log_failure = news && !exited.damaged};
}

Supervisor::Actions Supervisor::Handle(const Closing& /*closing*/, Instant /*now*/) {
  stage_ = Stopping{};
  return {};
}

Supervisor::Actions Supervisor::Handle(const Running& running, Instant now) {
  NoteProgress(running, now);
  // A trial login that is merely slow does not show that readers have nothing to lose.
  const bool open = running.admitting && (running.answering || !running.faulty);

  std::vector<RestartCause> causes = running.causes;
  std::ranges::stable_sort(causes, {}, &RestartCause::urgency);
  const bool has_turn = !open || running.alone || std::holds_alternative<HandingOver>(stage_);
  const RestartCause* after_audits = nullptr;
  const RestartCause* in_turn = nullptr;
  for (const RestartCause& cause : causes) {
    if (cause.urgency == RestartCause::kStalled && now < next_stall_restart_) continue;
    if (!cause.AllowsReaders()) return Restart(cause, now);
    if (cause.urgency == RestartCause::kAfterAudits && role_ == Presence::kAudit && running.admitting) {
      if (has_turn && running.drained) return Restart(cause, now);
      after_audits = &cause;
    } else if (has_turn) {
      return Restart(cause, now);
    } else if (in_turn == nullptr) {
      in_turn = &cause;
    }
  }

  Actions actions;
  if (in_turn != nullptr) {
    actions = AwaitTurn(*in_turn, /*ready=*/true, running.poll, now);
  } else if (after_audits != nullptr && !has_turn) {
    actions = AwaitTurn(*after_audits, running.drained, running.poll, now);
  } else {
    stage_ = open ? Stage(Open{}) : Stage(Replaying{});
  }
  actions.drain = after_audits != nullptr && !actions.stop && actions.waits_for.empty();
  if (actions.drain) actions.reason = after_audits->reason;
  return actions;
}

// Failures are forgiven once replay is past where they happened, or has stood there in health for a while.
void Supervisor::NoteProgress(const Running& running, Instant now) {
  const bool first = std::holds_alternative<Starting>(stage_);
  if (first) furthest_before_start_ = furthest_;
  if (first || !running.consistent) last_inconsistent_ = now;
  furthest_ = std::max(furthest_, running.replayed);
  if (running.replayed > furthest_before_start_ ||
      (running.replayed == furthest_ && now - last_inconsistent_ > 1s))
    failures_ = 0;
}

// One that is not `ready` keeps its place in the queue, but claims no turn that siblings would wait for.
Supervisor::Actions Supervisor::AwaitTurn(const RestartCause& cause, bool ready,
                                          const std::optional<SiblingPoll>& poll, Instant now) {
  TurnWait wait(role_, now);
  std::optional<Instant> claim;
  if (auto* queued = std::get_if<Queued>(&stage_)) {
    wait = std::move(queued->wait);
  } else if (auto* claiming = std::get_if<Claiming>(&stage_)) {
    wait = std::move(claiming->wait);
    claim = claiming->since;
  }
  wait.NoteDegraded(cause.urgency != RestartCause::kPlanned, now);
  const bool expired = wait.Expired(now);
  if (expired && ready) return Restart(cause, now);

  const bool informed = poll && now - poll->began < kPollLasts;
  if (informed) wait.NotePoll(*poll);
  // A sibling of a higher rank withdraws its claim when it sees ours, so ours stands meanwhile.
  const std::optional<std::string> obstacle = expired ? std::nullopt : wait.Obstacle(rank_, now);
  // Readers get a moment between any two in which it is ready.
  const bool soon_ready = ready || (claim && now - *claim < kClaimOutlastsReaders);
  if (!informed || obstacle || !soon_ready) {
    stage_ = Queued{std::move(wait)};
    return {.reason = cause.reason, .waits_for = obstacle.value_or("")};
  }
  if (ready && claim && poll->claim == claim && !wait.Obstacle(UINT64_MAX, now)) return Restart(cause, now);
  stage_ = Claiming{std::move(wait), claim.value_or(now)};
  return {.reason = cause.reason};
}

Supervisor::Actions Supervisor::Restart(const RestartCause& cause, Instant now) {
  if (cause.urgency == RestartCause::kStalled) next_stall_restart_ = now + kBetweenStallRestarts;
  stage_ = cause.by_owner ? Stage(HandingOver{}) : Stage(Stopping{});
  if (cause.by_owner) return {.owners_turn = true, .reason = cause.reason};
  return {.stop = cause.urgency == RestartCause::kImmediate ? Shutdown::kImmediate : Shutdown::kFast,
          .reason = cause.reason};
}

// A standby that keeps failing counts as returning, so that a bad update does not close its siblings at once.
Announcement Supervisor::Announce(bool faulty, Instant now) const {
  Announcement announcement{.presence = {Presence::kReturning, role_, rank_},
                            .polling = std::holds_alternative<Queued>(stage_)};
  if (const auto* claiming = std::get_if<Claiming>(&stage_)) {
    announcement.presence.phase = Presence::kClaiming;
    announcement.polling = true;
    announcement.claim = claiming->since;
  } else if (faulty) {
    announcement.presence.phase = Presence::kOut;
  } else if (answering_since_ && now - *answering_since_ >= kBalancerNotices) {
    announcement.presence.phase = Presence::kServing;
  }
  return announcement;
}

}  // namespace pgdiode
