#include "instance/admission_policy.h"

#include <algorithm>

namespace pgdiode {

uint64_t AdmissionPolicy::NoteStart() {
  stage_ = Stage::kAwaitingHistory;
  return ++start_;
}

AdmissionPolicy::Clearance AdmissionPolicy::Decide(const History& history) {
  if (auto obstacle = Clear(history)) return {standing_, std::move(obstacle)};
  // While it is replaceable, a crash could get it replaced by a database that shows less.
  if (history.replaceable || history.unrecorded)
    return {standing_, "it is recording that this database is in use", /*record=*/!history.replaceable};
  standing_ = Standing::kInUse;
  if (history.start != start_ || (stage_ != Stage::kAwaitingHistory && !history.overruled))
    return {standing_};
  stage_ = std::max(stage_, Stage::kReplaying);
  target_ = history.overruled ? 0 : history.replay_to;
  return {.standing = standing_, .new_target = true};
}

std::optional<std::string> AdmissionPolicy::Clear(const History& history) {
  if (standing_ < Standing::kCleared)
    standing_ = history.overruled ? Standing::kCleared : Standing::kUnproven;
  if (history.damaged) return "its files are damaged, so another database is being built";
  if (history.origin_unchecked) return "it is checking which history its files are of";
  if (standing_ >= Standing::kCleared) return std::nullopt;
  if (history.doubt) return history.doubt;
  if (history.replaceable && history.dead_end)
    return "its new database cannot reach the present, so another is being built";
  // Replay may yet show that its copy cannot be right.
  if (history.replaceable && !history.consistent) return "it is replaying the WAL of its base copy";
  standing_ = history.uncompared ? Standing::kAwaitsComparison : Standing::kCleared;
  if (history.uncompared) return "it is comparing its sibling's pages with the plant's copy";
  return std::nullopt;
}

AdmissionPolicy::Actions AdmissionPolicy::Decide(const Server& server) {
  if (stage_ == Stage::kAwaitingHistory) return {};
  Actions actions{.caught_up = server.replayed >= target_};
  const bool replayed_enough =
      server.verified_from &&
      (server.wal_is_over || server.replayed >= std::max(target_, *server.verified_from));
  if (stage_ == Stage::kReplaying && !(server.connected && replayed_enough)) return actions;
  actions.guard = true;
  actions.inspect = server.guarded_from && server.replayed >= *server.guarded_from && !server.unfit &&
                    !RestartBarsReaders(server.causes);
  actions.admit = actions.inspect && server.inspected && server.revocations_known;
  stage_ = actions.admit ? Stage::kAdmitting : Stage::kGuarding;
  return actions;
}

// A closed standby is restarted at once for any cause but a repeated stall, so it does not open first.
bool AdmissionPolicy::RestartBarsReaders(const std::vector<RestartCause>& causes) const {
  return std::ranges::any_of(causes, [this](const RestartCause& cause) {
    return stage_ == Stage::kAdmitting ? !cause.AllowsReaders() : cause.urgency != RestartCause::kStalled;
  });
}

}  // namespace pgdiode
