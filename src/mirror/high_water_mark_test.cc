#include "mirror/high_water_mark.h"

#include <gmock/gmock.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;
using ::testing::Optional;

// A mirror that started at kStart on a machine that has just booted. It holds run 1 up to 0x1000, and has two
// receivers that know nothing of it.
class HighWaterMarkTest : public ::testing::Test {
 protected:
  HighWaterMarkTest() { Reach(0x1000); }

  static Shown At(Lsn lsn, RunId run = 1, Duration later = {}) { return {kNoon + later, kSystem, lsn, run}; }
  static Testimony FirstHand(const Shown& shown, const Shown& served) { return {shown, {{served, 2}}}; }
  static Testimony FirstHand(const Shown& shown) { return FirstHand(shown, shown); }

  void Reach(Lsn lsn) { log.tip = {{1, lsn}, lsn, kNoon}; }
  void Hear(Lsn end, RunId run = 1, std::optional<Instant> made_after = kStart + 1s) {
    outlook.heard = HeardBeacon{.beacon = TestBeacon(run, 1, kNoon, end), .at = now};
    outlook.heard->made_after = made_after;
  }
  void Testify(const std::optional<Testimony>& first, const std::optional<Testimony>& second) {
    outlook.testimonies = {{"r1", first}, {"r2", second}};
  }
  void Remember(const Shown& shown) { mark = {{kStart, shown}, kStart}; }
  std::optional<std::string> Doubt() { return mark.Doubt({outlook, log, standby, now}); }

  Instant now = kStart + 10s;
  Outlook outlook{.answering = 2, .testimonies = {{"r1", {}}, {"r2", {}}}};
  Follower::View log{.system_id = kSystem, .run = 1, .legs = {{1, 0}}};
  StandbyStatus standby;
  HighWaterMark mark{{kStart}, kStart};
};

TEST_F(HighWaterMarkTest, ThePlantIsAWitnessOnlyInABeaconCertainlyMadeSinceTheStart) {
  for (const auto made_after : {std::optional<Instant>(), {kStart - 1ms}}) {
    Hear(0x1000, 1, made_after);
    EXPECT_THAT(Doubt(), Optional(HasSubstr("until it hears the plant")));
  }
  Hear(0x2000);
  EXPECT_EQ(Doubt(), "it has yet to catch up with the plant");
  Reach(0x2000);
  Hear(0x3000);
  EXPECT_EQ(Doubt(), std::nullopt);
}

TEST_F(HighWaterMarkTest, ABeaconOfAnotherHistoryOrClusterIsNoWitness) {
  Hear(0x800, 2);
  EXPECT_TRUE(Doubt());
  Hear(0x800);
  ++outlook.heard.value().beacon.plant.value().system_id;
  EXPECT_TRUE(Doubt());
}

TEST_F(HighWaterMarkTest, NoDiskIsAWitness) {
  Testify(Testimony{At(0x1000)}, Testimony{At(0x1000)});
  EXPECT_EQ(
      Doubt(),
      "it cannot tell what it has shown before until it hears the plant, since receiver r1 has not been "
      "running since this mirror was last open");
}

TEST_F(HighWaterMarkTest, TheReceiversAreAWitnessOnlyAllTogether) {
  for (const auto& other : {std::optional<Testimony>(), {{At(0x1000)}}}) {
    Testify(FirstHand(At(0x1000)), other);
    EXPECT_THAT(Doubt(), Optional(HasSubstr("receiver r2 has not been running")));
  }
  outlook = {.silent = {"r2 (refused)"}, .answering = 1, .testimonies = {{"r1", FirstHand(At(0x1000))}}};
  EXPECT_THAT(Doubt(), Optional(HasSubstr("receiver r2 (refused) does not answer")));
  outlook.silent.clear();
  EXPECT_THAT(Doubt(), Optional(HasSubstr("it had more receivers then")));
  outlook.answering = 2;
  Testify(FirstHand(At(0x1000)), FirstHand(At(0x800)));
  EXPECT_EQ(Doubt(), std::nullopt);
}

TEST_F(HighWaterMarkTest, WhatAReceiverServedAfterTheLastStatementCounts) {
  Testify(FirstHand(At(0x1000, 1, 1s)), FirstHand(At(0x800), At(0x2000)));
  EXPECT_THAT(Doubt(), Optional(HasSubstr("it lacks the WAL up to 0/2000 that receiver r2 gave it")));
  Reach(0x2000);
  EXPECT_EQ(Doubt(), std::nullopt);
}

TEST_F(HighWaterMarkTest, AMisdatedRecordOfAnotherHistoryStillSpoilsTheReceiversWord) {
  Testify(FirstHand(At(0x1000, 1, 1h)), FirstHand(At(0x800, 2)));
  EXPECT_THAT(Doubt(), Optional(HasSubstr("that receiver r2 gave it")));
}

TEST_F(HighWaterMarkTest, TheMachinesMemoryIsAWitnessByItself) {
  Remember(At(0x2000));
  outlook = {.silent = {"r1", "r2"}};
  EXPECT_EQ(Doubt(), "it has shown readers WAL up to 0/2000 before");
  Reach(0x2000);
  EXPECT_EQ(Doubt(), std::nullopt);
}

TEST_F(HighWaterMarkTest, AReceiverMayKnowThatItHasSinceRunOnAnotherMachine) {
  Remember(At(0x1000));
  now = kStart;
  outlook = {.silent = {"r1", "r2"}};
  EXPECT_EQ(Doubt(), "it is listening for its receivers");
  outlook = {.answering = 1, .testimonies = {{"r1", Testimony{At(0x2000, 1, 1s)}}}};
  EXPECT_EQ(Doubt(), "it has shown readers WAL up to 0/2000 before");
}

TEST_F(HighWaterMarkTest, ARecordFromADiskHoldsItBackEvenFromThePlantsHistoryAndOnceItsReceiverForgets) {
  Testify(Testimony{At(0x2000, 2)}, {});
  EXPECT_EQ(Doubt(), "it has shown readers WAL up to 0/2000 before");
  Testify({}, {});
  Hear(0x1000);
  EXPECT_EQ(Doubt(), "it has shown readers WAL up to 0/2000 before");
  Reach(0x2000);
  EXPECT_EQ(Doubt(), std::nullopt);
}

TEST_F(HighWaterMarkTest, AnOldDiskWithAnAbandonedHistoryStaysClosedThoughThatIsTheLonger) {
  Remember(At(0x800, 2));
  Testify(FirstHand(At(0x800, 2)), FirstHand(At(0x800, 2)));
  EXPECT_THAT(Doubt(), Optional(HasSubstr("the history that it last showed")));
  Hear(0x900, 2);
  EXPECT_THAT(Doubt(), Optional(HasSubstr("the history that it last showed")));
  Hear(0x900, 1, kStart - 1h);
  EXPECT_THAT(Doubt(), Optional(HasSubstr("the history that it last showed")));
}

TEST_F(HighWaterMarkTest, TheDatabaseThatItShowedReopensThoughThePlantHasLeftThatHistory) {
  Testify(FirstHand(At(0x1000)), FirstHand(At(0x1000)));
  Hear(0x900, 2);
  EXPECT_EQ(Doubt(), std::nullopt);
}

TEST_F(HighWaterMarkTest, WhatAReplacedDatabaseShowedGivesWayToThePlantAlone) {
  mark = {{kStart, At(0x2000, 2), kNoon + 1s}, kStart};
  EXPECT_THAT(Doubt(), Optional(HasSubstr("the history that it last showed")));
  Hear(0x1000);
  EXPECT_EQ(Doubt(), std::nullopt);
}

TEST_F(HighWaterMarkTest, ARunThatTheBranchLeftBeforeWhatWasShownProvesNothing) {
  log.legs = {{2, 0}, {1, 0x400}};
  EXPECT_TRUE(log.Includes({kNoon, kSystem, 0x400, 2}));
  EXPECT_FALSE(log.Includes({kNoon, kSystem, 0x401, 2}));
  EXPECT_TRUE(log.Includes({kNoon, kSystem, 0x1000, 1}));
  EXPECT_FALSE(log.Includes({kNoon, kSystem, 0x1001, 1}));
  EXPECT_FALSE(log.Includes({kNoon, kSystem + 1, 0x1000, 1}));
}

}  // namespace
}  // namespace pgdiode
