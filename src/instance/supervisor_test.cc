#include "instance/supervisor.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

using enum RestartCause::Urgency;
using Shutdown = Supervisor::Shutdown;

class SupervisorTest : public testing::Test {
 protected:
  void AddSibling(const std::string& name, Presence::Phase phase, Presence::Role role = Presence::kLive) {
    siblings.push_back({name + ":7501", Presence{phase, role, 9, name}});
  }

  // One round, with a poll that began after the last.
  const Supervisor::Actions& Step() {
    now += 1s;
    running.poll = {now, actions.announcement.claim, siblings};
    return actions = supervisor.Decide(running, now);
  }

  // From the first report of a cause until the stop. Claiming a turn takes one round.
  Duration Delay(RestartCause::Urgency urgency) {
    running.causes = {{urgency, "a cause"}};
    const Instant reported = now + 1s;
    while (!Step().stop && now < reported + 24h) {
    }
    supervisor.Decide(Supervisor::Exited{}, now);
    EXPECT_TRUE(supervisor.Decide(Supervisor::Down{}, now).start);
    return now - reported;
  }

  Instant now{100h};
  Supervisor supervisor{Presence::kLive, 5};
  Supervisor::Running running{.consistent = true, .admitting = true, .answering = true};
  std::vector<SiblingPoll::Answer> siblings;
  Supervisor::Actions actions;
};

TEST_F(SupervisorTest, ARestartThatKeepsAnswersRightNeverWaits) {
  AddSibling("b", Presence::kReturning);
  for (const auto urgency : {kImmediate, kPrompt}) {
    EXPECT_EQ(Delay(urgency), 0s);
    EXPECT_EQ(actions.stop, urgency == kImmediate ? Shutdown::kImmediate : Shutdown::kFast);
  }
}

TEST_F(SupervisorTest, AClosedMirrorNeverWaits) {
  AddSibling("b", Presence::kReturning);
  running.admitting = running.answering = false;
  EXPECT_EQ(Delay(kPlanned), 0s);
  running.admitting = running.faulty = true;
  EXPECT_EQ(Delay(kPlanned), 0s);
  running.faulty = false;  // Its trial login is only slow.
  EXPECT_EQ(Delay(kPlanned), 1h);
}

TEST_F(SupervisorTest, AnOwnerKeepsItsTurnUntilItWithdrawsTheCause) {
  AddSibling("b", Presence::kReturning);
  running.causes = {{kPlanned, "a new database", /*by_owner=*/true}};
  for (int round = 0; round < 10; ++round) EXPECT_FALSE(Step().owners_turn);
  siblings.clear();
  Step();
  EXPECT_TRUE(Step().owners_turn);
  AddSibling("b", Presence::kReturning);
  for (int round = 0; round < 10; ++round) EXPECT_TRUE(Step().owners_turn && !actions.stop);
  EXPECT_EQ(actions.announcement.presence.phase, Presence::kReturning);
  running.causes.clear();
  for (int round = 0; round < 10; ++round) EXPECT_FALSE(Step().owners_turn);
  EXPECT_EQ(actions.announcement.presence.phase, Presence::kServing);
}

TEST_F(SupervisorTest, TheLastOpenMirrorWaitsLongestAndSaysForWhom) {
  AddSibling("b", Presence::kReturning);
  running.causes = {{kPlanned, "a cause"}};
  EXPECT_EQ(Step().waits_for, "b, which is on its way back");
  EXPECT_EQ(Delay(kDegraded), 30s);
  EXPECT_EQ(Delay(kAfterAudits), 30s);
  AddSibling("audit", Presence::kServing, Presence::kAudit);
  EXPECT_EQ(Delay(kPlanned), 1h);
  AddSibling("c", Presence::kServing);
  EXPECT_EQ(Delay(kPlanned), 10min + 1s);
  EXPECT_EQ(Delay(kDegraded), 1s);
}

TEST_F(SupervisorTest, AHaltedSiblingIsNotAwaitedAndASilentOneBriefly) {
  AddSibling("b", Presence::kOut);
  EXPECT_EQ(Delay(kPlanned), 1s);
  siblings[0].presence.reset();
  EXPECT_EQ(Delay(kPlanned), 3min + 1s);
}

TEST_F(SupervisorTest, AnAuditMirrorLetsItsTransactionsEnd) {
  supervisor = Supervisor(Presence::kAudit, 5);
  AddSibling("b", Presence::kReturning);
  running.causes = {{kAfterAudits, "a cause"}};
  EXPECT_FALSE(Step().drain);
  now += 1h;
  EXPECT_TRUE(Step().drain);
  EXPECT_FALSE(Step().stop);
  running.drained = true;
  EXPECT_EQ(Step().stop, Shutdown::kFast);
}

TEST_F(SupervisorTest, AnAuditMirrorClaimsItsTurnOnlyOnceItIsDrained) {
  supervisor = Supervisor(Presence::kAudit, 5);
  AddSibling("b", Presence::kServing);
  running.causes = {{kAfterAudits, "a cause"}};
  EXPECT_TRUE(Step().drain);
  EXPECT_FALSE(Step().announcement.claim);
  running.drained = true;
  EXPECT_TRUE(Step().announcement.claim);
  running.drained = false;
  EXPECT_FALSE(Step().stop);
  EXPECT_FALSE(Step().announcement.claim);
  running.drained = true;
  Step();
  EXPECT_EQ(Step().stop, Shutdown::kFast);
}

TEST_F(SupervisorTest, AStallRestartsItAtMostEveryFiveMinutesAndHidesNoOtherCause) {
  running.alone = true;
  EXPECT_EQ(Delay(kStalled), 0s);
  EXPECT_EQ(Delay(kStalled), 5min - 1s);
  running.causes.push_back({kPlanned, "an update"});
  EXPECT_TRUE(Step().stop);
  EXPECT_EQ(actions.reason, "an update");
}

TEST_F(SupervisorTest, FailuresBackOffAndAreForgivenOnceReplayGetsFurther) {
  running.replayed = 100;
  Step();
  running = {.replayed = 100};
  for (const Duration pause : {50ms, 100ms, 200ms, 400ms, 800ms, 1600ms, 2000ms, 2000ms}) {
    actions = supervisor.Decide(Supervisor::Exited{Error{"it crashed"}}, now);
    EXPECT_EQ(actions.log_failure, pause == 50ms);
    EXPECT_EQ(supervisor.lasting_failure().has_value(), pause >= 200ms);
    EXPECT_EQ(actions.announcement.presence.phase, Presence::kReturning);
    EXPECT_EQ(supervisor.Decide(Supervisor::Down{}, now).sleep, pause);
    EXPECT_TRUE(supervisor.Decide(Supervisor::Down{}, now += pause).start);
    Step();
  }
  ++running.replayed;
  Step();
  EXPECT_EQ(supervisor.failures(), 0);
}

TEST(PresenceTest, RoundTripsAndRefusesAnUnknownPhase) {
  const Presence presence{Presence::kClaiming, Presence::kAudit, 77, "north-2"};
  Bytes bytes = presence.Encode();
  EXPECT_EQ(Presence::Parse(bytes).value(), presence);
  bytes[0] = 4;
  EXPECT_EQ(Presence::Parse(bytes).error().message, "a sibling's presence is malformed");
}

}  // namespace
}  // namespace pgdiode
