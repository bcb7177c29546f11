#include "receiver/retention.h"

#include <gmock/gmock.h>

#include "link/spool/backfill_run.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

constexpr RunId kLog = 1, kOldCopy = 2, kNewCopy = 3, kMedia = 4;

// A log of six segments, which is still being written.
class RetentionTest : public ::testing::Test {
 protected:
  RetentionTest() {
    for (TestRun log{.run = kLog, .position = 1000, .time = kNoon + 1h}; log.segment < 6;) {
      starts.push_back(log.position);
      CHECK(spool->Put(log.Segment(1, 2)[0]));
    }
  }

  // Of two segments. It needs the log from its segment `needs`.
  void AddCopy(RunId run, size_t needs, bool complete = true) {
    TestRun copy{.run = run, .kind = FrameKind::kCopy, .time = kNoon + run * 1min, .mark = starts[needs]};
    CHECK(spool->Put(copy.Segment(1, 1)[0]));
    if (complete) copy.kind = FrameKind::kCopyEnd;
    CHECK(spool->Put(copy.Next(1)));
    beacon.copy = {.run = run, .bytes = complete ? 0 : copy.position};
  }

  // The runs of the next `count` segments to go.
  std::vector<RunId> Evict(size_t count) {
    std::vector<RunId> order;
    while (order.size() < count) {
      std::map<RunId, uint64_t> before;
      for (const RunSummary& run : spool->Runs()) before[run.run] = spool->RunBytes(run.run);
      CHECK(retention.Trim(spool->bytes() - 1, beacon, kStart));
      for (const auto& [run, bytes] : before) {
        if (spool->RunBytes(run) < bytes) order.push_back(run);
      }
    }
    return order;
  }

  MemoryDisk disk;
  const std::unique_ptr<Spool> spool = Spool::Open(disk, "/spool", PlantVerifier()).value();
  Retention retention{*spool, 0};
  Beacon beacon = TestBeacon(kLog, 1);
  std::vector<Lsn> starts;
};

TEST_F(RetentionTest, ACopyKeepsThePassThatItBuildsOnAndAPatchSeedsNobody) {
  const auto add = [&](RunId run, size_t needs, const CopyBasis& basis) {
    const Frame plain =
        TestRun{.run = run, .kind = FrameKind::kCopyEnd, .time = kNoon + run * 1min, .mark = starts[needs]}
            .Next(1);
    FrameHeader header = plain.header();
    basis.PutIn(header);
    CHECK(spool->Put(Frame::Sign(header, FrameBody({}, plain.Open()->content), PlantSigner())));
    beacon.copy = {.run = run};
  };
  AddCopy(kOldCopy, 0, /*complete=*/false);
  add(kNewCopy, 2, {true, kOldCopy, ReachFrom(spool->Held(kOldCopy), 0)});
  add(kMedia, 4, {.pieces = true, .since = 1});
  EXPECT_THAT(Evict(2), ElementsAre(kLog, kLog));
  EXPECT_TRUE(retention.CanSeed());
  EXPECT_THAT(Evict(1), ElementsAre(kOldCopy));
  EXPECT_FALSE(retention.CanSeed());
}

TEST_F(RetentionTest, TheNewestCopyAndItsWalOutlastOlderOnes) {
  AddCopy(kOldCopy, 0);
  AddCopy(kNewCopy, 2);
  EXPECT_THAT(Evict(4), ElementsAre(kOldCopy, kOldCopy, kLog, kLog));
  EXPECT_TRUE(retention.CanSeed());
  EXPECT_FALSE(retention.LostLastCopy());
  EXPECT_EQ(retention.FloorOf(kLog).position, starts[2]);
}

// The plant may have told it of a gap before it restarted, though no WAL from beyond that had come.
TEST_F(RetentionTest, ItClaimsToSeedOnlyOnThePlantsWord) {
  AddCopy(kNewCopy, 2);
  EXPECT_FALSE(retention.CanSeed());
  const auto hear = [&](const Beacon& word) {
    CHECK(retention.Trim(UINT64_MAX, word, kStart));
    return retention.CanSeed();
  };
  Beacon gap = beacon;
  gap.plant->held = Intervals(Interval(1 << 30, UINT64_MAX));
  Beacon without_primary = beacon;
  without_primary.plant.reset();
  EXPECT_TRUE(hear(beacon));
  EXPECT_TRUE(hear(without_primary));
  EXPECT_FALSE(hear(gap));
  EXPECT_FALSE(hear(without_primary));
}

TEST_F(RetentionTest, ACopyThatHasLostItsStartGoesBeforeAnyNeededWal) {
  AddCopy(kNewCopy, 0);
  EXPECT_THAT(Evict(3), ElementsAre(kNewCopy, kNewCopy, kLog));
  EXPECT_TRUE(retention.LostLastCopy());
}

TEST_F(RetentionTest, TheLastCompleteCopyGivesWayToOneThatIsArrivingOnlyWhenItMust) {
  AddCopy(kOldCopy, 1);
  AddCopy(kNewCopy, 2, false);
  EXPECT_THAT(Evict(4), ElementsAre(kLog, kOldCopy, kOldCopy, kLog));
}

TEST_F(RetentionTest, ACopyThatIsArrivingIsKeptThoughItsFirstWalHasGone) {
  Evict(1);
  AddCopy(kNewCopy, 0, false);
  EXPECT_THAT(Evict(1), ElementsAre(kLog));
}

TEST_F(RetentionTest, ACopyThatWasEvictedBeforeABeaconNamedItIsCollectedAgain) {
  AddCopy(kOldCopy, 0);
  const Beacon earlier = beacon;
  AddCopy(kNewCopy, 2, false);
  const Beacon later = std::exchange(beacon, earlier);
  const SymbolRange start{{kNewCopy, 0}, 0, 1};
  ASSERT_THAT(Evict(1), ElementsAre(kNewCopy));
  ASSERT_TRUE(retention.Refuses(start));

  beacon = later;
  EXPECT_THAT(Evict(1), ElementsAre(kOldCopy));
  EXPECT_FALSE(retention.Refuses(start));
  EXPECT_THAT(Evict(1), ElementsAre(kOldCopy));
  EXPECT_TRUE(retention.Refuses({{kOldCopy, 0}, 0, 1}));
}

TEST_F(RetentionTest, NoCopyDisplacesWalThatAMirrorLacks) {
  retention.NoteMirrors({{kNoon, kSystem, starts[1] + 1, kLog}, {kNoon, kSystem, starts[5], kLog}});
  AddCopy(kOldCopy, 3);
  AddCopy(kNewCopy, 4, false);
  EXPECT_THAT(Evict(5), ElementsAre(kLog, kOldCopy, kOldCopy, kNewCopy, kLog));
}

TEST_F(RetentionTest, NorWalThatBordersAHoleWhichTheSenderCanRepair) {
  beacon.plant->held = Intervals(Interval(0, UINT64_MAX));
  ASSERT_TRUE(spool->Drop({kLog, 2}));
  AddCopy(kNewCopy, 4);
  EXPECT_THAT(Evict(3), ElementsAre(kLog, kNewCopy, kNewCopy));
}

TEST_F(RetentionTest, ABackfillIsAwaitedForMuchWalThatNeverArrivedThoughNothingWasEvicted) {
  const auto awaited = [&](Lsn mirror, uint64_t capacity) {
    retention.SetCapacity(capacity);
    retention.NoteMirrors({{kNoon, kSystem, mirror, kLog}});
    CHECK(retention.Trim(UINT64_MAX, beacon, kStart));
    return retention.BackfillAwaited();
  };
  const uint64_t hole = starts[4] - starts[2];
  beacon.plant->held = Intervals(Interval(starts[0], UINT64_MAX));
  EXPECT_FALSE(awaited(starts[1], hole));
  for (const uint32_t number : {2, 3}) ASSERT_TRUE(spool->Drop({kLog, number}));
  EXPECT_TRUE(awaited(starts[1], hole));
  EXPECT_FALSE(awaited(starts[1], 8 * hole)) << "the hole is small";
  EXPECT_FALSE(awaited(starts[4], hole)) << "the mirror is beyond it";
  beacon.plant->held = Intervals(Interval(starts[3], UINT64_MAX));
  EXPECT_FALSE(awaited(starts[1], hole)) << "the sender has lost its start";
}

// A round that was cut short leaves WAL far below the rest.
TEST_F(RetentionTest, WhatWasEvictedAboveTheRemainsOfABackfillIsNoHoleAndCrowdsNoCopyOut) {
  const uint64_t all_wal = spool->bytes();
  beacon.plant->held = Intervals(Interval(0, UINT64_MAX));
  ASSERT_THAT(Evict(2), ElementsAre(kLog, kLog));
  const RunId round = BackfillRun(9);
  ASSERT_TRUE(spool->Put(TestRun{.run = round, .position = starts[0], .time = kNoon + 2h}.Segment(1, 2)[0]));
  AddCopy(kNewCopy, 4);
  ASSERT_TRUE(retention.Trim(2 * all_wal, beacon, kStart));
  EXPECT_EQ(retention.FloorOf(kLog).position, starts[2]);
  EXPECT_THAT(Evict(3), ElementsAre(round, kLog, kLog));
  EXPECT_TRUE(retention.CanSeed());
}

TEST_F(RetentionTest, AMirrorThatOnlyACopyCanCureCrowdsNoCopyOut) {
  beacon.plant->held = Intervals(Interval(starts[0], UINT64_MAX));
  retention.NoteMirrors({{kNoon, kSystem, starts[0] - 1, kLog}, {kNoon, kSystem + 1, starts[0], kLog}});
  AddCopy(kNewCopy, 2);
  EXPECT_THAT(Evict(1), ElementsAre(kLog));

  constexpr RunId kAbandoned = 9;
  ASSERT_TRUE(spool->Put(TestRun{.run = kAbandoned, .position = starts[1], .time = kNoon - 2h}.Next(1)));
  beacon.forked_at = kNoon - 1h;
  retention.NoteMirrors({{kNoon, kSystem, starts[1], kAbandoned}});
  EXPECT_THAT(Evict(2), ElementsAre(kAbandoned, kLog));
}

TEST_F(RetentionTest, EvictedWalIsCollectedAgainForAMirrorThatAsksOnARunFromBeforeAFork) {
  constexpr RunId kAbandoned = 9;
  const uint64_t all_wal = spool->bytes();
  ASSERT_TRUE(spool->Put(TestRun{.run = kAbandoned, .position = starts[0], .time = kNoon - 2h}.Next(1)));
  beacon.forked_at = kNoon - 1h;
  beacon.plant->held = Intervals(Interval(starts[0], UINT64_MAX));
  AddCopy(kNewCopy, 3);
  ASSERT_THAT(Evict(4), ElementsAre(kAbandoned, kLog, kLog, kLog));
  retention.NoteFetch(kAbandoned, starts[1], kStart);
  ASSERT_TRUE(retention.Trim(2 * all_wal, beacon, kStart));
  EXPECT_EQ(retention.FloorOf(kLog).position, starts[1]);
}

// Peers fill holes only above EvictedTo(), and mirrors halt below it.
TEST_F(RetentionTest, WhatWasEvictedOfAnAbandonedHistorySaysNothingOfThePresentOne) {
  constexpr RunId kRestored = 9;
  Evict(3);
  ASSERT_EQ(retention.EvictedTo(), starts[3]);
  beacon = TestBeacon(kRestored, 1, kNoon + 2h, starts[1]);
  AddCopy(kNewCopy, 0);
  EXPECT_THAT(Evict(2), ElementsAre(kLog, kLog));
  EXPECT_EQ(retention.EvictedTo(), 0);
  EXPECT_EQ(retention.FloorPositions()[0], 0);
  EXPECT_EQ(retention.FloorPositions()[kLog], starts[5]);
}

TEST_F(RetentionTest, EvictedWalIsCollectedAgainThoughALowerNeedIsHeld) {
  const uint64_t all_wal = spool->bytes();
  AddCopy(kNewCopy, 3);
  ASSERT_THAT(Evict(3), ElementsAre(kLog, kLog, kLog));
  ASSERT_TRUE(spool->Put(TestRun{.run = kMedia, .position = 1}.Next(1)));
  beacon.plant->held = Intervals(Interval(starts[1], UINT64_MAX));
  retention.NoteMirrors({{kNoon, kSystem, 1, kMedia}});
  retention.NoteFetch(kLog, starts[1], kStart);
  ASSERT_TRUE(retention.Trim(4 * all_wal, beacon, kStart));
  EXPECT_EQ(retention.FloorOf(kLog).position, starts[1]);
}

TEST_F(RetentionTest, EvictedWalIsCollectedAgainIfItIsAskedForAndCanBeHadAndFits) {
  const uint64_t all_wal = spool->bytes();
  AddCopy(kNewCopy, 3);
  ASSERT_THAT(Evict(3), ElementsAre(kLog, kLog, kLog));
  const auto floor_after_asking = [&](uint64_t limit, Lsn repairable_from) {
    beacon.plant->held = Intervals(Interval(repairable_from, UINT64_MAX));
    retention.NoteFetch(kLog, starts[1], kStart);
    CHECK(retention.Trim(limit, beacon, kStart));
    return retention.FloorOf(kLog).position;
  };
  EXPECT_EQ(floor_after_asking(2 * all_wal, starts[2]), starts[3]);
  EXPECT_EQ(floor_after_asking(spool->bytes(), starts[0]), starts[3]);
  retention.Disown({kLog});
  EXPECT_EQ(floor_after_asking(2 * all_wal, starts[0]), starts[3]);
  retention.Disown({});
  EXPECT_EQ(floor_after_asking(2 * all_wal, starts[0]), starts[1]);
  EXPECT_FALSE(retention.Refuses({{kLog, 1}, 0, 1}));
  EXPECT_TRUE(retention.Refuses({{kLog, 0}, 0, 1}));
  EXPECT_THAT(Evict(1), ElementsAre(kNewCopy));
}

TEST_F(RetentionTest, NeededWalThatGivesWayToAPassingShortageIsNeverSaidToBeEvicted) {
  Retention roomy(*spool, 2 * spool->bytes());
  beacon.plant->held = Intervals(Interval(0, UINT64_MAX));
  roomy.NoteFetch(kLog, starts[1], kStart);
  ASSERT_TRUE(roomy.Trim(spool->bytes() / 2, beacon, kStart));
  ASSERT_FALSE(Holds(spool->Held(kLog), starts[4]));
  EXPECT_TRUE(Holds(spool->Held(kLog), starts[1]));  // What the mirror reads next.
  EXPECT_EQ(roomy.FloorOf(kLog).position, starts[1]);
  EXPECT_FALSE(roomy.Refuses({{kLog, 4}, 0, 1}));
}

TEST_F(RetentionTest, AFetchThatIsBeyondHopeHidesNoOtherFromAPassingShortage) {
  Retention roomy(*spool, 2 * spool->bytes());
  beacon.plant->held = Intervals(Interval(starts[0], UINT64_MAX));
  roomy.NoteFetch(kLog, starts[0] - 1, kStart);
  roomy.NoteFetch(kLog, starts[1], kStart);
  ASSERT_TRUE(roomy.Trim(spool->bytes() / 2, beacon, kStart));
  EXPECT_EQ(roomy.FloorOf(kLog).position, starts[1]);
}

TEST_F(RetentionTest, WalThatTwoRunsHoldGoesBeforeWhatAMirrorNeedsAndLeavesNoFloor) {
  constexpr RunId kFirst = 5;
  constexpr RunId kFetched = 6;
  constexpr RunId kRepeat = 7;
  ASSERT_TRUE(spool->Put(TestRun{.run = kFirst, .position = 100, .time = kNoon}.Segment(1, 2)[0]));
  for (const RunId run : {kFetched, kRepeat})
    ASSERT_TRUE(
        spool->Put(TestRun{.run = run, .position = starts[0], .time = kNoon + run * 1min}.Segment(1, 2)[0]));
  retention.NoteFetch(kFirst, 100, kStart);
  retention.NoteFetch(kFetched, starts[0], kStart);
  EXPECT_THAT(Evict(1), ElementsAre(kRepeat));
  EXPECT_EQ(retention.EvictedTo(), 0);
}

TEST_F(RetentionTest, WhatGivesWayToAFullDiskIsRefusedOnlyWhileThatLasts) {
  ASSERT_TRUE(retention.Trim(spool->bytes() / 2, beacon, kStart, Retention::Reason::kDiskFull));
  EXPECT_TRUE(retention.Refuses({{kLog, 0}, 0, 1}));
  retention.EndShortage();
  EXPECT_FALSE(retention.Refuses({{kLog, 0}, 0, 1}));
}

TEST_F(RetentionTest, EvictedWalThatTheSenderDoesNotHoldTakesNoRoomFromWalThatItDoes) {
  constexpr RunId kClone = 9;
  const uint64_t all_wal = spool->bytes();
  for (TestRun log{.run = kClone, .position = starts[5], .time = kNoon}; log.segment < 6;)
    ASSERT_TRUE(spool->Put(log.Segment(1, 2)[0]));
  Evict(8);
  ASSERT_EQ(retention.FloorOf(kLog).position, starts[2]);
  beacon.plant->held = Intervals(Interval(0, UINT64_MAX));
  retention.NoteFetch(kLog, starts[1], kStart);
  ASSERT_TRUE(retention.Trim(all_wal * 3 / 2, beacon, kStart));
  ASSERT_EQ(retention.FloorOf(kLog).position, starts[2]);

  beacon.plant->sample = {kLog, UINT64_MAX};
  ASSERT_TRUE(retention.Trim(all_wal * 3 / 2, beacon, kStart));
  EXPECT_EQ(retention.FloorOf(kLog).position, starts[1]);
}

// It has replayed a little less than it has received, so its statement lies in the import.
TEST_F(RetentionTest, AMirrorThatAnImportLeftAtAGapCrowdsOutNoCopy) {
  const Frame frame = TestRun{.run = kMedia}.Next(1);
  const Lsn end = frame.header().end;
  retention.NoteImport(Interval(0, end), end - 1);
  ASSERT_TRUE(spool->Put(frame));
  beacon.plant->held = Intervals(Interval(starts[4], UINT64_MAX));
  retention.NoteMirrors({{kNoon, kSystem, end - 1, kMedia}});
  AddCopy(kNewCopy, 4);
  ASSERT_TRUE(retention.Trim(spool->bytes() * 3 / 4, beacon, kStart + 1s));
  EXPECT_EQ(retention.FloorOf(kNewCopy).position, 0);
}

TEST_F(RetentionTest, ImportedWalThatAMirrorHasYetToReadOutlastsACopy) {
  const Frame frame = TestRun{.run = kMedia, .position = 10}.Next(1);
  ASSERT_TRUE(spool->Put(frame));
  ASSERT_TRUE(spool->Put(TestRun{.run = kMedia, .position = frame.header().end, .segment = 1}.Next(20)));
  ASSERT_GE(ReachFrom(spool->Held(kMedia), 10), starts[0]);
  AddCopy(kNewCopy, 4);
  retention.NoteImport(Interval(10, starts[0]), 10);
  EXPECT_THAT(Evict(2), ElementsAre(kNewCopy, kNewCopy));
}

TEST_F(RetentionTest, RoomForAnImportIsMadeOnlyFromWhatPrecedesItAndIsNotNeeded) {
  const auto oldest_after_making_room = [&] {
    CHECK(retention.MakeRoomForImport(0, beacon, kStart));
    return spool->Held(kLog).begin()->lower();
  };
  retention.NoteImport(Interval(starts[4], starts[5]), std::nullopt);
  retention.NoteMirrors({{kNoon, kSystem, starts[2] + 1, kLog}});
  EXPECT_EQ(oldest_after_making_room(), starts[2]);
  retention.NoteMirrors({});
  EXPECT_EQ(oldest_after_making_room(), starts[4]);
}

TEST_F(RetentionTest, AnOlderRunBeyondAnImportDoesNotKeepWhatPrecedesIt) {
  constexpr RunId kBackfill = 5;
  ASSERT_TRUE(spool->Put(TestRun{.run = kBackfill, .position = starts[5], .time = kNoon}.Next(1)));
  retention.NoteImport(Interval(starts[4], starts[5]), std::nullopt);
  ASSERT_TRUE(retention.MakeRoomForImport(0, beacon, kStart));
  EXPECT_EQ(spool->Held(kLog).begin()->lower(), starts[4]);
  EXPECT_FALSE(spool->Held(kBackfill).empty());
}

TEST_F(RetentionTest, ANeedlessImportCostsNoCopyThatCanSeed) {
  AddCopy(kNewCopy, 1);
  beacon.plant->held = Intervals(Interval(starts[4], UINT64_MAX));
  ASSERT_TRUE(retention.Trim(UINT64_MAX, beacon, kStart));
  retention.NoteImport(Interval(starts[4], starts[5]), std::nullopt);
  ASSERT_TRUE(retention.MakeRoomForImport(0, beacon, kStart));
  EXPECT_EQ(spool->Held(kLog).begin()->lower(), starts[1]);
  EXPECT_TRUE(retention.CanSeed());
}

TEST_F(RetentionTest, AMirrorWhoseWalLeadsOnlyToAGapCrowdsOutNoCopy) {
  const Frame frame = TestRun{.run = kMedia}.Next(1);
  beacon.plant->held = Intervals(Interval(starts[4], UINT64_MAX));
  Evict(1);
  ASSERT_TRUE(spool->Put(frame));
  retention.NoteFetch(kLog, frame.header().start, kStart);
  AddCopy(kNewCopy, 4);
  ASSERT_TRUE(retention.Trim(spool->bytes() * 3 / 4, beacon, kStart));
  EXPECT_EQ(retention.FloorOf(kNewCopy).position, 0);
}

}  // namespace
}  // namespace pgdiode
