#include "link/wire/beacon.h"

#include <gmock/gmock.h>

#include "link/plants/health.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using Outcome = BeaconTracker::Outcome;

TEST(BeaconTest, KeepsEveryField) {
  Beacon sent = TestBeacon(1, 2, kNoon, 3);
  sent.copy = {4, true, 5, 6, 7};
  std::tie(sent.slot_bytes, sent.slot_limit_bytes, sent.spool_bytes, sent.trouble) =
      std::tuple(8, 9, 10, "disk");
  sent.limits = {20, 21, 22ms, 23};
  sent.backlog_bytes = 24;
  sent.clock_origin = kNoon - 25s;
  sent.boot = 26;
  sent.plant = {kSystem, 11, 12, 13ms, {14, 15, {{16}, {17}}}, Intervals(Interval(18, 19))};
  sent.plant->life = 27;
  sent.plant->clock = kNoon + 28s;
  sent.shipped_run = 29;
  sent.machine = 30;
  sent.spare_machine = 31;
  sent.doubt = {32, "either", {33, 34}};
  for (int turn = 0; turn < 2; ++turn, sent.plant.reset()) {
    const Bytes bytes = sent.Sign(PlantSigner());
    const Beacon heard = Beacon::Parse(bytes, PlantVerifier()).value();
    EXPECT_EQ(heard.Sign(PlantSigner()), bytes);
    EXPECT_EQ(std::tie(heard.machine, heard.spare_machine, heard.doubt.text), std::tuple(30U, 31U, "either"));
    EXPECT_EQ(heard.doubt.earlier, sent.doubt.earlier);
  }
}

TEST(BeaconTest, FitsTheSmallestSymbolAndNeverUnderstatesWhatIsHeld) {
  Beacon sent = TestBeacon(1, 1);
  sent.trouble.assign(5000, 'x');
  sent.doubt = {1, sent.trouble, {2, 3, 4, 5}};
  sent.plant->held.clear();
  for (uint64_t at = 100; at < 1000; at += 10) sent.plant->held.add(Interval(at, at + 5));
  sent.plant->sample.held = sent.plant->held;
  const Bytes bytes = sent.Sign(PlantSigner());
  EXPECT_EQ(bytes.size(), kMinSymbolSize);
  const Intervals held = Beacon::Parse(bytes, PlantVerifier())->plant->held;
  EXPECT_TRUE((sent.plant->held - held).empty());
  EXPECT_FALSE(Holds(held, 99) || Holds(held, 985));
}

// Either side may be upgraded first. Release 0.3.0 ends with the life, and reads no further.
TEST(BeaconTest, WhatIsNewSinceAnEarlierReleaseComesLastAndMayBeMissing) {
  for (const bool streams : {true, false}) {
    Beacon sent = TestBeacon(1, 2);
    sent.last_life = sent.plant->life = 3;
    sent.plant->clock = kNoon;
    sent.plant->inventory = 5;
    sent.shipped_run = 4;
    if (!streams) sent.plant.reset();
    Bytes bytes = sent.Sign(PlantSigner());
    const Beacon heard = Beacon::Parse(bytes, PlantVerifier()).value();
    EXPECT_EQ(heard.shipped_run, 4);
    EXPECT_TRUE(!heard.plant || heard.plant->inventory == 5);
    bytes.resize(bytes.size() - kSignatureSize - (streams ? 20 : 16));
    EXPECT_EQ(bytes.size(), streams ? 304 : 180);
    PlantSigner().Sign("pgdiode beacon", bytes);
    const Beacon older = Beacon::Parse(bytes, PlantVerifier()).value();
    EXPECT_EQ(older.life(), 3);
    EXPECT_EQ(older.shipped_run, 0);
    EXPECT_TRUE(!older.plant || (older.plant->clock == WallTime() && older.plant->inventory == 0));
  }
}

TEST(BeaconTest, ALaterVersionIsRefused) {
  Bytes bytes = TestBeacon(1, 1).Sign(PlantSigner());
  bytes.resize(bytes.size() - kSignatureSize);
  ++bytes[0];
  PlantSigner().Sign("pgdiode beacon", bytes);
  EXPECT_FALSE(Beacon::Parse(bytes, PlantVerifier()));
}

class BeaconTrackerTest : public ::testing::Test {
 protected:
  // Times are since kStart and kNoon.
  Outcome Hear(RunId run, uint64_t sequence, Duration made, Duration heard) {
    return tracker.Offer(TestBeacon(run, sequence, kNoon + made).Sign(PlantSigner()), kStart + heard,
                         kNoon + heard);
  }
  std::string Cause(Duration now) const {
    return Staleness(tracker.latest(), kStart + now).value_or(Health{}).cause;
  }

  BeaconTracker tracker{PlantVerifier(), 5s};
};

TEST_F(BeaconTrackerTest, AForgedBeaconChangesNothing) {
  EXPECT_EQ(tracker.Offer(TestBeacon(1, 99).Sign(Impostor()), kStart, kNoon), Outcome::kForged);
  EXPECT_FALSE(tracker.latest());
  EXPECT_EQ(Hear(1, 1, 0s, 0s), Outcome::kNew);
}

TEST_F(BeaconTrackerTest, WithinARunTheCounterDecidesAndNotTheClock) {
  EXPECT_EQ(Hear(1, 5, 0s, 0s), Outcome::kNew);
  EXPECT_EQ(Hear(1, 4, 1s, 0s), Outcome::kOld);
  EXPECT_EQ(Hear(1, 6, -1h, 0s), Outcome::kNew);
}

TEST_F(BeaconTrackerTest, AReplayDoesNotEndSilence) {
  EXPECT_EQ(Cause(0s), "silence");
  Hear(1, 4, 0s, 0s);
  Hear(1, 5, 0s, 0s);
  EXPECT_EQ(Cause(1500ms), "");
  EXPECT_EQ(Hear(1, 5, 0s, 2s), Outcome::kOld);
  EXPECT_EQ(Hear(1, 4, 0s, 2s), Outcome::kOld);
  EXPECT_EQ(Cause(2s), "silence");
}

TEST_F(BeaconTrackerTest, ANewRunTakesOverAndALateBeaconOfTheOldOneDoesNot) {
  Hear(1, 50, 0s, 0s);
  EXPECT_EQ(Hear(2, 1, 500ms, 500ms), Outcome::kNew);
  EXPECT_EQ(Hear(1, 51, 200ms, 600ms), Outcome::kOld);
  EXPECT_EQ(tracker.latest()->beacon.run, 2);
}

TEST_F(BeaconTrackerTest, ARecordingOfAnUnknownRunIsNeverFreshAndNeverDisplacesThePlant) {
  Hear(2, 1, 0s, 0s);
  EXPECT_EQ(Hear(1, 1, -1h, 1s), Outcome::kOld);
  Hear(1, 2, -1h, 10s);
  EXPECT_FALSE(tracker.latest()->timely && tracker.latest()->Recent(kStart + 10s));
  EXPECT_EQ(Hear(2, 2, 10s, 10s), Outcome::kNew);
  EXPECT_EQ(Cause(10s), "");
}

TEST_F(BeaconTrackerTest, ARunWhoseClockIsAheadTakesOverOnlyOnceThePlantsIsSilent) {
  Hear(2, 1, 0s, 0s);
  EXPECT_EQ(Hear(1, 1, 2s, 100ms), Outcome::kOld);
  EXPECT_EQ(Hear(2, 2, 200ms, 200ms), Outcome::kNew);
  EXPECT_EQ(Hear(1, 2, 4s, 2s), Outcome::kNew);
}

TEST_F(BeaconTrackerTest, ThePlantTakesOverAtOnceFromARecordingThatSeemedTimely) {
  Hear(1, 1, 0s, 4s);
  EXPECT_EQ(Hear(2, 1, 4s, 4s), Outcome::kNew);
}

TEST_F(BeaconTrackerTest, ARestartDoesNotMakeOldBeaconsNew) {
  Hear(1, 5, 0s, 0s);
  Bytes saved;
  ByteWriter out(saved);
  tracker.Save(out);
  tracker = BeaconTracker(PlantVerifier(), 5s);
  ByteReader in(saved);
  tracker.Restore(in);
  EXPECT_EQ(Hear(1, 5, 0s, 1s), Outcome::kOld);
  EXPECT_EQ(Hear(1, 6, 1s, 1s), Outcome::kNew);
}

TEST_F(BeaconTrackerTest, SkewBeyondTheLimitIsNamedWithItsDirection) {
  Hear(1, 1, 1500ms, 0s);
  EXPECT_EQ(Cause(0s), "");
  Hear(1, 2, 1501ms, 0s);
  EXPECT_THAT(Staleness(tracker.latest(), kStart)->reason, ::testing::HasSubstr("clock is ahead of ours"));
  Hear(2, 1, 8499ms, 10s);
  EXPECT_THAT(Staleness(tracker.latest(), kStart + 10s)->reason,
              ::testing::HasSubstr("clock is behind ours"));
}

TEST_F(BeaconTrackerTest, WhenItWasCertainlyMadeAllowsForAClockThatIsAhead) {
  Hear(1, 1, 10s, 10s);
  EXPECT_EQ(tracker.latest()->made_after, kStart + 5s);
  Hear(1, 2, 11s, 71s);
  EXPECT_EQ(tracker.latest()->made_after, kStart + 6s);
  Hear(1, 3, 80s, 72s);
  EXPECT_EQ(tracker.latest()->made_after, std::nullopt);
}

TEST_F(BeaconTrackerTest, ASenderWithNoPrimarySaysWhy) {
  Beacon beacon = TestBeacon(1, 1);
  beacon.plant.reset();
  beacon.trouble = "refused";
  tracker.Offer(beacon.Sign(PlantSigner()), kStart, kNoon);
  EXPECT_EQ(Staleness(tracker.latest(), kStart)->reason,
            "the sender is heard, but gets no WAL from the primary (refused)");
}

}  // namespace
}  // namespace pgdiode
