// How old a beacon counts as, whatever the link and the two clocks do.
#include <gmock/gmock.h>

#include "link/plants/health.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

class AgeTest : public ::testing::Test {
 protected:
  WallTime wall() const { return kNoon + (now - kStart) + our_error; }

  // One beacon each `every`, which arrives `link` after it was made.
  void Hear(Duration how_long, Duration every = 1s) {
    for (const Instant end = now + how_long; now < end;) {
      now += every;
      crystal += every * drift_ppm / 1'000'000;
      Beacon beacon = TestBeacon(run, ++sequence, kNoon + (now - link - kStart) + plant_error + crystal);
      beacon.clock_origin = kNoon - 1h + plant_error + uncounted;
      beacon.boot = boot;
      beacon.plant->life = life;
      beacon.plant->clock = kNoon + (now - link - kStart) + primary_error;
      tracker.Offer(beacon.Sign(PlantSigner()), now - rebooted, wall());
    }
  }
  void Accept(Duration offset) {
    tracker.Learn(
        tracker.offset().Accepting(offset, tracker.latest()->skew, wall(), tracker.latest()->beacon.time));
    Hear(1s);
  }
  void Restart() {
    Bytes saved;
    ByteWriter out(saved);
    tracker.SaveFindings(out);
    tracker = BeaconTracker(PlantVerifier(), 2s);
    ByteReader in(saved);
    tracker.RestoreFindings(in);
  }
  double Age() const { return Seconds(tracker.latest()->delay); }
  Health Verdict() const { return Staleness(tracker.latest(), now).value_or(Health{State::kLive}); }

  Instant now = kStart;
  RunId run = 1;
  uint64_t sequence = 0;
  Duration link{};
  Duration plant_error{};
  Duration our_error{};
  Duration rebooted{};   // What our monotonic clock has lost.
  Duration uncounted{};  // What the plant's uptime has lost.
  uint64_t boot = 1;
  Life life = 1;
  Duration primary_error = 7s;
  int drift_ppm = 0;
  Duration crystal{};
  BeaconTracker tracker{PlantVerifier(), 2s};
};

TEST_F(AgeTest, ADelayCountsFromTheFirstBeaconAndForAsLongAsItLasts) {
  link = 4500ms;
  Hear(1s);
  EXPECT_EQ(Age(), 4.5);
  Hear(48h, 10min);
  EXPECT_EQ(Age(), 4.5);
  EXPECT_THAT(Verdict().reason, HasSubstr("the link is holding packets up"));
  link = {};
  Hear(1s);
  EXPECT_EQ(Verdict().state, State::kLive);
}

TEST_F(AgeTest, AClockThatIsAheadHidesNoDelayThroughRestartsOfEitherSide) {
  plant_error = 3s;
  Hear(2s);
  EXPECT_EQ(Age(), 3);
  link = 3s;
  Hear(1min);
  EXPECT_NEAR(Age(), 3, 0.01);
  ++run;
  Hear(2s, 2s);
  EXPECT_NEAR(Age(), 3, 0.01);
  Restart();
  Hear(1s);
  EXPECT_NEAR(Age(), 3, 0.01);
}

TEST_F(AgeTest, OurClockMayBeSetWhileWeAreDown) {
  our_error = -3h;
  Hear(2s);
  Restart();
  our_error = {};
  Hear(1s);
  EXPECT_EQ(Age(), 0);
}

TEST_F(AgeTest, ARebootDoesNotForgetADelayThatAClockHides) {
  plant_error = 3s;
  Hear(2s);
  link = 3s;
  Hear(2s);
  Restart();
  rebooted = 100h;
  Hear(1s);
  EXPECT_NEAR(Age(), 3, 0.01);
}

TEST_F(AgeTest, AClockThatIsSetForwardDuringADelayDoesNotHideIt) {
  Hear(2s);
  link = 4s;
  Hear(2s);
  plant_error = 4s;
  Hear(2s);
  EXPECT_NEAR(Age(), 4, 0.01);
}

TEST_F(AgeTest, AClockThatIsSetWhileTheSenderIsDownHidesNoDelay) {
  Hear(2s);
  link = 4s;
  Hear(2s);
  plant_error = 4s;
  ++run;
  Hear(3s);
  EXPECT_NEAR(Age(), 4, 0.01);
}

TEST_F(AgeTest, AClockThatIsSetForwardAsADelayBeginsDoesNotHideIt) {
  for (const bool restarts : {false, true}) {
    link = plant_error = {};
    Hear(2s);
    link = 2500ms;
    plant_error = 2s;
    if (restarts) {
      ++run;
      Restart();
    }
    Hear(2s);
    EXPECT_NEAR(Age(), 2.5, 0.06) << restarts;
  }
}

TEST_F(AgeTest, AClockThatIsSetByHoursWhileTheSenderIsDownHidesNoDelay) {
  plant_error = -3h;
  Hear(2s);
  link = plant_error = 4s;
  ++run;
  Hear(3s);
  EXPECT_NEAR(Age(), 4, 0.01);
}

TEST_F(AgeTest, OurMachineDoesNotForgetADelayInItsSleep) {
  plant_error = 3s;
  Hear(2s);
  link = 3s;
  Hear(2s);
  now += 2min;
  rebooted = 2min;
  Hear(1s);
  EXPECT_NEAR(Age(), 3, 0.01);
}

TEST_F(AgeTest, APlantThatRebootsSoonAfterItBootedIsNotLate) {
  Hear(2s);
  uncounted = 30s;
  ++boot;
  ++run;
  Hear(3s);
  EXPECT_EQ(Age(), 0);
}

TEST_F(AgeTest, ASpareWhoseClockIsAheadHidesNoDelay) {
  for (const auto& [stood, restarts] : {std::pair(true, false), {true, true}, {false, false}}) {
    link = plant_error = {};
    Hear(2s);
    if (stood) link = 6s;
    Hear(2s);
    if (restarts) Restart();
    life += restarts;
    link = plant_error = 6s;
    ++boot;
    ++run;
    Hear(14s, 7s);
    EXPECT_NEAR(Age(), 6, 0.06) << stood << restarts;
  }
}

TEST_F(AgeTest, ADelayThatEndsWithItsSenderIsNotHeldAgainstTheSpare) {
  Hear(2s);
  link = 6s;
  Hear(2s);
  link = {};
  ++boot;
  ++run;
  Hear(4s, 2s);
  EXPECT_EQ(Age(), 0);
}

TEST_F(AgeTest, AnotherPrimarysClockMakesNoDelay) {
  Hear(2s);
  primary_error = -1h;
  ++life;
  ++boot;
  ++run;
  Hear(1min, 30s);
  EXPECT_EQ(Age(), 0);
}

TEST_F(AgeTest, ASlowFirstAnswerLeavesNoDelayBehind) {
  for (const Duration slack : {900ms, 0ms}) {
    now += 1s;
    tracker.Offer(TestBeacon(run, ++sequence, wall()).Sign(PlantSigner()), now, wall() + slack, 0s, slack);
  }
  EXPECT_EQ(Age(), 0);
}

TEST_F(AgeTest, ASmallStepBackOfOurClockHidesNoDelay) {
  Hear(2s);
  link = 2400ms;
  Hear(2s);
  our_error = -1s;
  Hear(2s);
  EXPECT_NEAR(Age(), 2.4, 0.01);
}

TEST_F(AgeTest, AStepThatIsUndoneDuringARestartLeavesNoDelayBehind) {
  Hear(2s);
  link = 1400ms;
  our_error = -2s;
  Hear(2s);
  Restart();
  link = our_error = {};
  Hear(2s);
  EXPECT_NEAR(Age(), 0, 0.01);
}

TEST_F(AgeTest, NoDecisionForgetsADelayUnlessItSaysThatThereIsNone) {
  plant_error = 4s;
  Hear(2s);
  link = 4s;
  Hear(2s);
  tracker.Learn(tracker.offset().Withdrawing(wall()));
  Hear(1s);
  EXPECT_NEAR(Age(), 4, 0.01);
  for (int times = 0; times < 2; ++times) {
    Accept(tracker.latest()->skew + tracker.latest()->held_up);
    EXPECT_NEAR(Age(), 4, 0.01);
  }
  Accept(0s);
  EXPECT_NEAR(Age(), 0, 0.01);
}

TEST_F(AgeTest, AStepCountsUntilItIsUndone) {
  for (Duration* error : {&plant_error, &our_error}) {
    for (const Duration step : std::initializer_list<Duration>{-3s, 3s, 5h, -5h}) {
      Hear(2s);
      *error = step;
      Hear(1min);
      EXPECT_NEAR(Age(), Seconds(abs(step)), 0.001);
      EXPECT_THAT(Verdict().reason, HasSubstr("pgdiode accept-clock"));
      *error = {};
      Hear(1s);
      EXPECT_NEAR(Age(), 0, 0.001);
    }
  }
}

TEST_F(AgeTest, OurClockGoingBackHidesNoDelayThatBeganInTheSameSilence) {
  Hear(5s);
  our_error = -2s;
  link = 2500ms;
  Hear(5s);
  EXPECT_NEAR(Age(), 2.5, 0.01);
  link = {};
  our_error = {};
  Hear(5s);
  EXPECT_NEAR(Age(), 0, 0.01);
}

TEST_F(AgeTest, APlantThatWakesFromSleepIsNotLate) {
  Hear(2s);
  Beacon beacon = TestBeacon(1, 99, wall() + 1h);
  beacon.clock_origin = kNoon;
  tracker.Offer(beacon.Sign(PlantSigner()), now + 1h, wall() + 1h);
  EXPECT_EQ(Age(), 0);
}

TEST_F(AgeTest, AnAcceptedOffsetDoesNotCountButADelayStillDoes) {
  for (const Duration offset : {2min, -2min}) {
    plant_error = offset;
    link = {};
    Hear(2s);
    EXPECT_THAT(Verdict().reason, HasSubstr("ours by 120 s"));
    Accept(offset);
    EXPECT_EQ(Age(), 0);
    EXPECT_EQ(tracker.latest()->made_after, now - 2s);
    link = 4500ms;
    Hear(48h, 1min);
    EXPECT_EQ(Age(), 4.5);
  }
}

TEST_F(AgeTest, DriftIsFollowedThroughRestartsAndSilence) {
  plant_error = -2min;
  Hear(1s);
  Accept(plant_error);
  for (const int ppm : {-80, 80}) {
    drift_ppm = ppm;
    Hear(12h, 1min);
    EXPECT_LT(Age(), 0.01);
    Restart();
    Hear(24h, 24h);
    EXPECT_LT(Age(), 0.01);
    EXPECT_NEAR(Seconds(*tracker.latest()->offset), Seconds(plant_error + crystal), 0.01);
  }
}

TEST_F(AgeTest, AJumpIsNeverFollowed) {
  Hear(1s);
  Accept(0s);
  for (const Duration jump : {112ms, 5000ms, -5000ms}) {
    plant_error = jump;
    Hear(48h, 1min);
    EXPECT_EQ(tracker.latest()->offset, 0s) << Seconds(jump);
  }
}

TEST_F(AgeTest, ABeaconThatIsLateByAsMuchHidesNoJump) {
  Hear(1s);
  Accept(0s);
  plant_error = 150ms;
  for (int round = 0; round < 100; ++round) {
    link = 0ms;
    Hear(5s);
    link = 100ms;
    Hear(500ms);
  }
  EXPECT_EQ(tracker.latest()->offset, 0s);
}

TEST_F(AgeTest, AQueueThatGrowsFasterThanACrystalDriftsIsNotFollowed) {
  Hear(1s);
  Accept(0s);
  for (; link < 3s; link += 10ms) Hear(10s, 10s);
  EXPECT_GT(Age(), 2.95);
}

TEST_F(AgeTest, ADelayThatStoodWhenTheOffsetWasGivenStaysWhileDriftIsFollowed) {
  plant_error = 2min;
  link = 700ms;
  Hear(1s);
  Accept(plant_error);
  drift_ppm = -50;
  Hear(24h, 1min);
  EXPECT_NEAR(Age(), 0.7, 0.01);
}

TEST_F(AgeTest, DriftThatNobodyAcceptedCounts) {
  drift_ppm = -50;
  Hear(24h, 1min);
  EXPECT_NEAR(Age(), 4.32, 0.01);
}

TEST_F(AgeTest, AMessageDoesNotChangeWithJitter) {
  plant_error = -120500ms;
  Hear(1s);
  const std::string reason = Verdict().reason;
  for (const Duration error : {-120490ms, -120510ms}) {
    plant_error = error;
    Hear(1s);
    EXPECT_EQ(Verdict().reason, reason);
  }
}

TEST(ClockOffsetTest, AJumpOfOverACenturyIsNotFollowed) {
  const Duration century = 24h * 36500;
  ClockOffset offset = ClockOffset().Accepting(-2min, -2min, kNoon, kNoon + century);
  offset.Follow(kNoon, 2 * century + century / 2, 0s);
  EXPECT_EQ(offset.value, -2min);
}

TEST(ClockOffsetTest, NodesAgreeOnTheLastDecisionThoughItsClockWasBehind) {
  const ClockOffset accepted = ClockOffset().Accepting(-2min, -2min, kNoon, kNoon - 2min);
  ClockOffset drifted = accepted;
  drifted.Follow(kNoon - 1min, -120001ms, -120001ms);
  const ClockOffset withdrawn = accepted.Withdrawing(kNoon - 3h);

  ClockOffset node;
  EXPECT_TRUE(node.Merge(accepted));
  EXPECT_FALSE(node.Merge(drifted));
  EXPECT_FALSE(node.Merge(accepted));
  EXPECT_EQ(node.value, -120001ms);
  EXPECT_EQ(node.Describe(), "the plant's clock is accepted to be 120.000 s behind ours");
  EXPECT_TRUE(node.Merge(withdrawn));
  EXPECT_FALSE(node.Merge(drifted));
  EXPECT_EQ(node.value, 0s);
  EXPECT_FALSE(node.accepted);
}

}  // namespace
}  // namespace pgdiode
