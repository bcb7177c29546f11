#include "receiver/receiver.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "tests/fakes/watched_disk.h"
#include "tests/fixtures/receiver_fixture.h"

namespace pgdiode {
namespace {

constexpr PacketType kFragment = PacketType::kFragment;
constexpr PacketType kFountain = PacketType::kFountain;

class ReceiverTest : public ::testing::Test, public ReceiverRig {
 protected:
  TestRun run;
  const std::vector<Frame> frames = run.Segment(3, 4);
  const TestBlock all{frames};
};

RC_GTEST_FIXTURE_PROP(ReceiverTest, AnyFourFragmentsRebuildAFrameOfFour, (uint32_t seed)) {
  std::vector<uint32_t> ids(12);
  std::iota(ids.begin(), ids.end(), 0);
  std::shuffle(ids.begin(), ids.end(), std::mt19937(seed));
  for (size_t i = 0; i < 4; ++i) {
    RC_ASSERT(!Serves(frames[1]));
    Send(kFragment, TestBlock(frames[1]), ids[i], ids[i] + 1);
    Send(kFragment, TestBlock(frames[1]), ids[i], ids[i] + 1);
  }
  RC_ASSERT(Serves(frames[1]));
}

TEST_F(ReceiverTest, OnlyBeaconsAndFragmentsOfMissingFramesAreAwaited) {
  const auto awaited = [&](PacketType code, const TestBlock& block) {
    return receiver->Awaits(Sealed(sealer, {code, block.range, 100, block.Symbol(code, 100)}));
  };
  Send({&frames[1], 1});
  EXPECT_TRUE(awaited(kFragment, TestBlock(frames[0])));
  EXPECT_FALSE(awaited(kFragment, TestBlock(frames[1])));
  EXPECT_TRUE(awaited(kFragment, TestBlock(frames[2])));
  EXPECT_FALSE(awaited(kFountain, all));
  EXPECT_TRUE(receiver->Awaits(Sealed(sealer, {PacketType::kBeacon})));
}

TEST_F(ReceiverTest, WhateverEndsALingeringFetchWakesIt) {
  const uint64_t end = frames[0].header().end;
  Send({frames.data(), 1});
  EXPECT_FALSE(receiver->IsAtEnd(1, end));
  Send(TestBeacon(1, 1, wall()));
  EXPECT_EQ(receiver->beacons_heard().count(), 1);
  EXPECT_TRUE(receiver->IsAtEnd(1, end));

  uint64_t seen = receiver->frames_stored().count();
  Send({&frames[2], 1});
  EXPECT_FALSE(receiver->IsAtEnd(1, end));
  EXPECT_GT(receiver->frames_stored().count(), seen);
  EXPECT_TRUE(receiver->IsAtEnd(1, frames[2].header().end));

  seen = receiver->frames_stored().count();
  Pass(200ms);
  Send(TestBeacon(2, 1, wall()));
  EXPECT_FALSE(receiver->IsAtEnd(1, frames[2].header().end));
  EXPECT_GT(receiver->frames_stored().count(), seen);
}

TEST_F(ReceiverTest, ItBorrowsUpToTheSendersQuotaAndGivesBackWhatTheDiskNeeds) {
  constexpr uint64_t kOwn = 200'000;
  constexpr uint64_t kSenders = 2'000'000;
  uint64_t disk_size = 10 * Loan::kKeptFree;
  settings = {.data_dir = "/data", .quota = kOwn, .loan = {0.5}, .free_bytes = [&] {
                return disk_size - disk.used();
              }};
  Restart();
  uint64_t sequence = 0;
  const auto ship = [&](int segments) {
    for (int i = 0; i < segments; ++i) {
      Beacon beacon = TestBeacon(1, ++sequence, wall());
      beacon.limits.spool_quota_bytes = kSenders;
      Send(beacon);
      Send(run.Segment(3, 10));
      Pass(200ms);
    }
  };
  EXPECT_EQ(receiver->quota(), kOwn);
  ship(50);
  EXPECT_EQ(receiver->quota(), kSenders);
  const uint64_t held = receiver->spool().bytes();
  EXPECT_GT(held, 4 * kOwn);

  Restart();
  Pass(1s);
  EXPECT_EQ(receiver->spool().bytes(), held);

  disk_size = Loan::kKeptFree + 3 * kOwn;
  ship(20);
  EXPECT_GT(receiver->spool().bytes(), kOwn);
  EXPECT_LE(disk.used(), 2 * kOwn);
}

TEST_F(ReceiverTest, RepeatedParityTakesNoRoomFromFresh) {
  for (int wave = 0; wave < 100; ++wave) Send(kFragment, TestBlock(frames[1]), 4, 7);
  EXPECT_FALSE(Serves(frames[1]));
  Send(kFragment, TestBlock(frames[1]), 7, 8);
  EXPECT_TRUE(Serves(frames[1]));
}

TEST_F(ReceiverTest, WhatArrivedLiveCountsTowardsTheFountain) {
  Send({&frames[2], 1});
  Send(kFragment, TestBlock(frames[0]), 0, 3);
  Send(kFountain, all, 100, 104);
  EXPECT_FALSE(Serves(frames[0]));
  Send(kFountain, all, 500, 503);
  for (const Frame& frame : frames) EXPECT_TRUE(Serves(frame));
  Pass(1s);
  EXPECT_THAT(disk.List("/data/scratch").value(), ::testing::IsEmpty());
}

TEST_F(ReceiverTest, AFrameFromAPeerCompletesARangeThatWasWaiting) {
  Send(kFountain, all, 100, 110);
  ASSERT_TRUE(receiver->Store({frames[1]}, Receiver::Origin::kPeer));
  Pass(1s);
  for (const Frame& frame : frames) EXPECT_TRUE(Serves(frame));
}

TEST_F(ReceiverTest, APeerIsAskedForHolesAndWhileTheFibreIsSilentForWhatComesNext) {
  Send(TestBeacon(1, 1));
  Send({frames.data(), 1});
  Send({&frames[2], 1});
  const Catalog peer{.runs = {{1, {}, Intervals(Interval(0, run.position))}}};
  const FetchRequest hole = receiver->Wanted(peer, now, wall()).at(0);
  EXPECT_EQ(std::pair(hole.from, hole.until), std::pair(frames[1].header().start, frames[1].header().end));

  Send(frames);
  EXPECT_TRUE(receiver->Wanted(peer, now, wall()).empty());
  EXPECT_EQ(receiver->Wanted(peer, now + 2s, wall()).at(0).from, run.position);
}

TEST_F(ReceiverTest, ARottenFrameIsNotServedAndRepairBringsItBack) {
  Send(frames);
  ASSERT_TRUE(disk.FlipBit("/data/spool" / Path(SegmentFileName({1, 0})), SymbolOffset(5, kMinSymbolSize)));
  EXPECT_FALSE(Serves(frames[1]));
  Send(kFountain, all, 100, 106);
  EXPECT_TRUE(Serves(frames[1]));
}

TEST_F(ReceiverTest, AFailingDiskIsReportedUntilItWorksAgain) {
  disk.SetFaults({.write = 1});
  Send(frames);
  EXPECT_THAT(receiver->troubles().Text(), ::testing::StartsWith("disk: "));
  disk.SetFaults({});
  Send(kFountain, all, 100, 114);
  for (const Frame& frame : frames) EXPECT_TRUE(Serves(frame));
  Pass(1s);
  Pass(1s);
  EXPECT_EQ(receiver->troubles().Text(), "");
}

void State(Receiver& receiver, const Shown& shown) {
  Spool::Cursor cursor;
  ASSERT_TRUE(receiver.Fetch({.statement = {{"north-1", shown, 3}}}, cursor));
}

TEST_F(ReceiverTest, FramesOnTheirWayStayInItsTestimonyAndAPeekAddsNone) {
  Send(frames);
  Spool::Cursor cursor;
  const auto served = [&](FetchRequest::Mode mode, uint64_t sent_to) {
    const Statement statement{"north-1", {kNoon, kSystem, 0, 1}, 3};
    EXPECT_TRUE(
        receiver->Fetch({.run = 1, .statement = statement, .mode = mode, .sent_to = sent_to}, cursor));
    return receiver->Describe({"north-1"}, now).testimony.value().first_hand.value().served.lsn;
  };
  EXPECT_EQ(served(FetchRequest::Mode::kPeek, 0), 0);
  EXPECT_EQ(served(FetchRequest::Mode::kLease, 0), run.position);
  EXPECT_EQ(served(FetchRequest::Mode::kOnward, run.position), run.position);
}

TEST_F(ReceiverTest, ASenderThatIsClonedWithItsMemoryIsTwoPlantsAndARecordingOfItIsNot) {
  const auto beacon = [](PacketSealer& from, uint64_t sequence, Lsn end) {
    return Sealed(from,
                  {PacketType::kBeacon, {}, 0, TestBeacon(1, sequence, kNoon, end).Sign(PlantSigner())});
  };
  PacketSealer original(LinkKey(), {5});
  PacketSealer clone(LinkKey(), {5});
  const Bytes first = beacon(original, 1, 100);
  for (const Bytes& datagram : {first, beacon(original, 2, 200), first}) Deliver(datagram);
  EXPECT_FALSE(receiver->roll().contested());
  Deliver(beacon(clone, 1, 150));
  EXPECT_THAT(receiver->beacon()->rivals, ::testing::ElementsAre(1));
  EXPECT_EQ(receiver->counters().replayed, 2);
}

TEST_F(ReceiverTest, ASpoolWhoseRollIsDamagedIsNotTakenForThatOfAnEarlierRelease) {
  ASSERT_TRUE(receiver->Store(TestRun().Segment(1, 2), Receiver::Origin::kPeer));
  receiver->Maintain(now += 2s);
  const auto reopened = [&] {
    return Receiver::Open(disk, {"/data", 1 << 30}, LinkKey(), PlantVerifier(), now).value()->roll();
  };
  ASSERT_TRUE(disk.FlipBit("/data/roll", 20));
  EXPECT_FALSE(reopened().Vouched(1));
  ASSERT_TRUE(disk.Remove("/data/roll"));
  EXPECT_TRUE(reopened().Vouched(1));
}

TEST_F(ReceiverTest, ACopyWhoseNextDiskIsToComeIsStillArrivingAfterAPowerCut) {
  receiver->BeginCopyImport({7, 8}, 0, now);
  disk.CutPower();
  Restart();
  EXPECT_EQ(receiver->Describe({}, now).importing, std::set<RunId>{8});
  receiver->EndCopyImport(8);
  Restart();
  EXPECT_TRUE(receiver->Describe({}, now).importing.empty());
}

TEST_F(ReceiverTest, BeaconOrderAndWhatMirrorsHaveShownOutliveAPowerCutButNotAsAWitness) {
  Send(TestBeacon(1, 5));
  State(*receiver, {kNoon, kSystem, 123});
  EXPECT_TRUE(receiver->Describe({"north-1"}, now).testimony.value().first_hand);
  Pass(1s);
  disk.CutPower();
  Restart();
  Send(TestBeacon(1, 5));
  EXPECT_FALSE(receiver->beacon());
  EXPECT_EQ(receiver->Describe({"north-1"}, now).testimony.value().shown.lsn, 123);
  EXPECT_FALSE(receiver->Describe({"north-1"}, now).testimony.value().first_hand);
  EXPECT_FALSE(receiver->Describe({"north-2"}, now).testimony);
}

TEST_F(ReceiverTest, ARecordOfAnotherRunIsDurableOnceItIsAnswered) {
  State(*receiver, {kNoon, kSystem, 123, 1});
  Pass(1s);
  State(*receiver, {kNoon + 1s, kSystem, 100, 2});
  disk.CutPower();
  Restart();
  EXPECT_EQ(receiver->Describe({"north-1"}, now).testimony.value().shown.run, 2);
}

TEST_F(ReceiverTest, ScratchOfAnEvictedSegmentIsFreed) {
  settings.quota = 16 << 20;  // The least that can be configured.
  Restart();
  Send({frames.data(), 1});
  Send(kFountain, all, 100, 103);
  ASSERT_THAT(disk.List("/data/scratch").value(), ::testing::SizeIs(1));
  for (int segment = 0; segment < 18; ++segment) Send(run.Segment(16, 100));
  Pass(1s);
  EXPECT_FALSE(Serves(frames[0]));
  EXPECT_THAT(disk.List("/data/scratch").value(), ::testing::IsEmpty());
  EXPECT_LE(disk.used(), settings.quota);
}

// Repair symbols that are never enough for a solve, so their content does not matter.
void SendSome(ReceiverRig& rig, const SymbolRange& range, uint32_t count) {
  const Bytes symbol(range.symbol_size, 1);
  while (count-- > 0) rig.Send({kFountain, range, rig.next_id++, symbol});
}

TEST_F(ReceiverTest, TheQuotaHoldsWhenLiveFramesTakeTheRoomThatWasMadeForASolve) {
  WatchedDisk watched(disk);
  settings.quota = 2 << 20;
  receiver = Receiver::Open(watched, settings, LinkKey(), PlantVerifier(), now).value();
  while (receiver->spool().bytes() < settings.quota * 3 / 4) Send(run.Segment(2, 10));
  const TestBlock lost(run.Segment(40, 10));
  const auto used = [&] { return receiver->spool().bytes() + receiver->ScratchBytes(); };
  bool filled = false;
  watched.before_open = [&](Disk::Mode mode) {
    if (mode != Disk::Mode::kRead || std::exchange(filled, true)) return;
    while (used() < settings.quota * 15 / 16) Send(run.Segment(2, 10));
  };
  Send(kFountain, lost, kMaxSegmentSymbols, kMaxSegmentSymbols + lost.range.count + 5);
  ASSERT_TRUE(filled);
  EXPECT_TRUE(receiver->spool().Holds(lost.range));
  EXPECT_LE(used(), settings.quota);
  receiver.reset();
}

TEST_F(ReceiverTest, AHoleThatTheQuotaHasNoRoomToRepairIsGivenUp) {
  settings.quota = 1 << 20;
  Restart();
  Send(frames);
  const TestBlock lost(run.Segment(10, 100));
  const Frame after = run.Next(1);
  Send({&after, 1});
  const auto evicted = [&] { return receiver->Describe({}, now).EvictedOf(run.run); };
  SendSome(*this, lost.range, 1400);
  Pass(1s);
  EXPECT_EQ(evicted(), 0);
  SendSome(*this, lost.range, 2 * 1400);
  Pass(1s);
  EXPECT_EQ(evicted(), after.header().start);
  EXPECT_THAT(receiver->troubles().Text(), ::testing::HasSubstr("spool.quota_mb"));
}

TEST_F(ReceiverTest, OfTwoVisitsThatDoNotFitTogetherOneIsFinished) {
  settings.quota = 1 << 20;
  Restart();
  const std::vector<Frame> first = run.Segment(5, 100);
  const std::vector<Frame> second = run.Segment(5, 100);
  for (uint32_t wave = 0; wave < 6; ++wave) {
    for (const auto& lost : {first, second}) {
      Send(kFountain, TestBlock(lost), 1000 + 101 * wave, 1101 + 101 * wave);
      now += 150ms;
    }
  }
  EXPECT_TRUE(Serves(first[0]) || Serves(second[0]));
}

TEST_F(ReceiverTest, RepairOfOldWalDoesNotEatTheSpoolOfAFullDisk) {
  std::vector<SymbolRange> old;
  while (old.size() < 20) {
    const std::vector<Frame> segment = run.Segment(1, 100);
    Send(segment);
    old.push_back(TestBlock(segment).range);
  }
  Pass(1s);
  const uint64_t before = receiver->spool().bytes();
  disk.SetFaults({.capacity = disk.used()});
  int lost = 0;
  for (int second = 0; second < 120; ++second) {
    const std::vector<Frame> next = run.Segment(1, 10);
    Send(next);
    lost += !Serves(next[0]);
    for (const SymbolRange& range : old) SendSome(*this, range, 1);
    if (second % 10 == 1) SendSome(*this, old[second / 10], 80);
    Pass(1s);
  }
  EXPECT_LE(lost, 20);
  EXPECT_GT(receiver->spool().bytes(), before / 2);
}

TEST_F(ReceiverTest, TheLinkPeersAndUpkeepMayAllWorkAtOnce) {
  const std::vector<Frame> many = run.Segment(60, 2);
  const TestBlock block(many);
  {
    Threads threads;
    threads.Every("solve", 1ms, [&] { receiver->Solve(); });
    threads.Every("disk", 1ms,
                  [&, ticks = std::make_shared<int>()] { receiver->Maintain(kStart + ++*ticks * 1s); });
    threads.Every("serve", 1ms, [&] { Serves(many[7]); });
    threads.Start("peer", [&](const std::stop_token&) {
      for (size_t i = 0; i < many.size(); i += 2)
        EXPECT_TRUE(receiver->Store({many[i]}, Receiver::Origin::kPeer));
    });
    for (size_t i = 0; i < many.size(); i += 3) Send({&many[i], 1});
    Send(kFountain, block, 1000, 1130);
  }
  Pass(10h);
  for (const Frame& frame : many) EXPECT_TRUE(Serves(frame));
  EXPECT_EQ(receiver->counters().bad_frame + receiver->spool().damage(), 0);
}

}  // namespace
}  // namespace pgdiode
