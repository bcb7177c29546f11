#include "receiver/plant_history.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr RunId kOld = 1, kNew = 2, kNewer = 3;

// The old run has reached position 1000 at noon.
class PlantHistoryTest : public ::testing::Test {
 protected:
  PlantHistoryTest() { Hear(Word(kOld, 1000, kNoon, 1)); }

  static Beacon Word(RunId run, Lsn flushed, WallTime time, Life life) {
    Beacon beacon = TestBeacon(run, 1, time, flushed);
    beacon.plant->life = life;
    return beacon;
  }

  // Returns whether the old run is then abandoned.
  bool Hear(const Beacon& beacon) {
    history.Note(beacon, {old});
    return history.Abandoned(kOld, old.facts);
  }

  const RunSummary old{kOld, {.system_id = kSystem, .time = kNoon}, Intervals(Interval(500, 1000))};
  PlantHistory history;
};

TEST_F(PlantHistoryTest, ARunBeyondThePlantsEndStaysAbandonedOnceThePlantHasPassedIt) {
  EXPECT_TRUE(Hear(Word(kNew, 100, kNoon + 1s, 1)));
  EXPECT_TRUE(Hear(Word(kNewer, 2000, kNoon + 1h, 2)));
}

TEST_F(PlantHistoryTest, ARestartOfThePrimaryNeedsNoClock) {
  EXPECT_TRUE(Hear(Word(kNew, 100, kNoon - 1h, 2)));
}

TEST_F(PlantHistoryTest, NorDoesTheSendersWordThatItLeftTheRun) {
  Beacon beacon = Word(kNew, 100, kNoon - 1h, 1);
  beacon.left = {kOld, 1000};
  EXPECT_TRUE(Hear(beacon));
}

TEST_F(PlantHistoryTest, NeitherAnOvertakenBeaconNorAPlainRestartAbandonsARun) {
  EXPECT_FALSE(Hear(Word(kNew, 900, kNoon - 1s, 1)));
  EXPECT_FALSE(Hear(Word(kNewer, 1000, kNoon + 1s, 2)));
}

TEST_F(PlantHistoryTest, AClonesWordEndsWhenTheRunSpeaksAgain) {
  ASSERT_TRUE(Hear(Word(kNew, 100, kNoon + 1s, 2)));
  EXPECT_FALSE(Hear(Word(kOld, 1000, kNoon + 2s, 1)));
  EXPECT_FALSE(Hear(Word(kNewer, 1000, kNoon + 3s, 1)));
}

TEST_F(PlantHistoryTest, AClonesWordEndsWhenTheRunsSenderGoesOnWithNoFork) {
  ASSERT_TRUE(Hear(Word(kNew, 100, kNoon + 1s, 2)));
  Beacon beacon = Word(kNewer, 2000, kNoon + 2s, 1);
  beacon.plant->sample = {0, kOld, Intervals(Interval(0, 100))};
  EXPECT_TRUE(Hear(beacon));
  beacon.plant->sample.held = old.held;
  beacon.forked_at = kNoon - 1h;
  EXPECT_TRUE(Hear(beacon));
  beacon.forked_at = {};
  EXPECT_FALSE(Hear(beacon));
}

TEST_F(PlantHistoryTest, AnotherClustersRunStaysAbandonedWhileThePrimaryIsDown) {
  Beacon beacon = Word(kNew, 2000, kNoon + 1s, 2);
  ++beacon.plant->system_id;
  EXPECT_TRUE(Hear(beacon));
  beacon.plant.reset();
  EXPECT_TRUE(Hear(beacon));
}

}  // namespace
}  // namespace pgdiode
