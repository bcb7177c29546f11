#include "instance/turn_wait.h"

#include <fmt/format.h>

namespace pgdiode {

void TurnWait::NoteDegraded(bool degraded, Instant now) {
  degraded_since_ = degraded ? degraded_since_.value_or(now) : std::optional<Instant>();
}

void TurnWait::NotePoll(const SiblingPoll& poll) {
  std::map<std::string, Sibling> polled;
  for (const auto& [address, presence] : poll.answers) {
    const auto known = siblings_.find(address);
    Sibling sibling = known != siblings_.end() ? known->second : Sibling{.heard_at = since_};
    if (presence) sibling = {*presence, poll.began};
    sibling.silent = !presence;
    polled[address] = std::move(sibling);
  }
  siblings_ = std::move(polled);
}

bool TurnWait::Expired(Instant now) const {
  return now - since_ >= kAsLastOpen || (degraded_since_ && now - *degraded_since_ >= kWhileDegraded);
}

std::optional<std::string> TurnWait::Obstacle(uint64_t highest_rank, Instant now) const {
  struct Group {
    bool served = false;
    std::optional<std::string> awaited;
  };
  Group all;
  Group same_role;  // Live readers cannot use an audit mirror, nor audits a live one.
  for (const auto& [address, sibling] : siblings_) {
    const Presence& presence = sibling.presence;
    if (sibling.silent ? now - sibling.heard_at >= kForSilentSibling : presence.phase == Presence::kOut)
      continue;
    const bool yields = presence.phase == Presence::kClaiming && presence.rank > highest_rank;
    if (!sibling.silent && (presence.phase == Presence::kServing || yields)) {
      all.served = true;
      same_role.served |= presence.role == role_;
      continue;
    }
    all.awaited = fmt::format("{}, which {}", presence.name.empty() ? address : presence.name,
                              sibling.silent ? "does not answer" : "is on its way back");
    if (presence.role == role_ || presence.role == Presence::kUnknown) same_role.awaited = all.awaited;
  }
  if (!same_role.served && same_role.awaited) return same_role.awaited;
  const bool patient = !degraded_since_ && now - since_ < kForAnySibling;
  return patient || !all.served ? all.awaited : std::nullopt;
}

}  // namespace pgdiode
