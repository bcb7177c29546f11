// Two plants under one key, from their beacons at a receiver to the run that a mirror follows.
#include <gmock/gmock.h>

#include "link/wire/unknown_hash.h"
#include "mirror/judge.h"
#include "mirror/seed_order.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/mirror_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr Lsn kCloned = 20'000;  // Positions are from kFirstLsn. The histories differ from about here.
constexpr Lsn kEnd = 60'000;

// The mirror is on run 1, at 1000. Odd runs are the original's, and even ones the clone's, in another life.
// From 11 to 99 they are copies.
class TwoPlantsTest : public ::testing::Test {
 protected:
  TwoPlantsTest() {
    for (const bool clone : {false, true}) {
      if (clone) plant.Restore({0, kFirstLsn + kCloned, plant.oldest()});
      while (plant.flushed() < kFirstLsn + kEnd) {
        plant.Fill(500);
        plant.Commit();
      }
      histories.push_back(&plant.wal());
    }
    CHECK(Follower::Create(disk, "", NewBranch(1)));
    follower = Follower::Open(disk, "", PlantVerifier()).value();
    Has(1, 0, 1000);
    Pass(3s, {1});
  }

  WallTime wall() const { return kNoon + (now - kStart); }
  void Has(RunId run, Lsn from, Lsn to) {
    held[run] = Interval(kFirstLsn + from, kFirstLsn + to);
    written[run] = wall();
  }

  // Each of `runs` sends a beacon every 200 ms, and the mirror fetches all that it wants.
  void Pass(Duration time, const std::vector<RunId>& runs) {
    for (const Instant end = now + time; now < end; now += 200ms) {
      Instant at = now - 100ms;
      for (const RunId run : runs) {
        at += 1ms;
        Beacon beacon = TestBeacon(run, ++sequences[run], kNoon + (at - kStart) + errors[run] - delays[run],
                                   held[run].upper());
        beacon.clock_origin = kNoon - 24h + errors[run];
        beacon.copy.run = copies[run];
        beacon.plant->sample = sample;
        beacon.plant->run_start = run_start;
        beacon.plant->held = Intervals(Interval(run_start, UINT64_MAX));
        beacon.plant->life = lives.contains(run) ? lives[run] : 100 + run % 2;
        beacon.last_life = beacon.plant->life;
        beacon.shipped_run = shipped[run];
        if (waiting.contains(run)) beacon.plant.reset();
        const Instant arrives = std::max(at, queued_until);
        receiver.Offer(beacon.Sign(PlantSigner()), arrives, kNoon + (arrives - kStart));
      }
      if (now < queued_until) continue;
      Catalog catalog;
      catalog.TakeBeacons(receiver, now);
      for (const auto& [run, range] : held)
        catalog.runs.push_back({run, {run > 10 && run < 100, kSystem, written[run]}, Intervals(range)});
      sources->Note(0, Catalog::Parse(catalog.Encode()).value(), now, wall());
      for (int turn = 0; turn < fetches; ++turn) Fetch();
      outlook = sources->outlook(now);
      const LogView log = follower->view();
      health = judge.Assess({outlook, log, {.consistent = true, .replayed = log.tip.point.lsn}, now});
      EXPECT_TRUE(may_halt || health.state != State::kHalted) << health.reason;
    }
  }
  // The same, but a queue holds all the beacons until the last has been sent.
  void PassInALump(Duration time, const std::vector<RunId>& runs) {
    queued_until = now + time - 200ms;
    Pass(time, runs);
  }
  void Fetch() {
    const auto [catalog, runs] = sources->Latest(0);
    const auto request = follower->Next(*catalog, runs);
    if (!request || !contains(held[request->run], request->from)) return;
    const Interval range(request->from,
                         std::min(held[request->run].upper(), std::max(request->until, request->from + 100)));
    const TestRun run{.run = request->run, .segment = segments += 2};
    const WalHistory& wal = *histories[run.run % 2 == 0];
    EXPECT_TRUE(follower->TakeReply(
        *request, run.run == blind ? CutBlindly(wal, run, range) : CutLog(wal, run, range, 1000)));
  }
  // As the first segment of a backfill, which knows nothing of the one before.
  static std::vector<Frame> CutBlindly(const WalHistory& wal, TestRun run, const Interval& range) {
    const Lsn start = wal.layout().SegmentStart(run.position = range.lower());
    const Lsn end = std::min(range.upper(), range.lower() + 1000);
    LogHasher hasher(wal.layout(), start, kUnknownHash);
    hasher.Add(wal.Read(start, end));
    run.mark = wal.RecordEnd(end);
    return {run.Next(wal.Read(range.lower(), end), {}, hasher.point(wal.timeline()))};
  }
  void Name(RunId run) { receiver.Learn(receiver.Naming(FormatRun(run), now, wall()).value()); }
  void EmptyCorporateSide() {
    receiver = BeaconTracker(PlantVerifier(), 2s);
    RestartCorporateSide();
  }
  void RestartCorporateSide() {
    const Roll roll = receiver.rivalry().roll();
    Bytes saved;
    ByteWriter out(saved);
    receiver.SaveFindings(out);
    receiver = BeaconTracker(PlantVerifier(), 2s);
    ByteReader in(saved);
    receiver.RestoreFindings(in);
    receiver.Learn(roll);
    sources.emplace(std::vector<std::string>{"r"}, PlantVerifier(), 2s);
    judge = {};
  }
  std::pair<RunId, Lsn> Tip() const { return {follower->view().run, follower->end().lsn - kFirstLsn}; }
  static std::pair<RunId, Lsn> At(RunId run, Lsn lsn) { return {run, lsn}; }

  FakePlant plant;
  std::vector<const WalHistory*> histories;
  MemoryDisk disk;
  std::unique_ptr<Follower> follower;
  Instant now = kStart;
  Instant queued_until = Instant::min();
  std::map<RunId, uint64_t> sequences;
  std::map<RunId, Interval> held;
  std::map<RunId, WallTime> written;
  std::map<RunId, Duration> errors;  // Of their clocks.
  std::map<RunId, Duration> delays;
  std::map<RunId, Life> lives;
  std::map<RunId, RunId> copies;   // That each run names.
  std::map<RunId, RunId> shipped;  // The same.
  std::set<RunId> waiting;         // For their primary.
  RunId blind = 0;
  Lsn run_start = 0;
  int fetches = 4;  // For each beacon.
  bool may_halt = false;
  uint32_t segments = 0;         // So that no two frames have one place.
  Beacon::Plant::Sample sample;  // Of the sender's spool.
  BeaconTracker receiver{PlantVerifier(), 2s};
  std::optional<Sources> sources{std::in_place, std::vector<std::string>{"r"}, PlantVerifier(), 2s};
  Outlook outlook;
  Judge judge;
  Health health;
};

TEST_F(TwoPlantsTest, AMirrorNamesThemAndKeepsToItsOwnUntilAnOperatorNamesOne) {
  Has(2, 0, kEnd);
  Pass(2s, {1, 2});
  EXPECT_EQ(health.cause, "two_plants");
  EXPECT_THAT(health.reason, HasSubstr("two plants have sent under one key, as runs 0000000000000001 and"));
  EXPECT_EQ(Tip(), At(1, 1000));
  Has(1, 0, 30'000);
  Pass(1s, {1, 2});
  EXPECT_EQ(Tip(), At(1, 30'000));
  EXPECT_LT(now - judge.current()->at, 500ms);
  Pass(1min, {1});
  EXPECT_EQ(health.cause, "two_plants");
  Name(1);
  Pass(400ms, {1});
  EXPECT_EQ(health.state, State::kLive);
}

TEST_F(TwoPlantsTest, ARestartIsOnePlantWithinASecondThoughALateBeaconComes) {
  Has(3, 0, 30'000);
  Pass(200ms, {3});
  delays[1] = 300ms;
  Pass(200ms, {1, 3});
  Pass(1s, {3});
  EXPECT_EQ(Tip(), At(3, 30'000));
  EXPECT_EQ(health.state, State::kLive);
}

TEST_F(TwoPlantsTest, ARestartedOrSpareSenderIsFollowedFromItsFirstBeacon) {
  for (const auto& [run, end] : {std::pair<RunId, Lsn>(3, 30'000), {5, kEnd}}) {
    errors[5] = 300ms;
    Pass(400ms, {});
    Has(run, 0, end);
    Pass(200ms, {run});
    EXPECT_EQ(Tip(), At(run, end));
  }
}

TEST_F(TwoPlantsTest, ARestartOrASpareThatIsHeardOverTwoPathsIsOnePlant) {
  RunId old = 1;
  for (const Duration spares_clock : {0ms, 300ms}) {
    for (const Duration slower_by : {1400ms, 6000ms}) {
      const RunId next = old + 2;
      errors[next] = errors[old] + spares_clock;
      delays[old] = slower_by;
      sequences[old] += 100;
      Pass(slower_by, {});
      Has(next, 0, next * 5000);
      Pass(slower_by, {next, old});
      EXPECT_NE(health.cause, "two_plants");
      Pass(2200ms, {next});
      EXPECT_EQ(Tip(), At(next, next * 5000));
      EXPECT_EQ(health.state, State::kLive);
      old = next;
    }
  }
}

TEST_F(TwoPlantsTest, ACloneWithThePlantsMemoryIsASecondPlantWhateverItsClock) {
  RunId clone = 0;
  for (const Duration error : {0ms, 300ms, -8000ms, 3'600'000ms}) {
    lives[clone += 2] = 101;
    errors[clone] = error;
    Has(clone, 0, kEnd);
    Pass(2s, {clone, 1});
    EXPECT_EQ(health.cause, "two_plants") << error / 1ms;
    Pass(5s, {clone});
    EXPECT_EQ(Tip(), At(1, 1000));
    Pass(200ms, {1});
    Name(1);
    Pass(1s, {clone, 1});
    EXPECT_EQ(health.state, State::kLive);
  }
}

TEST_F(TwoPlantsTest, ACloneWithThePlantsMemoryIsNamedThoughEachOfTheOriginalsRunsIsShort) {
  Has(2, 0, kEnd);
  lives[2] = 101;
  errors[2] = -8s;
  for (const RunId run : {3, 5, 7, 9}) {
    Has(run, 0, 1000);
    Pass(200ms, {run, 2});
    Pass(600ms, {2});
  }
  EXPECT_EQ(health.cause, "two_plants");
}

TEST_F(TwoPlantsTest, ACloneThatIsBehindInAllThingsIsNamedThoughEachOfTheOriginalsRunsIsShort) {
  Has(2, 0, 5000);
  lives[2] = 101;
  errors[2] = -8s;
  for (const RunId run : {3, 5, 7, 9, 101, 103}) {
    Has(run, 0, run == 3 ? 1000 : 10'000);
    Pass(200ms, {run, 2});
    Pass(200ms, {2});
  }
  EXPECT_EQ(health.cause, "two_plants");
}

TEST_F(TwoPlantsTest, ACloneThatPassesForAnEchoIsNotTakenAloneAndIsNamedOnceItCannotBeOne) {
  EmptyCorporateSide();
  Has(2, 0, 30'000);
  Has(3, 40'000, kEnd);
  lives[2] = 101;
  errors[2] = -8s;
  Pass(1400ms, {2, 3});
  Pass(5s, {2});
  EXPECT_EQ(Tip(), At(1, 1000));
  Pass(5s, {2});
  EXPECT_EQ(health.cause, "two_plants");
  EXPECT_EQ(Tip(), At(1, 1000));
}

// The clone has stopped by the time that they come.
TEST_F(TwoPlantsTest, BeaconsThatAQueueHasHeldBackStillShowTwoPlants) {
  Has(2, 50'000, kEnd);
  errors[2] = 8s;
  Pass(3s, {2});
  Has(3, 0, 1000);
  Pass(200ms, {2, 3});
  PassInALump(3s, {2, 3});
  Pass(1s, {3});
  EXPECT_EQ(health.cause, "two_plants");
}

TEST_F(TwoPlantsTest, ATakeoverIsOnePlantThoughAQueueHasHeldBackTheLastBeaconsBeforeIt) {
  RunId old = 1;
  for (const Duration spares_clock : {0ms, 300ms, -1500ms}) {
    const RunId next = old + 2;
    errors[next] = spares_clock;
    lives[next] = 200 + next;
    PassInALump(3s, {old});
    Has(next, 0, next * 5000);
    Pass(3s, {next});
    EXPECT_EQ(Tip(), At(next, next * 5000));
    EXPECT_EQ(health.state, State::kLive);
    old = next;
  }
}

TEST_F(TwoPlantsTest, ACloneThatIsBarredStopsNothingAndIsNotTakenEvenAlone) {
  Has(2, 0, kEnd);
  Pass(2s, {1, 2});
  Name(1);
  Has(4, 0, kEnd);  // Its sender restarts.
  Pass(3s, {1, 4});
  EXPECT_EQ(health.state, State::kLive);
  EXPECT_THAT(PlantsTrouble(*outlook.heard)->message, HasSubstr(FormatRun(4) + " is ignored"));
  RestartCorporateSide();
  Pass(1min, {4});
  EXPECT_EQ(health.cause, "silence");
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, IfTheCloneIsNamedTheOriginalIsFollowedOnlyUpToIt) {
  Has(2, 10'000, kEnd);
  Pass(2s, {1, 2});
  Name(2);
  run_start = kFirstLsn + 10'000;
  sample = {0, 1};
  Has(1, 0, kEnd);
  Pass(2s, {1, 2});
  EXPECT_EQ(Tip(), At(2, kEnd));
  EXPECT_THAT(receiver.Naming("7", now, wall()).error().message, HasSubstr("Heard now: " + FormatRun(1)));
}

TEST_F(TwoPlantsTest, APlantThatComesBackAfterAnotherWasHeardAloneMakesTwo) {
  Pass(1min, {});
  Has(2, 50'000, kEnd);
  Pass(1min, {2});
  Pass(1min, {});
  Pass(1s, {1});
  EXPECT_EQ(health.cause, "two_plants");
}

TEST_F(TwoPlantsTest, ARecordingOfAnEarlierRunHaltsNothingThoughOnlyItsClockSeemsRight) {
  Has(3, 0, 500);
  errors[1] = -8s;
  RestartCorporateSide();
  Pass(3s, {1});
  Pass(200ms, {3});
  Pass(3s, {1});
  Pass(5s, {1, 3});
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, FramesThatOvertakeAClonesFirstBeaconFillNoHole) {
  Has(2, 0, kEnd);
  Pass(600ms, {});
  Pass(3s, {2, 1});
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, WhereEitherCouldGoOnItTakesNeitherUntilOneIsNamed) {
  Has(2, 0, kEnd);
  Has(3, 0, kEnd);
  Pass(1min, {2, 3});
  EXPECT_EQ(Tip(), At(1, 1000));
  Pass(5s, {2});  // The original's sender restarts.
  EXPECT_EQ(Tip(), At(1, 1000));
  Has(5, 0, kEnd);
  Pass(5s, {2, 5});
  RestartCorporateSide();
  Pass(1min, {});
  EXPECT_EQ(Tip(), At(1, 1000));
  Pass(11s, {5});
  EXPECT_EQ(Tip(), At(1, 1000));
  Name(5);
  Pass(200ms, {5});
  EXPECT_EQ(Tip(), At(5, kEnd));
}

TEST_F(TwoPlantsTest, BetweenTwoPlantsItFollowsItsOwnThroughARestartOfTheSender) {
  Has(1, 0, 30'000);
  Has(2, 0, kEnd);
  Pass(2s, {1, 2});
  Has(3, 0, kEnd);
  Pass(3s, {3, 2});
  EXPECT_EQ(Tip(), At(3, kEnd));
  EXPECT_EQ(health.cause, "two_plants");
}

TEST_F(TwoPlantsTest, ACloneThatHasStoppedIsNotTakenForThePlantsNewerRun) {
  Has(3, 500, 40'000);
  now += 1s;
  Has(2, 10'000, kEnd);
  Pass(3s, {2, 3});
  Has(5, 35'000, kEnd);
  lives[5] = 301;
  Pass(1s, {5});
  Name(5);
  RestartCorporateSide();
  Pass(3s, {5});
  EXPECT_EQ(Tip(), At(5, kEnd));
  EXPECT_FALSE(follower->view().Includes(2, 0));
}

TEST_F(TwoPlantsTest, ACloneWhoseBeaconsNobodyRemembersIsNotTakenEither) {
  Has(1, 0, 40'000);
  now += 1s;
  Has(2, 10'000, kEnd);
  Has(3, 35'000, kEnd);
  RestartCorporateSide();
  sample = {0, 1};
  Pass(3s, {3});
  EXPECT_EQ(Tip(), At(3, kEnd));
}

TEST_F(TwoPlantsTest, InSilenceANewerRunIsNoReasonToLeaveItsOwn) {
  Pass(2s, {});
  EmptyCorporateSide();
  Has(1, 0, 40'000);
  now += 1s;
  Has(2, 10'000, kEnd);
  Pass(5s, {});
  EXPECT_EQ(Tip(), At(1, 40'000));
}

TEST_F(TwoPlantsTest, TheLastWordBeforeASilenceDecidesNothing) {
  Has(2, 0, kEnd);
  Pass(600ms, {1, 2});
  ASSERT_EQ(outlook.heard->beacon.run, 2);
  Has(1, 0, 40'000);
  Pass(5s, {});
  EXPECT_EQ(Tip(), At(1, 40'000));
}

TEST_F(TwoPlantsTest, ANewLifeMustBeHeardAloneTenTimesHoweverManyAreLost) {
  Has(3, 0, 30'000);
  lives[3] = 301;
  for (int beacons = 1; beacons <= 15; ++beacons) {
    Pass(200ms, {3});
    Pass(200ms, {});
    ++sequences[3];
    if (beacons == 10) {
      EXPECT_EQ(Tip(), At(1, 1000));
    }
  }
  EXPECT_EQ(Tip(), At(3, 30'000));
}

TEST_F(TwoPlantsTest, ARecordingIsNamedAndStopsNothing) {
  for (const auto& [stray, delay] : {std::pair<RunId, Duration>(2, 1h), {4, 5s}}) {
    delays[stray] = delay;
    Has(stray, 0, kEnd);
    Pass(3s, {1, stray});
    EXPECT_EQ(health.state, State::kLive);
    EXPECT_THAT(PlantsTrouble(*outlook.heard)->message, HasSubstr(FormatRun(stray) + " is ignored"));
    Pass(12s, {1});
    EXPECT_FALSE(PlantsTrouble(*outlook.heard));
  }
  Pass(3s, {1, 4});
  Pass(3s, {4});
  Has(3, 0, 30'000);
  Pass(1200ms, {3, 4});
  EXPECT_EQ(Tip(), At(3, 30'000));
  EXPECT_EQ(health.state, State::kLive);
}

TEST_F(TwoPlantsTest, ARecordingFromBeforeThePlantsMachineLastStartedIsNoSecondPlant) {
  errors[7] = -1h;
  lives[7] = 1;
  Has(7, 0, 500);
  Pass(5s, {1, 7});
  EXPECT_EQ(health.state, State::kLive);
  EXPECT_THAT(PlantsTrouble(*outlook.heard)->message, HasSubstr(FormatRun(7) + " is ignored"));
}

TEST_F(TwoPlantsTest, ACloneThatPassedForThePlantIsNoRecordingOnceTheOriginalIsBack) {
  errors[2] = -1h;
  Has(2, 50'000, 55'000);
  Pass(3s, {2});
  ASSERT_TRUE(receiver.rivalry().roll().Vouched(2));
  Has(3, 0, kEnd);
  Pass(2s, {2, 3});
  EXPECT_EQ(health.cause, "two_plants");
}

TEST_F(TwoPlantsTest, ACloneIsASecondPlantWhicheverClockIsWrong) {
  RunId clone = 0;
  for (const bool originals : {false, true}) {
    for (const Duration error : {-1h, 1h}) {
      Has(clone += 2, 0, kEnd);
      errors = {{originals ? 1 : clone, error}};
      EmptyCorporateSide();
      Pass(15s, {clone, 1});
      EXPECT_EQ(health.cause, "two_plants");
      EXPECT_EQ(Tip(), At(1, 1000));
    }
  }
}

TEST_F(TwoPlantsTest, ADelayDoesNotMakeTheOriginalsNextRunARecording) {
  Has(2, 0, kEnd);
  Pass(2s, {1, 2});
  Has(3, 0, kEnd);
  delays = {{2, 2500ms}, {3, 2500ms}};
  Pass(30s, {2, 3});
  EXPECT_EQ(health.cause, "two_plants");
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, BeaconsThatComeInALumpAreNoTimeAlone) {
  Has(2, 0, kEnd);
  Pass(200ms, {1, 1, 1, 1, 1, 2, 2, 2, 2, 2});
  Pass(5s, {});
  EXPECT_FALSE(receiver.rivalry().roll().Vouched(2));
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, ABurstThatHidesTheOriginalBeforeTheyAreNamedDecidesNothing) {
  Has(2, 0, kEnd);
  errors[2] = 1s;
  Pass(400ms, {2, 1});
  Pass(5s, {2});
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, ASilenceIsNoTimeAlone) {
  Has(2, 0, kEnd);
  Pass(2s, {1, 2});
  Pass(1s, {2});
  Pass(9s, {});
  Pass(2s, {2});
  EXPECT_EQ(health.cause, "two_plants");
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, ARunThatNobodyVouchesForFillsNoHole) {
  Has(2, 0, kEnd);
  EmptyCorporateSide();
  Pass(5s, {});
  EXPECT_EQ(Tip(), At(1, 1000));
  sample = {0, 1, Intervals(Interval(kFirstLsn, kFirstLsn + kEnd))};
  Has(3, 50'000, kEnd);
  Pass(2s, {3});
  sample = {1, UINT64_MAX};
  Pass(2s, {3});
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, InSilenceItCatchesUpOverRunsThatWereHeardAloneOrImported) {
  Has(3, 2000, 30'000);
  Pass(2s, {3});
  RestartCorporateSide();
  Has(5, 0, 1500);
  Pass(3s, {});
  EXPECT_EQ(Tip(), At(1, 1000));
  receiver.rivalry().Vouch(5);
  Pass(1s, {});
  EXPECT_EQ(Tip(), At(5, 1500));
  Has(5, 0, 2500);
  Pass(1s, {});
  EXPECT_EQ(Tip(), At(3, 30'000));
}

TEST_F(TwoPlantsTest, ACopyIsOfferedOnlyOnceAPlantThatIsAloneHasNamedIt) {
  Has(2, 50'000, kEnd);
  Has(11, 0, 1);
  Has(12, 0, 1);
  copies = {{1, 11}, {2, 12}};
  Pass(2s, {});
  EXPECT_FALSE(outlook.For(0).catalog.Find(11));
  EmptyCorporateSide();
  Pass(1600ms, {2});  // The original's beacons are lost.
  EXPECT_FALSE(outlook.For(0).catalog.Find(12));
  Pass(3s, {1, 2});
  Name(1);
  Pass(200ms, {1});
  EXPECT_TRUE(outlook.For(0).catalog.Find(11));
  EXPECT_FALSE(outlook.For(0).catalog.Find(12));
}

TEST_F(TwoPlantsTest, ASenderThatWaitsForItsPrimaryIsNoSecondPlant) {
  waiting = {2};
  for (int i = 0; i < 20; ++i) {
    Pass(200ms, {1, 2});
    EXPECT_EQ(health.state, State::kLive);
  }
}

TEST_F(TwoPlantsTest, ASenderWithNoPrimaryVouchesForWhatItHasShippedOnceItIsHeardAlone) {
  Has(3, 0, 30'000);
  waiting = {2, 5};
  shipped = {{2, 2}, {5, 3}};
  Has(2, 0, kEnd);
  Pass(5s, {2, 5});
  EXPECT_EQ(Tip(), At(1, 1000));
  waiting.insert(7);  // Its spare.
  Pass(2200ms, {5, 7});
  EXPECT_EQ(Tip(), At(3, 30'000));
  EXPECT_EQ(health.cause, "plant_down");
  EXPECT_FALSE(receiver.rivalry().roll().Vouched(5));
}

TEST_F(TwoPlantsTest, ACloneWithNoPrimaryVouchesForNothingOnceThePlantHasStreamedBesideItOrIsNamed) {
  Has(2, 0, kEnd);
  waiting = {4, 6};
  shipped = {{4, 2}, {6, 2}};
  Pass(1s, {4, 1});
  Pass(5s, {4});
  EXPECT_EQ(Tip(), At(1, 1000));
  Pass(2s, {1, 2});
  Name(1);
  Pass(5s, {6});
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, ARunStaysVouchedForWhileItIsGoneForAWhile) {
  Rivalry& rivalry = receiver.rivalry();
  rivalry.KeepVouched([](RunId) { return true; }, now);
  rivalry.KeepVouched([](RunId) { return false; }, now + 10min);
  EXPECT_TRUE(rivalry.roll().Vouched(1));
  rivalry.KeepVouched([](RunId) { return false; }, now + 2h);
  EXPECT_FALSE(rivalry.roll().Vouched(1));
}

TEST_F(TwoPlantsTest, ASpareInAnotherLifeIsNoSecondPlantThoughASlowPathStillBringsTheOther) {
  RunId old = 1;
  for (const Duration slower_by : {1400ms, 3000ms, 6000ms}) {
    const RunId next = old + 2;
    errors[next] = errors[old] + 300ms;
    lives[next] = 100 * next;
    delays[old] = slower_by;
    Pass(slower_by, {});
    Has(next, 0, next * 5000);
    Pass(slower_by - 200ms, {next, old});
    Pass(2400ms, {next});
    EXPECT_EQ(Tip(), At(next, next * 5000));
    EXPECT_EQ(health.state, State::kLive) << health.reason;
    old = next;
  }
}

TEST_F(TwoPlantsTest, AnOlderRunLeadsOnWhereTheNewestHasFallenSilent) {
  Has(3, 0, kEnd);
  Pass(1s, {});
  fetches = 0;
  Pass(1s, {3});
  Has(5, 0, kEnd);
  Pass(1s, {});
  Pass(1s, {5});
  Has(5, 0, 10'000);
  fetches = 4;
  Pass(400ms, {});
  EXPECT_EQ(Tip(), At(5, 10'000));
  Pass(2s, {});
  EXPECT_EQ(Tip(), At(3, kEnd));
}

// The sender has lost its disk, and with it every run but the one that it writes.
class ProofTest : public TwoPlantsTest {
 protected:
  void Hear(RunId run, Lsn from, Duration time = 3s) {
    Pass(2s, {});
    Has(run, from, kEnd);
    run_start = kFirstLsn + from;
    sample = {0, run};
    Pass(200ms, {run});
    sample = {run, UINT64_MAX};
    Pass(time, {run});
  }
};

TEST_F(ProofTest, RunsThatNobodyHeardAreProvenByTheRunThatContinuesThem) {
  for (Lsn i = 0; i < 20; ++i) Has(101 + 2 * i, 1000 + 2000 * i, 3000 + 2000 * i);
  Hear(3, 41'000, 5s);
  EXPECT_EQ(Tip(), At(3, kEnd));
  EXPECT_EQ(health.state, State::kLive);
}

TEST_F(ProofTest, ARunThatProvesNothingAtItsStartIsTriedAgainAfterItsFirstCommit) {
  constexpr Lsn kLast = kWalSegment + 10'000;
  while (plant.flushed() < kFirstLsn + kLast) {
    plant.Fill(500);
    plant.Commit();
  }
  Has(102, 0, kWalSegment + 3000);
  Pass(2s, {});
  Has(blind = 2, kWalSegment, kLast);
  run_start = kFirstLsn + kWalSegment;
  may_halt = true;
  Pass(10s, {2});
  EXPECT_EQ(Tip(), At(2, kLast));
}

TEST_F(ProofTest, AClonesRunThatHasLeftThePlantsHistoryIsAGap) {
  Has(2, 0, kEnd);
  may_halt = true;
  Hear(3, 40'000);
  EXPECT_EQ(Tip(), At(1, 1000));
  EXPECT_EQ(health.cause, "gap");
  Has(5, 500, 45'000);  // The plant's own turns up.
  Pass(2s, {3});
  EXPECT_EQ(Tip(), At(3, kEnd));
}

TEST_F(ProofTest, AClonesRunIsFollowedNoFurtherThanItIsProvenEvenAfterARestart) {
  Has(2, 0, kEnd);
  fetches = 0;
  Hear(3, 10'000);
  for (int turn = 0; Tip().first != 2; ++turn) {
    ASSERT_LT(turn, 10);
    Fetch();
  }
  ASSERT_TRUE(follower->Maintain(0));
  follower = Follower::Open(disk, "", PlantVerifier()).value();
  held.erase(3);
  EmptyCorporateSide();
  fetches = 4;
  Pass(3s, {});
  EXPECT_EQ(Tip(), At(2, 10'000));
  EXPECT_FALSE(follower->view().lost);
  Hear(3, 10'000);
  EXPECT_EQ(Tip(), At(3, kEnd));
}

TEST_F(ProofTest, AProofIsVoidOnceItsWitnessIsBarred) {
  Has(102, 0, 40'000);
  fetches = 0;
  Hear(2, 40'000);
  while (!follower->view().proven.contains(102)) Fetch();
  Pass(2s, {1, 2});
  Name(1);
  fetches = 4;
  may_halt = true;
  Pass(2s, {1});
  EXPECT_EQ(Tip(), At(1, 1000));
}

TEST_F(TwoPlantsTest, AnEmptyMirrorBuildsFromNothing) {
  const auto order = [&] {
    outlook.catalog.runs.push_back(
        {9,
         {.is_copy = true, .system_id = kSystem, .log_start = kFirstLsn, .copy_size = 1},
         Intervals(Interval(0, 1))});
    return SeedOrder(outlook, 1, false);
  };
  const SeedSource sibling{SeedSource::Kind::kSibling, 0};
  EXPECT_THAT(order(), ElementsAre(SeedSource{SeedSource::Kind::kCopy, 9}, sibling));
  Has(2, 0, kEnd);
  Pass(200ms, {1, 2});
  EXPECT_THAT(order(), IsEmpty());
  Pass(2s, {1, 2});
  EXPECT_THAT(order(), IsEmpty());
}

}  // namespace
}  // namespace pgdiode
