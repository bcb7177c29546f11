#include "mirror/follower.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "link/wire/unknown_hash.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/mirror_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class FollowerTest : public ::testing::Test {
 protected:
  FollowerTest() {
    plant.Fill(4 * kWalSegment, 2000, 0.05);
    Begin(NewBranch(1));
  }

  void Begin(const Branch& branch) {
    disk.Restore({});
    CHECK(Origin::Of(branch).Save(disk, ""));
    CHECK(Follower::Create(disk, "", branch));
    Reopen();
  }
  void Reopen() { follower = Follower::Open(disk, "", PlantVerifier()).value(); }

  // Positions are from kFirstLsn, and frames are of the plant's current history.
  std::vector<Frame> Cut(RunId run, Lsn from, Lsn to, size_t step = 1000) const {
    return CutLog(plant.wal(), {.run = run}, Interval(kFirstLsn + from, kFirstLsn + to), step);
  }
  Lsn Offer(const std::vector<Frame>& frames) {
    EXPECT_TRUE(follower->Offer(frames));
    return tip();
  }
  bool Adopts(Lsn held) { return follower->Adopt("", kFirstLsn + held).value(); }
  Lsn tip() const { return follower->end().lsn - kFirstLsn; }

  // How far the standby can read, all of which must be `wal`.
  Lsn Feed(const WalHistory& wal, Lsn from = 0) {
    while (const auto chunk = follower->Read(kFirstLsn + from, {}, {}).value()) {
      EXPECT_TRUE(wal.Holds(kFirstLsn + from, chunk->bytes));
      from += chunk->bytes.size();
    }
    return from;
  }

  // The plant goes back to about `position`, and writes something else.
  void Fork(Lsn position) {
    plant.Restore({0, kFirstLsn + position, plant.oldest()});
    plant.Fill(2 * kWalSegment);
  }

  static RunSummary Summary(RunId run, Lsn from, Lsn to) {
    return {run,
            {.system_id = kSystem, .time = kNoon + run * 1s},
            Intervals(Interval(kFirstLsn + from, kFirstLsn + to))};
  }

  FakePlant plant;
  const WalHistory& original = plant.wal();
  MemoryDisk disk;
  std::unique_ptr<Follower> follower;
};

TEST_F(FollowerTest, ItFetchesNoFurtherAheadOfItsReaderThanThereIsRoom) {
  const Catalog catalog{.runs = {Summary(1, 0, 20000)}};
  ASSERT_EQ(Offer(Cut(1, 0, 3000)), 3000);
  EXPECT_TRUE(follower->Next(catalog, {1}));
  follower->LimitAhead(0);
  EXPECT_FALSE(follower->Next(catalog, {1}));
  ASSERT_EQ(Feed(original), 3000);
  EXPECT_TRUE(follower->Next(catalog, {1}));
}

TEST(HoldingsTest, OnlyRoomLimitsADatabaseWhoseBoundIsLifted) {
  Holdings held{.branch = {.tip = {{1, 2 * Holdings::kMaxAhead}}}};
  EXPECT_TRUE(held.IsFull());
  held.bound = UINT64_MAX;
  EXPECT_FALSE(held.IsFull());
  held.room = Holdings::kMaxAhead;
  EXPECT_TRUE(held.IsFull());
}

TEST_F(FollowerTest, AStartGoesOnFromASegmentWhoseFirstFrameLacksThePreviousHash) {
  ASSERT_EQ(Offer(Cut(1, 0, kWalSegment)), kWalSegment);
  const Lsn start = kFirstLsn + kWalSegment;
  const ByteView wal = original.Read(start, start + 3000);
  LogHasher hasher(original.layout(), start, kUnknownHash);
  hasher.Add(wal);
  TestRun backfill{.run = 1};
  backfill.position = start;
  backfill.mark = original.RecordEnd(start + wal.size());
  backfill.Segment(0, 0);
  ASSERT_EQ(Offer({backfill.Next(wal, {}, hasher.point(follower->end().timeline))}), kWalSegment + 3000);
  Reopen();
  EXPECT_EQ(Offer(Cut(2, kWalSegment, 3 * kWalSegment)), 3 * kWalSegment);
}

TEST_F(FollowerTest, AGapIsNeverSkipped) {
  const std::vector<Frame> frames = Cut(1, 0, 3000);
  EXPECT_EQ(Offer({frames[1]}), 0);
  EXPECT_EQ(Offer({frames[0], frames[2]}), 1000);
  EXPECT_EQ(Offer(frames), 3000);
  EXPECT_EQ(Feed(original), 3000);
}

TEST_F(FollowerTest, WhatTheStandbyHoldsBeyondTheTipComesOnlyFromTheRunOnRecord) {
  const std::vector<Frame> forgotten = Cut(1, 1000, 3000);
  ASSERT_EQ(Offer(Cut(1, 0, 1000)), 1000);
  ASSERT_TRUE(Adopts(3000));
  Fork(2000);
  EXPECT_EQ(Offer(Cut(2, 0, 5000)), 1000);
  EXPECT_EQ(Offer(forgotten), 3000);
}

TEST_F(FollowerTest, AnyRunMayBringThePaddingAfterASwitchThatTheStandbyHasReplayed) {
  const Lsn page = original.layout().page_bytes;
  plant.SwitchSegment();
  const Lsn start = plant.flushed() - kFirstLsn;
  plant.Fill(5 * page);
  plant.Commit();
  plant.SwitchSegment();
  plant.Fill(5000);
  const Lsn end = start + kWalSegment;
  const auto reach = [&](Lsn held, Lsn in_files) {
    Begin(NewBranch(1));
    Offer(Cut(1, 0, held, 30'000));
    Reopen();
    EXPECT_TRUE(Adopts(in_files));
    return Offer(Cut(2, start, end + 5000, 30'000));
  };
  EXPECT_EQ(reach(end - page, end - 7), end + 5000);
  EXPECT_EQ(reach(end - page, end + 100), end - page);
  for (const Lsn held : {start, start + page, start + 3 * page}) EXPECT_EQ(reach(held, end - 7), held);
}

TEST_F(FollowerTest, AStandbyIsAdoptedOnlyIfTheBranchHasItsRunAsFarAsItsFilesReach) {
  ASSERT_TRUE(Adopts(0));
  Offer(Cut(1, 0, 1000));
  const Origin first = Origin::Load(disk, "")->at(0);
  ASSERT_EQ(Offer(Cut(2, 0, 3000)), 3000);
  EXPECT_EQ(Origin::Load(disk, "")->at(0), (Origin{first.copy, 2}));

  const auto adopts = [&](const Origin& origin, Lsn held) {
    CHECK(origin.Save(disk, ""));
    Reopen();
    return Adopts(held);
  };
  EXPECT_TRUE(adopts({first.copy, 2}, 3000));
  EXPECT_FALSE(adopts({first.copy + 1, 2}, 3000));
  EXPECT_FALSE(adopts({first.copy, 3}, 500));
  EXPECT_FALSE(adopts(first, 1001));
  EXPECT_TRUE(adopts(first, 1000));
  EXPECT_EQ(Origin::Load(disk, "")->at(0), (Origin{first.copy, 2}));
}

TEST_F(FollowerTest, APowerCutAtAChangeOfRunsNeverCostsTheDatabase) {
  for (uint64_t calls = 0; tip() < 3000; ++calls) {
    Begin(NewBranch(1));
    ASSERT_TRUE(Adopts(0));
    Offer(Cut(1, 0, 1000));
    disk.SetFaults({.dies_after = calls});
    std::ignore = follower->Offer(Cut(2, 0, 3000));
    const Lsn given = tip();
    disk.CutPower();
    disk.SetFaults({});
    Reopen();
    ASSERT_TRUE(Adopts(given)) << "after " << calls << " calls";
    if (given < 3000) Begin(NewBranch(1));
  }
}

TEST_F(FollowerTest, AFailedSyncAtAChangeOfRunsNeverCostsTheDatabase) {
  for (int attempt = 0; attempt < 200; ++attempt) {
    Begin(NewBranch(1));
    ASSERT_TRUE(Adopts(0));
    Offer(Cut(1, 0, 1000));
    disk.SetFaults({.sync = 0.2});
    std::ignore = follower->Offer(Cut(2, 0, 3000));
    disk.SetFaults({});
    std::ignore = follower->Offer(Cut(1, 0, 2000));
    ASSERT_TRUE(follower->Maintain(0));
    const Lsn given = tip();
    Reopen();
    ASSERT_TRUE(Adopts(given)) << "attempt " << attempt;
  }
}

TEST_F(FollowerTest, ALongBatchIsFedWholeAndCanBeFedAgainFromAnyPosition) {
  constexpr Lsn kLength = 2 << 20;
  plant.Fill(kLength, 2000, 0.05);
  EXPECT_EQ(Offer(Cut(1, 0, kLength, 8000)), kLength);
  EXPECT_EQ(Feed(original, kLength / 2 + 5), kLength);
  EXPECT_EQ(Feed(original, 5), kLength);
  Reopen();
  EXPECT_EQ(tip(), kLength);
}

TEST_F(FollowerTest, WalThatWasSignedRottenIsRefusedAndASoundRunIsTakenInItsPlace) {
  const Lsn rot = original.RecordEnd(kFirstLsn + 9000);
  const Lsn sound = original.RecordEnd(rot - 1);
  WalHistory rotten = original;
  const_cast<uint8_t&>(rotten.Read(sound, rot)[offsetof(RecordHeader, crc)]) ^= 1;
  Offer(Cut(1, 0, 3000));
  Offer(CutLog(rotten, {.run = 2}, Interval(kFirstLsn + 2000, sound), 1000));
  EXPECT_EQ(Offer(CutLog(rotten, {.run = 2}, Interval(sound, rot + 5000), 5000)), sound - kFirstLsn);
  EXPECT_THAT(follower->view().rotten, ElementsAre(2));
  // Though the sound one is the older.
  EXPECT_EQ(follower->Next({.runs = {Summary(1, 0, 20000), Summary(2, 2000, 20000)}}, {1})->run, 1);
  Offer(Cut(1, 3000, 20000));
  EXPECT_EQ(Feed(original), 20000);
}

TEST_F(FollowerTest, AnOverlappingRunWithOtherCutsContinuesTheBranch) {
  Offer(Cut(1, 0, 3000));
  EXPECT_EQ(Offer(Cut(2, 500, 2 * kWalSegment, 7000)), 2 * kWalSegment);
  EXPECT_EQ(Feed(original), 2 * kWalSegment);
  EXPECT_EQ(follower->view().run, 2);
}

TEST_F(FollowerTest, AForkIsRefusedWhetherItOverlapsOrAbutsAndEvenFromTheSegmentBefore) {
  Fork(kWalSegment - 5000);
  for (const Lsn held : {kWalSegment - 100, kWalSegment, kWalSegment + 100}) {
    for (const Lsn overlap : {0, 50}) {
      Begin(NewBranch(1));
      Offer(CutLog(original, {.run = 1}, Interval(kFirstLsn, kFirstLsn + held), 30'000));
      Reopen();
      EXPECT_EQ(Offer(Cut(2, held - overlap, held + 5000)), held);
      EXPECT_THAT(follower->view().foreign, ElementsAre(2));
      EXPECT_EQ(Feed(original), held);
    }
  }
}

TEST_F(FollowerTest, ABranchAsksForWalOnlyUntilItFindsThatThePlantHasLeftIt) {
  Offer(Cut(1, 0, 3000));
  Fork(1000);
  const Catalog catalog{.runs = {Summary(2, 9000, 10'000)}};
  EXPECT_TRUE(follower->Next(catalog, {.latest = 2}));
  Offer(Cut(2, 2000, 5000));
  EXPECT_FALSE(follower->Next(catalog, {.latest = 2}));
}

TEST_F(FollowerTest, AForkIsRefusedThoughTheLastSegmentsAreTheSameInBothHistories) {
  const FakePlant::Image image = plant.Snapshot();
  const auto write = [&] {
    plant.Restore(image);
    plant.Commit();
    return plant.Import(5 * kWalSegment) - kFirstLsn;
  };
  const Lsn end = write();
  const WalHistory& first = plant.wal();
  ASSERT_EQ(write(), end);
  plant.Fill(5000);
  const Lsn boundary = end - end % kWalSegment;
  for (const Lsn held : {boundary - kWalSegment + 8, boundary, end}) {
    for (const bool restart : {false, true}) {
      const auto cut = [&](RunId run, Lsn from, Lsn to) {
        return CutLog(first, {.run = run}, Interval(kFirstLsn + from, kFirstLsn + to), 30'000);
      };
      Begin(NewBranch(1));
      ASSERT_EQ(Offer(cut(1, 0, held)), held);
      if (restart) Reopen();
      // The commit that follows in the same frame is no proof.
      EXPECT_EQ(Offer(Cut(2, held, end + 5000, 30'000)), held);
      EXPECT_THAT(follower->view().foreign, ElementsAre(2));
      EXPECT_EQ(Offer(cut(3, held, end)), end);
    }
  }
}

TEST_F(FollowerTest, ARunThatIsAlikeBackToNoCommitIsNotJoinedUntilThereIsOne) {
  const Lsn imported = plant.Import(4 * kWalSegment) - kFirstLsn;
  const Lsn committed = plant.Commit() - kFirstLsn;
  plant.Import(5000);
  const auto bare = [&](RunId run, Lsn from, Lsn to) {
    const TestRun later{.run = run, .segment = 99};  // A symbol's name never has two contents.
    return CutLog(original, later, Interval(kFirstLsn + from, kFirstLsn + to), 30'000, false);
  };
  Offer(Cut(1, 0, imported, 30'000));
  EXPECT_EQ(Offer(bare(2, imported, committed + 5000)), imported);
  EXPECT_THAT(follower->view().foreign, IsEmpty());
  EXPECT_FALSE(follower->view().CanUse(2));
  EXPECT_EQ(Offer(bare(1, imported, committed)), committed);
  EXPECT_TRUE(follower->view().CanUse(2));
  EXPECT_EQ(Offer(bare(2, imported, committed + 5000)), committed + 5000);
}

TEST_F(FollowerTest, FramesWithNoAnchorAreJoinedAfterARestartIfTheSegmentBeforeHoldsACommit) {
  plant.SwitchSegment();
  const Lsn held = plant.Import(5000) - kFirstLsn;
  const Lsn end = plant.Import(5000) - kFirstLsn;
  Offer(CutLog(original, {.run = 1}, Interval(kFirstLsn, kFirstLsn + held), 30'000, false));
  Reopen();
  EXPECT_EQ(Offer(CutLog(original, {.run = 2}, Interval(kFirstLsn + held, kFirstLsn + end), 30'000, false)),
            end);
}

TEST_F(FollowerTest, AStandbyWhoseOriginIsMissingOrDamagedIsNotAdopted) {
  for (const char* name : {"pgdiode.origin", "pgdiode.history"}) {
    Begin(NewBranch(1));
    const std::string own = disk.ReadFile(name).value();
    ASSERT_TRUE(disk.FlipBit(name, 12));
    EXPECT_FALSE(Adopts(0));
    ASSERT_TRUE(disk.Remove(name));
    EXPECT_FALSE(Adopts(0));
    ASSERT_TRUE((Origin{7, 8}.Save(disk, "")));
    ASSERT_TRUE(disk.ReplaceFile(name, own));
    EXPECT_FALSE(Adopts(0));
  }
}

TEST_F(FollowerTest, FilesThatArePutInTheStandbysPlaceAreNeverGivenItsOrigin) {
  ASSERT_TRUE(Adopts(0));
  Offer(Cut(1, 0, 1000));
  EXPECT_TRUE(follower->Owns().value());
  const Origin other{7, 8};
  ASSERT_TRUE(other.Save(disk, ""));
  EXPECT_FALSE(follower->Owns().value());
  ASSERT_EQ(Offer(Cut(2, 0, 3000)), 3000);
  EXPECT_FALSE(follower->Owns().value());
  EXPECT_THAT(Origin::Load(disk, "").value(), ElementsAre(other, other));
}

TEST_F(FollowerTest, AForgedFrameIsAnErrorAndBlamesNoRun) {
  const auto forged = CutLog(original, {.signer = Impostor()}, Interval(kFirstLsn, kFirstLsn + 10), 10);
  EXPECT_EQ(follower->Offer(forged).error().message, "a frame at 0/20000 is not signed by historian \"h1\"");
  EXPECT_THAT(follower->view().foreign, IsEmpty());
  EXPECT_EQ(tip(), 0);
}

TEST_F(FollowerTest, FramesOfABaseCopyOrAnotherClusterAreIgnored) {
  EXPECT_EQ(Offer(CutLog(original, {.kind = FrameKind::kCopy}, Interval(kFirstLsn, kFirstLsn + 10), 10)), 0);
  Branch other = NewBranch(1);
  ++other.layout.system_id;
  Begin(other);
  EXPECT_EQ(Offer(Cut(1, 0, 1000)), 0);
}

TEST_F(FollowerTest, UntilTheCopyIsConsistentOnlyItsOwnRunIsFollowed) {
  Begin(NewBranch(1, kFirstLsn + 2000));
  const std::vector<Frame> own = Cut(1, 0, 2000);
  Offer({own[0]});
  EXPECT_EQ(Offer(Cut(2, 0, 5000)), 1000);
  Offer(own);
  EXPECT_EQ(Offer(Cut(2, 0, 5000)), 5000);
}

TEST_F(FollowerTest, AFailoverBringsItsHistoryFile) {
  plant.Failover(kFirstLsn + 3000);
  plant.Fill(5000);
  Offer(Cut(1, 0, 4000));
  Reopen();
  EXPECT_EQ(follower->end().timeline, 2);
  EXPECT_EQ(follower->History(2), plant.wal().HistoryFile(2));
}

TEST_F(FollowerTest, AfterAFailedSyncNothingMoreIsShownUntilItsFramesAreDurable) {
  const std::vector<Frame> frames = Cut(1, 0, 3000);
  ASSERT_EQ(Offer({frames[0]}), 1000);
  disk.SetFaults({.sync = 1});
  EXPECT_EQ(Offer({frames[1]}), 2000);  // It has not waited for the disk.
  EXPECT_FALSE(follower->Sync());
  EXPECT_FALSE(follower->Offer({frames[2]}));
  disk.SetFaults({});
  EXPECT_FALSE(follower->Sync());
  EXPECT_FALSE(follower->Offer({frames[2]}));
  EXPECT_EQ(tip(), 2000);
  EXPECT_EQ(follower->Next({.runs = {Summary(1, 0, 3000)}}, {1})->from, kFirstLsn);
  EXPECT_EQ(Offer(frames), 3000);
  disk.CutPower();
  Reopen();
  EXPECT_EQ(Feed(original), 3000);
}

TEST_F(FollowerTest, AllThatAFailedSyncHasCostIsAskedForThoughTheStandbyMissedOnlyItsEnd) {
  const std::vector<Frame> frames = Cut(1, 0, 2000);
  Offer(frames);
  disk.SetFaults({.sync = 1});
  EXPECT_FALSE(follower->Sync());
  disk.SetFaults({});
  EXPECT_EQ(Feed(original, 1000), 1000);
  EXPECT_FALSE(follower->Maintain(0));
  EXPECT_FALSE(follower->Offer({frames[1]}));
  EXPECT_EQ(follower->view().lost, kFirstLsn);
  EXPECT_TRUE(follower->Offer({frames[0]}));
  EXPECT_FALSE(follower->view().lost);
}

TEST_F(FollowerTest, ANewRunIsDurableBeforeAnyOfItIsShown) {
  Offer(Cut(1, 0, 1000));
  ASSERT_EQ(Offer(Cut(2, 0, 3000)), 3000);
  disk.CutPower(MemoryDisk::Unsynced::kForgotten);
  Reopen();
  EXPECT_EQ(follower->view().run, 2);
  EXPECT_EQ(Feed(original), 3000);
}

TEST_F(FollowerTest, WhatWasReadOutlastsAPowerCutSoAForkInsideItIsRefused) {
  Offer(Cut(1, 0, 1000));
  ASSERT_TRUE(follower->Maintain(0));
  Offer(Cut(1, 0, 9000));
  ASSERT_EQ(Feed(original), 9000);
  disk.CutPower(MemoryDisk::Unsynced::kForgotten);
  Fork(5000);
  Reopen();
  EXPECT_EQ(Offer(Cut(2, 0, 20'000)), 9000);
  EXPECT_THAT(follower->view().foreign, ElementsAre(2));
}

TEST_F(FollowerTest, WalThatCannotBeSyncedIsNotRead) {
  const std::vector<Frame> frames = Cut(1, 0, 2000);
  Offer({frames[0]});
  ASSERT_EQ(Feed(original), 1000);
  Offer(frames);
  disk.SetFaults({.sync = 1});
  EXPECT_EQ(Feed(original), 1000);
  EXPECT_EQ(follower->Secure(kFirstLsn + 1000), kFirstLsn + 1000);
  disk.SetFaults({});
  Offer(frames);
  EXPECT_FALSE(follower->Maintain(0));  // It finds what the failure has cost.
  Offer(frames);
  EXPECT_EQ(Feed(original), 2000);
}

TEST_F(FollowerTest, NoMoreThanTheBoundIsTakenUnsynced) {
  const auto spool = Spool::Open(disk, "other", PlantVerifier()).value();
  Branch branch = NewBranch(1);
  Guarded<Holdings> holdings(Holdings{.branch = branch});
  BranchKeeper keeper(*spool, holdings, BranchRecord(disk, "other"), kFirstLsn);
  ASSERT_TRUE(spool->Put(Cut(1, 0, 1000)[0]));
  disk.SetFaults({.sync = 1});
  branch.tip.point.lsn = kFirstLsn + BranchKeeper::kMaxUnsynced;
  EXPECT_TRUE(keeper.Admit(branch, /*new_run=*/false));
  ++branch.tip.point.lsn;
  EXPECT_FALSE(keeper.Admit(branch, /*new_run=*/false));
}

RC_GTEST_FIXTURE_PROP(FollowerTest, WhatWasSyncedStaysWhereverThePowerFails, (uint32_t seed)) {
  std::mt19937 random(seed);
  const std::array runs = {Cut(1, 0, 90'000, 9000), Cut(2, 0, 90'000, 13'000)};
  Lsn synced = 0;
  for (int life = 0; life < 6; ++life) {
    disk.SetFaults({.dies_after = random() % 25});
    for (const Frame& frame : runs.at(life % 2)) {
      if (!follower->Offer({frame})) break;
      const auto next = random() % 4;
      if (next == 0 ? follower->Maintain(0).has_value() : next == 1 && follower->Sync()) synced = tip();
      if (next == 2 && follower->Read(kFirstLsn + tip() - 1, {}, {}).value_or(std::nullopt)) synced = tip();
    }
    disk.CutPower();
    Reopen();
    RC_ASSERT(tip() >= synced);
    RC_ASSERT(Feed(original) == tip());  // So the saved tip was not ahead of the frames.
  }
}

TEST_F(FollowerTest, RottenWalIsFetchedAgainFromTheRunOnRecord) {
  const std::vector<Frame> frames = Cut(1, 0, 3000);
  Offer(frames);
  const SymbolRange& place = frames[1].header().place;
  ASSERT_TRUE(disk.FlipBit("spool" / Path(SegmentFileName(place.segment)),
                           SymbolOffset(place.first, place.symbol_size) + 120));
  EXPECT_EQ(Feed(original), 1000);
  const FetchRequest request =
      follower->Next({.runs = {Summary(1, 0, 3000), Summary(2, 0, 9000)}}, {2}).value();
  EXPECT_EQ(std::tie(request.run, request.from), std::tuple(1, kFirstLsn + 1000));
  Offer(frames);
  EXPECT_EQ(Feed(original), 3000);
  EXPECT_FALSE(follower->view().lost);
}

// Seeds 13003549 and 13004288.
TEST_F(FollowerTest, AllThatAFailedSyncCostIsFetchedAgainThoughALaterHoleIsAskedForFirst) {
  const std::vector<Frame> frames = Cut(1, 0, 4000);
  Offer({frames[0]});
  ASSERT_TRUE(follower->Maintain(0));
  Offer(frames);
  disk.SetFaults({.sync = 1});
  ASSERT_FALSE(follower->Maintain(0));
  disk.SetFaults({});
  ASSERT_EQ(Feed(original, 3000), 3000);
  for (int turn = 0; turn < 8; ++turn) {
    const size_t wanted =
        (follower->Next({.runs = {Summary(1, 0, 4000)}}, {1}).value().from - kFirstLsn) / 1000;
    if (wanted < frames.size()) std::ignore = follower->Offer({frames[wanted]});
    std::ignore = follower->Maintain(0);
  }
  EXPECT_FALSE(follower->view().lost);
  EXPECT_TRUE(follower->Maintain(0));
  EXPECT_EQ(Feed(original), 4000);
}

// Seed 9008462. The standby needs none of that WAL, but it holds the commit that proves the next run.
TEST_F(FollowerTest, RottenWalIsFetchedAgainIfTheProofOfAnotherRunNeedsIt) {
  plant.SwitchSegment();
  const Lsn boundary = plant.flushed() - kFirstLsn;
  const Lsn end = plant.Import(5000) - kFirstLsn;
  for (const Lsn held : {boundary, boundary + 1000}) {
    const auto bare = [&](RunId run, Lsn from, Lsn to) {
      return CutLog(original, {.run = run}, Interval(kFirstLsn + from, kFirstLsn + to), 30'000, false);
    };
    Begin(NewBranch(1));
    const std::vector<Frame> frames = bare(1, 0, held);
    Offer(frames);
    ASSERT_TRUE(follower->Maintain(0));
    const Lsn rot = kFirstLsn + boundary - kWalSegment;
    const SymbolRange place =
        std::ranges::find(frames, rot, [](const Frame& frame) { return frame.header().start; })
            ->header()
            .place;
    ASSERT_TRUE(disk.FlipBit("spool" / Path(SegmentFileName(place.segment)),
                             SymbolOffset(place.first, place.symbol_size) + 120));
    Reopen();
    ASSERT_EQ(Offer(bare(2, held, end)), held);

    const Catalog catalog{.runs = {Summary(1, 0, held), Summary(2, held, end)}};
    const FetchRequest request = follower->Next(catalog, {2}).value_or(FetchRequest());
    EXPECT_EQ(std::tie(request.run, request.from), std::tuple(1, rot));
    Offer(frames);
    EXPECT_EQ(follower->Next(catalog, {2}).value_or(FetchRequest()).run, 2);
    EXPECT_EQ(Offer(bare(2, held, end)), end);
  }
}

TEST_F(FollowerTest, MovesToTheNewestRunBeforeAnOlderOneCanLeadItPastAFork) {
  Offer(Cut(1, 0, 1000));
  const Catalog catalog{.runs = {Summary(1, 0, 9000), Summary(2, 3000, 9000)}};
  EXPECT_EQ(follower->Next(catalog, {2})->run, 1);
  EXPECT_EQ(follower->Next(catalog, {2})->until, kFirstLsn + 3000);
  Offer(Cut(1, 0, 3000));
  EXPECT_EQ(follower->Next(catalog, {2})->run, 2);
}

TEST_F(FollowerTest, KeepsTheSegmentBeforeWhatTheStandbyHasFlushed) {
  constexpr Lsn kEnd = 2 * kWalSegment + 100;
  Offer(Cut(1, 0, kEnd, 30'000));
  Feed(original);
  for (int tick = 0; tick < 2; ++tick) ASSERT_TRUE(follower->Maintain(kFirstLsn + kEnd));
  EXPECT_EQ(disk.List("spool")->size(), 2);
  Reopen();
  EXPECT_EQ(Feed(original, kWalSegment), kEnd);
  EXPECT_EQ(Offer(Cut(2, kEnd, kEnd + 100)), kEnd + 100);
}

TEST_F(FollowerTest, AnOffshootFollowsTheSameLegsAsItsSibling) {
  const std::vector<Frame> first = Cut(1, 0, 5000);
  const std::vector<Frame> second = Cut(2, 0, 5000, 700);
  Offer({first[0], first[1]});
  Offer(second);
  Begin(follower->branch().Offshoot(1, kFirstLsn + 10, kFirstLsn + 4000));
  EXPECT_EQ(Offer(second), 0);
  EXPECT_EQ(Offer(first), 2000);
  EXPECT_EQ(Offer(second), 5000);
  EXPECT_EQ(Feed(original), 5000);
}

TEST_F(FollowerTest, ASiblingsBranchIsTakenOnlyIfItClaimsNoWalOfItsOwn) {
  Offer(Cut(1, 0, 3000));
  const auto taken = [&](const Branch& branch) {
    return Follower::Create(disk, "other", branch, PlantVerifier(), [] { return std::vector<Frame>(); });
  };
  EXPECT_FALSE(taken(follower->branch()));
  EXPECT_TRUE(taken(follower->branch().Offshoot(1, kFirstLsn + 10, kFirstLsn + 3000)));
}

TEST_F(FollowerTest, ALegThatEndsInsideAFrameIsAnError) {
  Branch branch = NewBranch(1);
  branch.legs.push_back({1, kFirstLsn + 700});
  branch.tip.point.lsn += kWalSegment;
  Begin(branch);
  Offer(Cut(1, 0, kWalSegment + 1000));
  EXPECT_FALSE(follower->Read(kFirstLsn, {}, {}));
}

TEST(BranchTest, OneThatCouldNotBeFollowedIsRefused) {
  const auto parses = [](void (*change)(Branch&)) {
    Branch branch = NewBranch(1);
    change(branch);
    return Branch::Parse(branch.Encode()).has_value();
  };
  EXPECT_TRUE(parses([](Branch&) {}));
  EXPECT_FALSE(parses([](Branch& b) { b.legs.clear(); }));
  EXPECT_FALSE(parses([](Branch& b) { b.legs.push_back({2, 0}); }));
  EXPECT_FALSE(parses([](Branch& b) { b.legs.push_back({2, 9 * kFirstLsn}); }));
  EXPECT_FALSE(parses([](Branch& b) { b.layout.segment_bytes = 0; }));
  EXPECT_FALSE(parses([](Branch& b) { ++b.tip.point.lsn; }));
}

}  // namespace
}  // namespace pgdiode
