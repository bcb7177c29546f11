// Runs several real supervisors with fake standbys, slow and lost answers, and crashes.
// PGDIODE_RESTART_SEEDS sets the number of seeds.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <random>

#include "instance/supervisor.h"

namespace pgdiode {
namespace {

constexpr Duration kStep = 100ms;
constexpr Duration kLongestRound = 700ms;

// How often each rare path ran.
struct Coverage {
  int turns = 0;
  int waits_as_last = 0;
  int rival_claims = 0;
  int expired = 0;
};

class SimulatedSite {
 public:
  SimulatedSite(uint64_t seed, Coverage& coverage) : random_(seed), coverage_(coverage) {
    loss_percent_ = OneIn(2) ? 0 : random_() % 60;
    for (size_t count = 2 + random_() % 4; count > 0; --count) {
      mirrors_.push_back({.role = OneIn(4) ? Presence::kAudit : Presence::kLive});
    }
  }

  void Run() {
    const Instant calm = now_ + 5min;
    const Instant end = calm + TurnWait::kAsLastOpen + 1min;
    const auto has_cause = [](const Mirror& mirror) { return !mirror.causes.empty(); };
    for (; now_ < calm || std::ranges::any_of(mirrors_, has_cause); now_ += kStep) {
      ASSERT_LT(now_, end) << "a mirror waits for ever";
      if (now_ < calm) Disturb();
      for (Mirror& mirror : mirrors_) {
        Poll(mirror);
        if (now_ >= mirror.next_round) Round(mirror);
      }
    }
  }

 private:
  struct Mirror {
    Presence::Role role = Presence::kLive;
    std::optional<Supervisor> supervisor;  // While pgdiode runs.
    std::optional<Instant> opens_at;       // While the standby runs.
    Instant next_round;
    std::map<RestartCause::Urgency, Instant> causes;  // With when each arose.
    bool retiring = false;                            // pgdiode exits with its standby.
    Announcement announced;
    std::optional<SiblingPoll> last_poll;
    std::optional<SiblingPoll> poll_under_way;
    size_t next_to_ask = 0;
  };

  bool OneIn(uint64_t count) { return random_() % count == 0; }
  Duration UpTo(Duration most) { return Duration(random_() % static_cast<uint64_t>(most.count())); }
  bool IsOpen(const Mirror& mirror) const { return mirror.opens_at && now_ >= *mirror.opens_at; }

  void EndProcess(Mirror& mirror) { mirror = {.role = mirror.role, .next_round = now_ + UpTo(1min)}; }

  void Disturb() {
    if (OneIn(600)) {  // Most causes reach every mirror at once.
      const auto urgency = OneIn(4) ? RestartCause::kDegraded : RestartCause::kPlanned;
      const bool retiring = OneIn(3);
      for (Mirror& mirror : mirrors_) {
        if (!mirror.opens_at || OneIn(8)) continue;
        mirror.causes.emplace(urgency, now_);
        mirror.retiring |= retiring;
      }
    }
    // A transaction with over 64 subtransactions keeps every standby that starts meanwhile closed.
    if (OneIn(8000)) overflowed_until_ = now_ + UpTo(OneIn(10) ? 2h : 15min);

    Mirror& victim = mirrors_[random_() % mirrors_.size()];
    if (!victim.supervisor || !victim.opens_at || !OneIn(700)) return;
    if (OneIn(3)) {
      victim.causes.emplace(OneIn(2) ? RestartCause::kImmediate : RestartCause::kPrompt, now_);
    } else if (OneIn(2)) {
      EndProcess(victim);
    } else {
      EndStandby(victim, *victim.supervisor, Error{"it crashed"});
    }
  }

  void EndStandby(Mirror& mirror, Supervisor& supervisor, const std::optional<Error>& failure) {
    mirror.announced = supervisor.Decide(Supervisor::Exited{failure}, now_).announcement;
    mirror.opens_at.reset();
    mirror.causes.clear();
    if (mirror.retiring) EndProcess(mirror);
  }

  // Each sibling answers at a moment of its own, and the poll is delivered later still.
  void Poll(Mirror& mirror) {
    if (!mirror.poll_under_way) {
      if (!mirror.announced.polling) return;
      mirror.poll_under_way = {now_, mirror.announced.claim};
      mirror.next_to_ask = 0;
    }
    while (mirror.next_to_ask < mirrors_.size() && !OneIn(3)) {
      const Mirror& sibling = mirrors_[mirror.next_to_ask++];
      if (&sibling == &mirror) continue;
      const bool answers = sibling.supervisor && random_() % 100 >= loss_percent_;
      mirror.poll_under_way->answers.push_back(
          {std::to_string(mirror.next_to_ask),
           answers ? std::optional(sibling.announced.presence) : std::nullopt});
    }
    if (mirror.next_to_ask == mirrors_.size() && OneIn(2))
      mirror.last_poll = std::exchange(mirror.poll_under_way, std::nullopt);
  }

  void Round(Mirror& mirror) {
    mirror.next_round = now_ + UpTo(kLongestRound);
    Supervisor& supervisor =
        mirror.supervisor ? *mirror.supervisor : mirror.supervisor.emplace(mirror.role, random_());
    if (!mirror.opens_at) {
      if (supervisor.Decide(Supervisor::Down{}, now_).start)
        mirror.opens_at = std::max(now_, overflowed_until_) + UpTo(OneIn(2) ? 2s : 60s);
      return;
    }
    const bool open = IsOpen(mirror);
    Supervisor::Running running{.replayed = ++lsn_,
                                .consistent = open,
                                .admitting = open,
                                .answering = open,
                                .poll = mirror.last_poll};
    Instant due = Instant::max();
    for (const auto& [urgency, since] : mirror.causes) {
      running.causes.push_back({urgency});
      due = std::min(due, since + (open ? Bound(urgency) : 0s));
    }
    const Supervisor::Actions actions = supervisor.Decide(running, now_);
    mirror.announced = actions.announcement;
    if (!actions.stop) {
      const bool may_wait = mirror.causes.empty() || (open && Bound(mirror.causes.begin()->first) > 0s);
      EXPECT_TRUE(may_wait && now_ - 2 * kLongestRound < due) << "a wait has passed its bound";
      NoteWait(mirror, actions);
      return;
    }
    if (now_ < due) CheckTurn(mirror);
    coverage_.expired += open && now_ >= due && mirror.causes.begin()->first == RestartCause::kPlanned;
    EndStandby(mirror, supervisor, std::nullopt);
  }

  static Duration Bound(RestartCause::Urgency urgency) {
    if (urgency == RestartCause::kPlanned) return TurnWait::kAsLastOpen;
    return urgency == RestartCause::kDegraded ? TurnWait::kWhileDegraded : 0s;
  }

  // Every closed mirror here is on its way back, so a restart before the bound must leave its readers
  // another.
  void CheckTurn(const Mirror& leaver) {
    ++coverage_.turns;
    bool any_open = false;
    bool has_peer = false;
    bool peer_open = false;
    for (const Mirror& other : mirrors_) {
      if (&other == &leaver) continue;
      const bool counts = IsOpen(other) || FailedUnseen(other);
      any_open |= counts;
      has_peer |= other.role == leaver.role;
      peer_open |= other.role == leaver.role && counts;
    }
    EXPECT_TRUE(any_open) << "a restart has left no mirror open";
    EXPECT_EQ(has_peer, peer_open) << "a restart has left no mirror of its role open";
    left_in_turn_[&leaver] = now_;
  }

  // No poll can foresee a crash, or a restart that may not wait.
  bool FailedUnseen(const Mirror& mirror) {
    return now_ - last_open_[&mirror] < Supervisor::kPollLasts + kLongestRound &&
           left_in_turn_[&mirror] < last_open_[&mirror];
  }

  void NoteWait(const Mirror& mirror, const Supervisor::Actions& actions) {
    if (IsOpen(mirror)) last_open_[&mirror] = now_;
    if (!actions.announcement.polling) return;
    const auto is_open = [this](const Mirror& other) { return IsOpen(other); };
    const auto claims = [](const Mirror& other) { return other.announced.claim.has_value(); };
    coverage_.waits_as_last += !actions.waits_for.empty() && std::ranges::count_if(mirrors_, is_open) == 1;
    coverage_.rival_claims += std::ranges::count_if(mirrors_, claims) > 1;
  }

  std::mt19937_64 random_;
  Coverage& coverage_;
  uint64_t loss_percent_ = 0;
  std::vector<Mirror> mirrors_;
  Instant now_{100h};
  Instant overflowed_until_;
  Lsn lsn_ = 0;
  std::map<const Mirror*, Instant> last_open_;
  std::map<const Mirror*, Instant> left_in_turn_;
};

TEST(RestartSimulationTest, APlannedRestartLeavesAMirrorOpenAndEveryWaitEnds) {
  const char* const wanted = secure_getenv("PGDIODE_RESTART_SEEDS");
  const uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 500;
  Coverage coverage;
  for (uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    SimulatedSite(seed, coverage).Run();
  }
  for (const auto& [name, count] : {std::pair{"turns", coverage.turns},
                                    {"waits_as_last", coverage.waits_as_last},
                                    {"rival_claims", coverage.rival_claims},
                                    {"expired", coverage.expired}}) {
    RecordProperty(name, count);
    EXPECT_GT(count, 0) << name;
  }
}

}  // namespace
}  // namespace pgdiode
