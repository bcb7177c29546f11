#include "instance/admission_policy.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using History = AdmissionPolicy::History;
using Server = AdmissionPolicy::Server;
using Standing = AdmissionPolicy::Standing;
using ::testing::HasSubstr;
using ::testing::Optional;

// A standby in its first start, with nothing to keep it closed.
class AdmissionPolicyTest : public ::testing::Test {
 protected:
  bool Admits() {
    policy.Decide(history);
    return policy.Decide(server).admit;
  }

  AdmissionPolicy policy;
  History history{.start = policy.NoteStart(), .replay_to = 100, .consistent = true};
  Server server{.connected = true,
                .replayed = 100,
                .verified_from = 0,
                .guarded_from = 0,
                .inspected = true,
                .revocations_known = true};
};

TEST_F(AdmissionPolicyTest, EachConditionAloneKeepsReadersOut) {
  using Spoil = void (*)(History&, Server&);
  const std::vector<Spoil> spoils = {[](History& told, Server&) { ++told.start; },
                                     [](History& told, Server&) { ++told.replay_to; },
                                     [](History& told, Server&) { told.damaged = true; },
                                     [](History& told, Server&) { told.origin_unchecked = true; },
                                     [](History& told, Server&) { told.doubt = "no witness"; },
                                     [](History& told, Server&) { told.replaceable = true; },
                                     [](History& told, Server&) { told.uncompared = true; },
                                     [](History& told, Server&) { told.unrecorded = true; },
                                     [](History&, Server& seen) { seen.connected = false; },
                                     [](History&, Server& seen) { seen.verified_from.reset(); },
                                     [](History&, Server& seen) { seen.verified_from = 101; },
                                     [](History&, Server& seen) { seen.guarded_from.reset(); },
                                     [](History&, Server& seen) { seen.guarded_from = 101; },
                                     [](History&, Server& seen) { seen.unfit = true; },
                                     [](History&, Server& seen) { seen.causes = {{RestartCause::kPlanned}}; },
                                     [](History&, Server& seen) { seen.inspected = false; },
                                     [](History&, Server& seen) { seen.revocations_known = false; }};
  for (size_t row = 0; row < spoils.size(); ++row) {
    auto [fresh, told, seen] = std::tuple(policy, history, server);
    spoils[row](told, seen);
    fresh.Decide(told);
    EXPECT_FALSE(fresh.Decide(seen).admit) << "row " << row;
  }
  EXPECT_TRUE(Admits());
}

TEST_F(AdmissionPolicyTest, EveryStartBeginsClosedAndKeepsItsFirstTarget) {
  ASSERT_TRUE(Admits());
  const uint64_t second = policy.NoteStart();
  EXPECT_FALSE(Admits());
  history = {.start = second, .replay_to = 200};
  EXPECT_FALSE(Admits());
  history.replay_to = 300;
  server.replayed = 200;
  EXPECT_TRUE(Admits());
}

TEST_F(AdmissionPolicyTest, ANewDatabaseIsClearedThenMadeIrreplaceableAndOnlyThenRecorded) {
  history = {.start = 1, .replaceable = true, .dead_end = true, .uncompared = true, .unrecorded = true};
  EXPECT_THAT(policy.Decide(history).obstacle, Optional(HasSubstr("cannot reach the present")));
  history.dead_end = false;
  EXPECT_THAT(policy.Decide(history).obstacle, Optional(HasSubstr("the WAL of its base copy")));
  history.consistent = true;
  EXPECT_EQ(policy.Decide(history).standing, Standing::kAwaitsComparison);
  history.uncompared = false;
  EXPECT_EQ(policy.Decide(history).standing, Standing::kCleared);
  EXPECT_FALSE(policy.Decide(history).record);
  history.replaceable = false;
  EXPECT_TRUE(policy.Decide(history).record);
  history.unrecorded = false;
  EXPECT_EQ(policy.Decide(history).standing, Standing::kInUse);
}

TEST_F(AdmissionPolicyTest, AnOperatorOverrulesTheWitnessesButNotTheChecksOfFiles) {
  history = {.start = 1, .replay_to = 500, .damaged = true, .doubt = "no witness", .overruled = true};
  EXPECT_FALSE(Admits());
  history.damaged = false;
  server.verified_from = 101;
  EXPECT_FALSE(Admits());
  server.replayed = 101;
  EXPECT_TRUE(Admits());
}

TEST_F(AdmissionPolicyTest, ItOpensShortOfItsTargetWhereTheWalIsOver) {
  history.replay_to = 500;
  server.wal_is_over = true;
  EXPECT_TRUE(Admits());
}

TEST_F(AdmissionPolicyTest, AnOpenStandbyClosesOnlyForARestartThatCannotWait) {
  server.causes = {{RestartCause::kStalled}};
  ASSERT_TRUE(Admits());
  server.causes = {{RestartCause::kPlanned}, {RestartCause::kDegraded}, {RestartCause::kAfterAudits}};
  EXPECT_TRUE(Admits());
  server.causes = {{RestartCause::kPrompt}};
  EXPECT_FALSE(Admits());
  EXPECT_TRUE(policy.Decide(server).guard);
}

}  // namespace
}  // namespace pgdiode
