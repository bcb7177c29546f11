#include "mirror/judge.h"

#include <gmock/gmock.h>

#include "link/spool/backfill_run.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

// A mirror with two receivers, started at kStart. All three hold run 1 up to 0x1000.
class JudgeTest : public ::testing::Test {
 protected:
  JudgeTest() { Reach(0x1000); }

  WallTime wall() const { return kNoon + (now - kStart); }
  void Reach(Lsn lsn) {
    log.tip = {{1, lsn, {}, {.here = true}}, lsn, kNoon};
    standby.replayed = lsn;
  }
  // What the plant would say now, if its WAL ended at `end`.
  Beacon Plant(Lsn end, RunId run = 1) { return TestBeacon(run, ++sequence, wall(), end); }
  void Hear(const Beacon& beacon) {
    catalog.beacons = {{beacon.Sign(PlantSigner())}};
    heard_at = now;
  }

  Health Assess() {
    for (Catalog::Heard& heard : catalog.beacons) heard.age = now - heard_at;
    for (const RunSummary& run : catalog.runs) catalog.roll.Vouch(run.run);
    for (size_t i = 0; i < answering; ++i) sources.Note(i, catalog, now, wall());
    for (size_t i = answering; i < 2; ++i) sources.NoteFailure(i, {"refused"});
    outlook = sources.outlook(now);
    outlook.plants = Plants::kOne;  // One beacon stands for several here. two_plants_test.cc counts them.
    outlook.others.clear();
    return judge.Assess({outlook, log, standby, now});
  }
  std::string Verdict() {
    const Health health = Assess();
    return StateName(health.state) + (health.cause.empty() ? "" : " " + health.cause);
  }

  Instant now = kStart + 1s;
  Instant heard_at = now;
  uint64_t sequence = 0;
  size_t answering = 2;
  Catalog catalog{.runs = {{1, {.system_id = kSystem}, Intervals(Interval(0, 0x1000))}}};
  Sources sources{{"r1", "r2"}, PlantVerifier(), 5s};
  Outlook outlook;
  Follower::View log{.system_id = kSystem, .run = 1, .legs = {{1, 0}}};
  StandbyStatus standby{.consistent = true};
  Judge judge;
};

TEST_F(JudgeTest, SilenceIsNeverLive) {
  EXPECT_EQ(Verdict(), "stale silence");
  Hear(Plant(0x1000));
  EXPECT_EQ(Verdict(), "live");
  now += 1501ms;
  EXPECT_EQ(Verdict(), "stale silence");
  answering = 0;
  EXPECT_EQ(Assess().reason, "no receiver answers: r1 (refused)");
}

TEST_F(JudgeTest, InABacklogAHoleIsRepairedOnlyOnceItHoldsTheLogUp) {
  catalog.runs[0].held.add(Interval(0x2000, 0x3000));
  for (const char* expected : {"catching_up backlog", "repairing hole"}) {
    Beacon beacon = Plant(0x9000);
    beacon.backlog_bytes = 0x5000;
    Hear(beacon);
    EXPECT_EQ(Verdict(), expected);
    now += 3s;
  }
}

TEST_F(JudgeTest, LiveExpiresWithItsDataHoweverLateItWasLastSaid) {
  const Instant current = now;
  Hear(Plant(0x1000));
  for (; Verdict() == "live"; now += 100ms, Hear(Plant(0x2000))) {
    EXPECT_GT(judge.Expiry(State::kLive, now), now + 100ms);
    EXPECT_LT(judge.Expiry(State::kLive, now), current + 2400ms);
  }
  EXPECT_GT(now, current + 2s);
  EXPECT_LT(judge.Expiry(State::kCatchingUp, now), now + 1500ms);
}

TEST_F(JudgeTest, IsLiveOnlyWhileReplayKeepsUpWithBeacons) {
  Hear(Plant(0x1000));
  ASSERT_EQ(Verdict(), "live");
  Reach(0x2000);
  standby.replayed = 0x1FFF;
  now += Judge::kLiveLimit + 1ms;
  Hear(Plant(0x2000));
  EXPECT_EQ(Verdict(), "catching_up backlog");
  standby.replayed = 0x2000;
  EXPECT_EQ(Verdict(), "live");
  EXPECT_EQ(judge.current()->plant_time, wall());
}

TEST_F(JudgeTest, ACommitPositionInsideARecordIsReachedAtTheRecordBefore) {
  standby.replayed = log.tip.record_end = 0xF00;
  Hear(Plant(0x1000));
  EXPECT_EQ(Verdict(), "live");
}

TEST_F(JudgeTest, AnIdlePlantsNewRunCountsOnlyIfItEndsInOurVeryBytes) {
  Hear(Plant(0x1000, 2));
  EXPECT_EQ(Verdict(), "live");
  Beacon other = Plant(0x1000, 2);
  other.plant->cut.digest.current = {1};
  Hear(other);
  EXPECT_THAT(Assess().reason, HasSubstr("the plant's WAL differs from the WAL held here"));
}

TEST_F(JudgeTest, AHoleIsRepairingWhileTheSenderHoldsItAndThenHaltsUntilItTurnsUp) {
  catalog.runs[0].held.add(Interval(0x2000, 0x3000));
  Hear(Plant(0x3000));
  EXPECT_EQ(Verdict(), "repairing hole");

  Beacon beacon = Plant(0x3000);
  beacon.plant->held = Intervals(Interval(0x2800, UINT64_MAX));
  Hear(beacon);
  EXPECT_EQ(Verdict(), "halted gap");
  EXPECT_THAT(Assess().reason, HasSubstr("halted at 0/1000: WAL from 0/1000 to 0/2000 is missing"));
  EXPECT_THAT(Assess().reason, HasSubstr("pgdiode export --from 0/1000 --to 0/2000"));
  now += 1h;
  EXPECT_EQ(Verdict(), "halted gap");

  Reach(0x3000);
  Hear(Plant(0x3000));
  EXPECT_EQ(Verdict(), "live");
}

TEST_F(JudgeTest, NoMirrorWaitsForWalThatOnlyABackfillHasWhichItCannotUse) {
  const auto verdict = [&](RunId run, const Interval& held) {
    Beacon beacon = Plant(0x3000);
    beacon.plant->run_start = 0;
    beacon.plant->sample = {run == 1 ? 0 : RunId{1}, run, Intervals(held)};
    Hear(beacon);
    return Verdict();
  };
  catalog.runs[0].held.add(Interval(0x2000, 0x3000));
  ASSERT_EQ(verdict(1, Interval(0x800, 0x3000)), "repairing hole");
  EXPECT_EQ(verdict(BackfillRun(3), Interval(0x800, 0x2000)), "repairing hole");
  log.pinned = true;
  EXPECT_EQ(verdict(BackfillRun(3), Interval(0x800, 0x2000)), "halted gap");
  log.pinned = false;
  log.foreign = {BackfillRun(3)};
  EXPECT_EQ(verdict(BackfillRun(3), Interval(0x800, 0x2000)), "halted gap");
}

// The mirror's run ended at 0x2000, and a flood in the next has made the sender evict that run's end.
TEST_F(JudgeTest, WhatAnEarlierRunHasEvictedIsNoGapUntilBackfillsHaveBeenDescribedSince) {
  const auto verdict = [&](const Beacon::Plant::Sample& sample) {
    Beacon beacon = Plant(0x3000, 2);
    beacon.plant->run_start = 0x2000;
    beacon.plant->sample = sample;
    Hear(beacon);
    return Verdict();
  };
  catalog.runs[0].held.add(Interval(0x1800, 0x2000));
  const Intervals all(Interval(0x800, 0x2000));
  ASSERT_EQ(verdict({0, 1, all}), "repairing hole");
  ASSERT_EQ(verdict({1, 2, Intervals(Interval(0x2000, 0x3000))}), "repairing hole");
  ASSERT_EQ(verdict({2, UINT64_MAX}), "repairing hole");
  EXPECT_EQ(verdict({0, 1, Intervals(Interval(0x800, 0x1000))}), "repairing hole");
  EXPECT_EQ(verdict({2, BackfillRun(0), all}), "repairing hole");
  EXPECT_EQ(verdict({2, UINT64_MAX}), "halted gap");
}

TEST_F(JudgeTest, AGapsRangeReachesThePresentAndThenStays) {
  catalog.runs[0].held.add(Interval(0x2000, 0x2400));
  catalog.runs[0].held.add(Interval(0x2C00, 0x3000));
  Beacon beacon = Plant(0x3000);
  beacon.plant->held = Intervals(Interval(0x2800, UINT64_MAX));
  Hear(beacon);
  EXPECT_THAT(Assess().reason, HasSubstr("--from 0/1000 --to 0/2C00"));
  catalog.runs[0].held.add(Interval(0x2800, 0x2C00));
  beacon.sequence = ++sequence;
  Hear(beacon);
  EXPECT_THAT(Assess().reason, HasSubstr("--from 0/1000 --to 0/2C00"));
}

// A new sender has shipped what the plant still had, from 0x2000, beside its live log from 0x2800.
class JudgeAtABackfillTest : public JudgeTest {
 protected:
  JudgeAtABackfillTest() {
    catalog.runs.push_back({2, {.system_id = kSystem}, Intervals(Interval(0x2800, 0x3000))});
    catalog.runs.push_back({BackfillRun(3), {.system_id = kSystem}, Intervals(Interval(0x2000, 0x2800))});
    Beacon beacon = Plant(0x3000, 2);
    beacon.plant->run_start = 0x2800;
    beacon.plant->held = Intervals(Interval(0x2800, UINT64_MAX));
    Hear(beacon);
  }
};

TEST_F(JudgeAtABackfillTest, AGapsRangeGoesOnToTheLiveLog) {
  EXPECT_THAT(Assess().reason, HasSubstr("--from 0/1000 --to 0/2800"));
}

TEST_F(JudgeAtABackfillTest, AnImportThatEndsAtItsStartLeavesAGapThatAnotherFills) {
  Reach(0x2000);
  log.unproven = {BackfillRun(3)};
  EXPECT_THAT(Assess().reason, HasSubstr("--from 0/2000 --to 0/2800"));
}

TEST_F(JudgeAtABackfillTest, NoExportIsAdvisedIfTheLiveLogIsUnprovenToo) {
  Reach(0x2000);
  log.unproven = {BackfillRun(3), 2};
  EXPECT_THAT(Assess().reason, HasSubstr("cannot be proven"));
}

TEST_F(JudgeTest, WalThatEveryReceiverHasEvictedIsAGapOnceAllRunsAreDescribedAndNoRoundCanBringIt) {
  catalog.runs[0].held = Intervals(Interval(0x2000, 0x3000));
  catalog.evicted[1] = 0x2000;
  const auto verdict = [&](const Beacon::Plant::Sample& sample) {
    Beacon beacon = Plant(0x3000);
    beacon.plant->sample = sample;
    Hear(beacon);
    return Verdict();
  };
  const Intervals all(Interval(0x800, 0x3000));
  EXPECT_EQ(verdict({0, 1, all}), "repairing hole");
  EXPECT_EQ(verdict({1, BackfillRun(0), all}), "repairing hole");
  EXPECT_EQ(verdict({BackfillRun(0), BackfillRun(3), all}), "repairing hole");
  EXPECT_EQ(verdict({BackfillRun(0), UINT64_MAX}), "repairing hole");
  log.foreign = {BackfillRun(3)};
  EXPECT_EQ(Verdict(), "halted gap");
}

TEST_F(JudgeTest, AGapsRangeTakesInWhatFullReceiversEvictNext) {
  catalog.runs[0].held = Intervals(Interval(0x2000, 0x3000));
  catalog.evicted = {{0, 0x2000}, {1, 0x2000}};
  Beacon describing_all = Plant(0x3000);
  describing_all.plant->sample = {0, UINT64_MAX};
  Hear(describing_all);
  EXPECT_THAT(Assess().reason, HasSubstr("--from 0/1000 --to 0/2400"));
  const auto evict_to = [&](Lsn lsn) {
    catalog.runs[0].held = Intervals(Interval(lsn, 0x3000));
    catalog.evicted = {{0, lsn}, {1, lsn}};
    Hear(Plant(0x3000));
    return Assess().reason;
  };
  EXPECT_THAT(evict_to(0x2400), HasSubstr("--from 0/1000 --to 0/2400"));
  EXPECT_THAT(evict_to(0x2800), HasSubstr("--from 0/1000 --to 0/2A00"));
}

TEST_F(JudgeTest, EachKindOfForkHaltsWithItsReason) {
  Hear(Plant(0xFFF, 2));
  EXPECT_THAT(Assess().reason, HasSubstr("the plant's WAL ends before the WAL held here"));
  log.foreign = {2};
  Hear(Plant(0x2000, 2));
  EXPECT_THAT(Assess().reason, HasSubstr("the plant's WAL contradicts the WAL held here"));
  Beacon beacon = Plant(0x2000, 2);
  ++beacon.plant->system_id;
  Hear(beacon);
  EXPECT_THAT(Assess().reason, HasSubstr("the plant now runs a different database cluster"));
  EXPECT_EQ(Verdict(), "halted fork");
}

TEST_F(JudgeTest, AWordThatThePrimaryGaveBeforeTheLastFrameProvesNoFork) {
  Hear(Plant(0x1000));
  Assess();
  now += 1500ms;
  Beacon spares = Plant(0xFFF, 2);
  spares.plant->silence = 1600ms;
  Hear(spares);
  EXPECT_NE(Assess().state, State::kHalted);
  Hear(Plant(0xFFF, 2));
  EXPECT_EQ(Verdict(), "halted fork");
}

TEST_F(JudgeTest, AForkStandsWhileThePlantsNewWalHasYetToBeCompared) {
  Hear(Plant(0x1000));
  ASSERT_EQ(Verdict(), "live");
  now += 100ms;
  Hear(Plant(0xFFF, 2));
  ASSERT_EQ(Verdict(), "halted fork");
  catalog.runs.push_back({2, {.system_id = kSystem}, Intervals(Interval(0, 0x2000))});
  now += 100ms;
  Hear(Plant(0x2000, 2));
  EXPECT_EQ(Verdict(), "halted fork");
}

TEST_F(JudgeTest, AForkStandsWhenTheLastFramesOfTheOldHistoryComeLate) {
  Hear(Plant(0x1000));
  ASSERT_EQ(Verdict(), "live");
  now += 100ms;
  Hear(Plant(0xFFF, 2));
  ASSERT_EQ(Verdict(), "halted fork");
  now += 100ms;
  Reach(0x1100);
  EXPECT_THAT(Assess().reason, HasSubstr("halted at 0/1100: the log has forked"));

  // The plant is put back on this history.
  now += 100ms;
  Reach(0x1200);
  log.run = 3;
  Hear(Plant(0x1200, 3));
  EXPECT_EQ(Verdict(), "live");
}

TEST_F(JudgeTest, WhatWasHeardBeforeAHaltDoesNotMakeItLiveAfterwards) {
  Hear(Plant(0x1000));
  ASSERT_EQ(Verdict(), "live");
  now += 100ms;
  Hear(Plant(0xFFF, 2));
  ASSERT_EQ(Verdict(), "halted fork");
  // The primary is restored once more, and the new run has yet to be compared.
  now += 100ms;
  Beacon beacon = Plant(0x2000, 3);
  beacon.forked_at = wall();
  Hear(beacon);
  EXPECT_EQ(Verdict(), "catching_up backlog");
}

TEST_F(JudgeTest, AForkStandsThroughARestartOfTheSenderUntilThePlantIsBackOnThisBranch) {
  Hear(Plant(0xFFF, 2));
  ASSERT_EQ(Verdict(), "halted fork");
  now += 100ms;
  Hear(Plant(0x2000, 3));
  EXPECT_EQ(Verdict(), "halted fork");
  now += 100ms;
  Hear(Plant(0x1000, 4));
  EXPECT_EQ(Verdict(), "live");
}

TEST_F(JudgeTest, AContradictingRunLeavesAGapOnlyIfNoOtherRunOfTheSenderHoldsTheWal) {
  // Run 2 is of an older history. Run 3 continues ours, and has yet to arrive. Run 4 is live.
  const Intervals next(Interval(0x1000, 0x2000));
  catalog.runs.push_back({2, {.system_id = kSystem}, next});
  log.foreign = {2};
  const auto describe = [&](const Beacon::Plant::Sample& sample) {
    Beacon beacon = Plant(0x3000, 4);
    beacon.plant->run_start = 0x2000;
    beacon.plant->sample = sample;
    now += 200ms;
    beacon.time = wall();
    Hear(beacon);
    return Assess().state == State::kHalted;
  };
  EXPECT_FALSE(describe({0, 2, next}));
  EXPECT_FALSE(describe({3, UINT64_MAX}));
  EXPECT_FALSE(describe({2, 3, next}));
  EXPECT_FALSE(describe({0, 2, next}));
  EXPECT_TRUE(describe({2, UINT64_MAX}));  // Run 3 has been evicted.
  EXPECT_EQ(Verdict(), "halted gap");
}

TEST_F(JudgeTest, AContradictingRunDoesNotHideAHoleInTheLiveOne) {
  log.foreign = {2};
  const Intervals all(Interval(0, 0x3000));
  for (const Beacon::Plant::Sample& sample :
       {Beacon::Plant::Sample{0, 1, all - Interval(0x1000, 0x2000)}, {1, 2, all}, {2, UINT64_MAX}}) {
    Beacon beacon = Plant(0x3000);
    beacon.plant->sample = sample;
    Hear(beacon);
    Assess();
  }
  EXPECT_EQ(Verdict(), "halted gap");
}

TEST_F(JudgeTest, AnOlderHistoryWithALaterClockDoesNotTurnAGapIntoAFork) {
  catalog.runs.push_back({2, {.system_id = kSystem}, Intervals(Interval(0, 0x2000))});
  catalog.runs.back().facts.time = kNoon + 1s;
  log.foreign = {2};
  Hear(Plant(0x1000));
  ASSERT_EQ(Verdict(), "live");
  now += 200ms;
  Beacon beacon = Plant(0x4000, 3);
  beacon.plant->held = Intervals(Interval(0x3000, UINT64_MAX));
  Hear(beacon);
  EXPECT_EQ(Verdict(), "halted gap");
}

TEST_F(JudgeTest, AnOlderHistoryIsKnownAsSuchBeforeItIsFirstCompared) {
  catalog.runs.push_back({2, {.system_id = kSystem}, Intervals(Interval(0, 0x2000))});
  catalog.runs.back().facts.time = kNoon + 1s;
  for (int i = 0; i < 2; ++i, now += 200ms) {
    Hear(Plant(0x1000));
    ASSERT_EQ(Verdict(), "live");
  }
  log.foreign = {2};
  Beacon beacon = Plant(0x4000, 3);
  beacon.plant->held = Intervals(Interval(0x3000, UINT64_MAX));
  Hear(beacon);
  EXPECT_EQ(Verdict(), "halted gap");
}

TEST_F(JudgeTest, AnotherHistoryAtTheTipIsNoProofThatThePlantIsOnItWhateverTheClocksSay) {
  catalog.runs.push_back({2, {.system_id = kSystem}, Intervals(Interval(0, 0x2000))});
  log.foreign = {2};
  for (const Duration ended : {3600s, 1s}) {
    catalog.runs.back().facts.time = kNoon + ended;
    Beacon beacon = Plant(0x4000, 3);
    beacon.plant->held = Intervals(Interval(0x3000, UINT64_MAX));
    Hear(beacon);
    EXPECT_EQ(Verdict(), "halted gap");
    EXPECT_THAT(Assess().reason, HasSubstr("another history there"));
  }
}

TEST_F(JudgeTest, AForkThatMayLieBeyondAGapIsAGapUntilTheWalBeforeItIsHeld) {
  const auto hear = [&] {
    Beacon beacon = Plant(0x4000, 2);
    beacon.plant->held = Intervals(Interval(0x3000, UINT64_MAX));
    beacon.forked_at = wall();
    beacon.left = {1, 0x2000};
    Hear(beacon);
  };
  hear();
  ASSERT_EQ(Verdict(), "halted gap");
  catalog.runs[0].held.add(Interval(0x1000, 0x2000));
  EXPECT_EQ(Verdict(), "catching_up backlog");
  Reach(0x2000);
  Assess();
  now += 100ms;
  hear();
  EXPECT_EQ(Verdict(), "halted fork");
  EXPECT_THAT(Assess().reason, HasSubstr("the sender found that the primary had left"));
}

TEST_F(JudgeTest, AnIdlePlantsNewRunThatIsAlikeBackToNoCommitIsAGap) {
  log.tip.point.anchor = {};
  log.hashed = true;
  Hear(Plant(0x1000, 2));
  EXPECT_EQ(Verdict(), "halted gap");
  EXPECT_THAT(Assess().reason, HasSubstr("cannot be proven"));
}

TEST_F(JudgeTest, AnIdlePlantsNewRunThatDiffersOnlyBeforeTheDigestIsAFork) {
  log.tip.point.anchor = {.earlier = LogDigest::Hash{1}};
  Beacon beacon = Plant(0x1000, 2);
  beacon.plant->cut.anchor = {.earlier = LogDigest::Hash{2}};
  Hear(beacon);
  EXPECT_EQ(Verdict(), "halted fork");
}

TEST_F(JudgeTest, FramesThatOvertakeABeaconAreNoFork) {
  Hear(Plant(0x800));
  EXPECT_EQ(Verdict(), "live");
}

TEST_F(JudgeTest, ARecordingMakesAMirrorNeitherLiveNorHalted) {
  now += 1h;
  for (const Lsn end : {0x1000, 0x800}) {
    Hear(TestBeacon(2, ++sequence, kNoon + 1s, end));
    EXPECT_EQ(Verdict(), "stale clock");
  }
  EXPECT_FALSE(judge.current());
}

TEST_F(JudgeTest, ARecordingThatSeemsTimelyCountsWithItsWholeAge) {
  Hear(TestBeacon(1, ++sequence, wall() - 4s, 0x1000));
  ASSERT_EQ(Verdict(), "stale clock");
  EXPECT_EQ(judge.current()->at, now - 4s);
  now += 100ms;
  Hear(Plant(0x2000, 2));
  EXPECT_NE(Verdict(), "live");
}

TEST_F(JudgeTest, StuckReplayHaltsWhateverIsHeard) {
  standby.stuck = Error{"no such tablespace", "reseed"};
  Hear(Plant(0x1000));
  EXPECT_EQ(Assess().reason, "halted at 0/1000: no such tablespace. Earlier data is intact. Hint: reseed");
  standby.replayed = 0;
  EXPECT_EQ(Assess().reason, "halted as it started: no such tablespace. Hint: reseed");
}

}  // namespace
}  // namespace pgdiode
