#include "pagestore/waypoint.h"

#include <gmock/gmock.h>

#include <random>

#include "pagestore/page.h"
#include "pagestore/page_map_publisher.h"
#include "pgformat/native.h"
#include "tests/fakes/failing_disk.h"
#include "tests/fakes/memory_disk.h"

namespace pgdiode {
namespace {

using testing::ElementsAre, testing::Key, testing::Pair;
using State = WaypointBoard::State;
constexpr const char* kTable = "base/5/100";

Bytes PageAt(uint32_t lsn) {
  Bytes page(kPageBytes);
  MakeBlankPage(page, 0);
  StoreNative(page, sizeof(uint32_t), lsn);
  return page;
}

// It plays the standby's part.
class WaypointTest : public testing::Test {
 protected:
  WaypointTest() {
    CHECK(disk_.MakeDirectories(pgdata_ / "pg_wal") && disk_.MakeDirectories(pgdata_ / "base/5"));
    Start();
  }

  void Start() {
    writer_.reset();
    publisher_ = PageMapPublisher::Make({{kTable, {1, 1, 4 * kPageBytes}}}, manifest_.blocks()).value();
    board().capacity = 200;
    writer_.emplace(disk_, pgdata_, board(), [this] { return room_; });
  }
  WaypointBoard& board() const { return publisher_->shared().waypoints(); }

  void Draft(Lsn position) const {
    board().journal = position;
    if (board().state.load().phase == State::kOff) board().Continue(position, position);
  }
  // The record that ends at `end` changes a page that has that LSN.
  void Change(uint32_t block, uint32_t lsn, Lsn end) const {
    ASSERT_TRUE(board().Push({1663, 5, 100, 0, block}, end, AsText(PageAt(lsn)).data()));
    board().logged_to = end;
  }
  void Commit(Lsn position) {
    ASSERT_TRUE(writer_->Drain(/*sync=*/true));
    Bytes bytes(sizeof(WaypointHeader));
    StoreNative(bytes, 0,
                WaypointHeader{0, WaypointHeader::kVersion, position - 8, position, 0, board().durable_to});
    StoreNative(bytes, 0, Crc32c(ByteView(bytes).subspan(sizeof(uint32_t))));
    ASSERT_TRUE(disk_.ReplaceFile(pgdata_ / kWaypointPath, AsText(bytes)));
    board().needed_from = position;
  }

  // The LSN of each block's image.
  std::map<uint32_t, Lsn> Images(Lsn until = UINT64_MAX) {
    std::map<uint32_t, Lsn> images;
    const auto note = [&](PriorImage& image) -> Result<> {
      EXPECT_TRUE(images.emplace(image.place.block, page_layout::LsnOf(image.page.data())).second);
      return {};
    };
    EXPECT_TRUE(Waypoint::Read(disk_, pgdata_).value().journals.ForEachImage(until, note));
    return images;
  }
  size_t CountFiles() { return disk_.List(pgdata_ / "pg_wal").value().size(); }

  MemoryDisk disk_;
  const Path pgdata_ = "/pgdata";
  uint64_t room_ = UINT64_MAX;
  Manifest manifest_;
  std::unique_ptr<PageMapPublisher> publisher_;
  std::optional<ImageJournalWriter> writer_;
};

TEST_F(WaypointTest, OnlyAnImageAsOfTheWaypointIsRestored) {
  Draft(100);
  Change(0, 90, 110);
  Commit(100);
  Draft(200);
  Change(0, 110, 210);
  Change(1, 150, 220);  // The WAL has given it whole since the first waypoint.
  Change(2, 50, 230);
  ASSERT_TRUE(writer_->Drain(/*sync=*/true));
  EXPECT_THAT(Images(), ElementsAre(Pair(0, 90), Pair(2, 50)));
  EXPECT_THAT(Images(/*until=*/229), ElementsAre(Pair(0, 90)));
  Commit(200);
  EXPECT_THAT(Images(), ElementsAre(Pair(0, 110), Pair(1, 150), Pair(2, 50)));
  ASSERT_TRUE(writer_->Drain(/*sync=*/false));
  EXPECT_EQ(CountFiles(), 2);
}

TEST_F(WaypointTest, ALateImageServesOnlyItsOwnWaypoint) {
  const auto late = [&](uint32_t block, uint32_t lsn, Lsn waypoint) {
    board().PushLate({1663, 5, 100, 0, block}, waypoint, AsText(PageAt(lsn)).data());
  };
  Draft(100);
  Change(0, 90, 110);
  late(1, 105, 100);
  Commit(100);
  Change(2, 90, 150);
  Draft(200);
  late(3, 210, 200);
  ASSERT_TRUE(writer_->Drain(/*sync=*/false));
  late(4, 220, 200);  // That draft is given up, and this reaches the next one's journal.
  Draft(300);
  Change(4, 290, 310);
  ASSERT_TRUE(writer_->Drain(/*sync=*/true));
  EXPECT_THAT(Images(), ElementsAre(Pair(0, 90), Pair(1, 105), Pair(2, 90)));
  late(3, 305, 300);
  Commit(300);
  EXPECT_THAT(Images(), ElementsAre(Pair(3, 305), Pair(4, 290)));
  EXPECT_EQ(board().late_tail, board().late_head);
}

TEST_F(WaypointTest, ADraftBeforeAStartsFirstImageLeavesNoGap) {
  Draft(100);
  Change(0, 90, 110);
  Commit(100);
  Start();
  board().Continue(100, 110);
  Draft(200);
  Change(1, 90, 210);
  ASSERT_TRUE(writer_->Drain(/*sync=*/true));
  EXPECT_THAT(Images(), ElementsAre(Key(0), Key(1)));
}

TEST_F(WaypointTest, RotInWhatTheWaypointNeedsDoesNotPassForATornTail) {
  Draft(100);
  Change(0, 90, 110);
  Commit(100);
  Draft(200);
  Change(1, 90, 210);
  ASSERT_TRUE(writer_->Drain(/*sync=*/true));
  ASSERT_TRUE(disk_.FlipBit(pgdata_ / "pg_wal/pgdiode.images.00000000000000C8", 40));
  EXPECT_EQ(Waypoint::Read(disk_, pgdata_).value().journals.logged_to(), 200);
  ASSERT_TRUE(disk_.FlipBit(pgdata_ / "pg_wal/pgdiode.images.0000000000000064", 40));
  EXPECT_FALSE(Waypoint::Read(disk_, pgdata_));
}

TEST_F(WaypointTest, NoPowerCutBringsBackAWaypointThatWasRemoved) {
  Draft(100);
  Commit(100);
  ASSERT_TRUE(Waypoint::Remove(disk_, pgdata_));
  disk_.CutPower(MemoryDisk::Unsynced::kForgotten);
  EXPECT_FALSE(disk_.Exists(pgdata_ / kWaypointPath));
}

TEST_F(WaypointTest, AFullDiskBreaksTheEpochAndGetsItsSpaceBack) {
  Draft(100);
  Change(0, 90, 110);
  Commit(100);
  room_ = 0;
  Change(1, 90, 120);
  EXPECT_FALSE(writer_->Drain(/*sync=*/true));
  EXPECT_EQ(board().state.load().phase, State::kBroken);
  room_ = UINT64_MAX;
  Change(2, 90, 130);
  EXPECT_TRUE(writer_->Drain(/*sync=*/true));
  EXPECT_EQ(board().durable_to, 110);
  EXPECT_EQ(board().tail, board().head);
  EXPECT_EQ(Waypoint::Read(disk_, pgdata_).value().journals.logged_to(), 110);

  ASSERT_TRUE(disk_.Remove(pgdata_ / kWaypointPath));
  board().state = {1, State::kOff};
  EXPECT_TRUE(writer_->Drain(/*sync=*/false));
  EXPECT_EQ(CountFiles(), 0);
}

TEST_F(WaypointTest, AFullRingTakesNoImage) {
  Draft(100);
  for (uint32_t block = 0; block < board().capacity; ++block) Change(block, 90, 110);
  EXPECT_FALSE(board().Push({}, 120, AsText(PageAt(90)).data()));
}

TEST_F(WaypointTest, ARestoredPageCountsAsWrittenAndNoFileGrows) {
  ASSERT_TRUE(disk_.ReplaceFile(pgdata_ / kTable, std::string(4 * kPageBytes, 'x')));
  Draft(100);
  Change(1, 90, 110);
  Change(4, 90, 120);
  Commit(100);
  PageLedger& ledger = publisher_->shared();
  EXPECT_EQ(Waypoint::Read(disk_, pgdata_).value().RestorePages(disk_, pgdata_, {15, 0}, 120, ledger).value(),
            1);
  const std::string file = disk_.ReadFile(pgdata_ / kTable).value();
  ASSERT_EQ(file.size(), 4 * kPageBytes);
  EXPECT_EQ(StateOfPage(AsBytes(file).subspan(kPageBytes, kPageBytes), 1), PageState::kSound);
  BlockReader reader;
  const PageLedger::File table = ledger.Find(kTable);
  EXPECT_TRUE(ledger.Fits(table, ledger.Expected(table, 1, reader), &file[kPageBytes]));
  EXPECT_FALSE(ledger.Fits(table, ledger.Expected(table, 1, reader), AsText(PageAt(110)).data()));
}

TEST_F(WaypointTest, AFileThatReplayHasCutOrDroppedGetsItsLengthAndItsPagesBack) {
  ASSERT_TRUE(disk_.ReplaceFile(pgdata_ / kTable, std::string(kPageBytes, 'x')));
  const auto remove = [&](std::vector<PriorImage::Place> forks, Lsn end) {
    ASSERT_TRUE(board().PushLengths(forks, board().logged_to = end));
  };
  Draft(100);
  Change(4, 90, 110);
  remove({{1663, 5, 100, 0, 6}, {1663, 5, 101, 2, 3}}, 120);
  remove({{1663, 5, 100, 0, 2}}, 130);
  Change(0, 90, 140);
  remove({{1663, 5, 102, 0, 1}}, 150);
  Commit(100);
  PageLedger& ledger = publisher_->shared();
  EXPECT_EQ(Waypoint::Read(disk_, pgdata_).value().RestorePages(disk_, pgdata_, {15, 0}, 140, ledger).value(),
            2);
  const std::string file = disk_.ReadFile(pgdata_ / kTable).value();
  ASSERT_EQ(file.size(), 6 * kPageBytes);
  EXPECT_EQ(PageLsn(AsBytes(file).subspan(4 * kPageBytes, kPageBytes)), 90);
  EXPECT_EQ(disk_.ReadFile(pgdata_ / "base/5/101_vm").value(), std::string(3 * kPageBytes, '\0'));
  EXPECT_TRUE(ledger.Find("base/5/101_vm"));
  EXPECT_FALSE(disk_.Exists(pgdata_ / "base/5/102"));
}

TEST_F(WaypointTest, ItSaysWhyThereIsNoneOnceSeveralHaveBeenMissed) {
  board().distance = 100;
  board().obstacle = WaypointBoard::Obstacle::kNoCheckpoint;
  EXPECT_EQ(WhyNoWaypoint(board(), 1000, 1399), "");
  EXPECT_THAT(WhyNoWaypoint(board(), 1000, 1400), testing::HasSubstr("no checkpoint"));
  board().obstacle = WaypointBoard::Obstacle::kNone;
  Draft(1400);
  EXPECT_EQ(WhyNoWaypoint(board(), 1000, 9000), "");
  board().Break(board().state);
  EXPECT_THAT(WhyNoWaypoint(board(), 1000, 1400), testing::HasSubstr("cannot save the images"));
}

TEST_F(WaypointTest, AJournalsLaterImagesComeInTheFilesOrderAndOnlyAPagesFirstCounts) {
  board().distance = 2 * sizeof(PriorImage);
  Draft(100);
  Change(7, 90, 110);
  Change(5, 90, 120);
  ASSERT_TRUE(writer_->Drain(/*sync=*/true));
  for (const uint32_t block : {9, 5, 2}) Change(block, 80, 130);
  Change(2, 70, 140);
  Change(3, 90, 160);
  Change(4, 120, 160);
  board().PushLate({1663, 5, 100, 0, 1}, 100, AsText(PageAt(105)).data());
  Commit(100);
  Draft(200);
  Change(8, 90, 210);  // After a long journal, the next has a frame for each image from its start.
  ASSERT_TRUE(writer_->Drain(/*sync=*/true));
  Draft(210);
  Change(9, 60, 220);  // After a short one, it does not.
  ASSERT_TRUE(writer_->Drain(/*sync=*/true));

  std::vector<std::pair<uint32_t, Lsn>> images;
  const auto note = [&](PriorImage& image) -> Result<> {
    images.emplace_back(image.place.block, page_layout::LsnOf(image.page.data()));
    return {};
  };
  size_t sorted = 0;
  const Waypoint waypoint = Waypoint::Read(disk_, pgdata_).value();
  ASSERT_TRUE(waypoint.journals.ForEachImage(220, note, [&](size_t count) { sorted = count; }));
  EXPECT_THAT(images, ElementsAre(Pair(7, 90), Pair(5, 90), Pair(1, 105), Pair(2, 80), Pair(3, 90),
                                  Pair(8, 90), Pair(9, 80)));
  EXPECT_EQ(sorted, 5);
  EXPECT_THAT(Images(/*until=*/159), ElementsAre(Key(1), Key(2), Key(5), Key(7), Key(9)));
}

TEST_F(WaypointTest, AnImageThatRotsAfterItsBatchWasCheckedIsNotRestored) {
  Draft(100);
  Change(0, 90, 110);
  Commit(100);
  const Path journal = pgdata_ / "pg_wal/pgdiode.images.0000000000000064";
  const Waypoint waypoint = Waypoint::Read(disk_, pgdata_).value();
  const auto rot = [&](size_t /*count*/) { CHECK(disk_.FlipBit(journal, 105)); };
  EXPECT_FALSE(waypoint.journals.ForEachImage(
      110, [](PriorImage&) { return Result<>(); }, rot));
}

TEST_F(WaypointTest, PagesBeyondThoseThatMayWaitGoToTheDiskInWholeStripesWhileOthersAreRestored) {
  constexpr uint32_t kStripe = 1024;
  constexpr uint32_t kPages = 4 * kStripe;
  Draft(100);
  // The second stripe's pages would take a request each.
  std::set<uint32_t> blocks;
  for (uint32_t block = kPages; block-- > 0;) {
    if (block / kStripe == 1 ? block % 8 != 0 : block % kStripe >= 128) continue;
    blocks.insert(block);
    Change(block, 90, 110);
    ASSERT_TRUE(writer_->Drain(/*sync=*/false));
  }
  Commit(100);
  const auto restore = [&](uint64_t may_wait) {
    CHECK(disk_.ReplaceFile(pgdata_ / kTable, std::string(kPages * kPageBytes, 'x')));
    FailingDisk watched(disk_);
    std::vector<std::pair<uint64_t, int>> starts;  // The first page, and the reads since the last start.
    int reads = 0;
    watched.fails = [&](FailingDisk::Call call, const Path&) {
      return reads += call == FailingDisk::Call::kRead, false;
    };
    watched.starts_writing = [&](uint64_t offset) {
      starts.emplace_back(offset / kPageBytes, std::exchange(reads, 0));
    };
    const Waypoint waypoint = Waypoint::Read(disk_, pgdata_).value();
    EXPECT_EQ(waypoint.RestorePages(watched, pgdata_, {15, 0}, 110, publisher_->shared(), may_wait).value(),
              512);
    const std::string file = disk_.ReadFile(pgdata_ / kTable).value();
    for (uint32_t block = 0; block < kPages; ++block) {
      const ByteView page = AsBytes(file).subspan(block * kPageBytes, kPageBytes);
      EXPECT_TRUE(blocks.contains(block) ? StateOfPage(page, block) == PageState::kSound
                                         : AsText(page) == std::string(kPageBytes, 'x'));
    }
    return starts;
  };
  EXPECT_THAT(restore(/*may_wait=*/512), ElementsAre());
  EXPECT_THAT(restore(/*may_wait=*/256), ElementsAre(Pair(0, 0), Pair(kStripe, 1)));
}

TEST_F(WaypointTest, EachImageThatWasCalledDurableOutlastsAnyPowerCut) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Draft(100);
  Commit(100);
  for (int cut = 0; cut < 30; ++cut) {
    // The record that ends at 100 + n changes block n. Each draft is left unfinished.
    disk_.SetFaults({.dies_after = random() % 60});
    for (Lsn end = board().logged_to + 1; !disk_.dead(); ++end) {
      Change(end - 100, 90, end);
      if (random() % 20 == 0) Draft(end);
      if (board().head - board().tail > 150 || random() % 5 == 0)
        std::ignore = writer_->Drain(random() % 2 == 0);
    }
    const Lsn durable_to = board().durable_to;
    disk_.CutPower();
    disk_.SetFaults({});
    const Waypoint waypoint = Waypoint::Read(disk_, pgdata_).value();
    const Lsn logged_to = waypoint.journals.logged_to();
    ASSERT_GE(logged_to, durable_to);
    ASSERT_EQ(Images(logged_to).size(), logged_to - 100);
    const Lsn restore_to = logged_to - random() % std::min<Lsn>(logged_to - 99, 10);
    ASSERT_TRUE(waypoint.journals.ContinueAt(restore_to));
    Start();
    board().Continue(100, restore_to);
  }
  EXPECT_GT(board().durable_to, 300);
}

TEST(CheckLengthsTest, AFileMayLackOnlyPagesThatReplayWritesAgain) {
  Manifest manifest;
  const auto apply = [&](const Effect& effect, Lsn end) {
    manifest.Apply(effect, end);
    manifest.Advance(end);
  };
  manifest.set_stand_in(20);
  apply(effect::Page{.path = "base/5/99", .index = 0, .whole = true}, 8);
  apply(effect::Page{.path = kTable, .index = 1, .whole = true}, 16);
  apply(effect::Cells{"pg_xact/0000", 0, kPageBytes}, 20);
  apply(effect::Page{.path = kTable, .index = 3, .whole = true}, 24);
  FileStamps to_check{{"base/5/99", {}}};
  const auto check = [&](uint64_t pages) {
    CheckLengths(manifest, /*since=*/8, {{kTable, {1, 1, pages * kPageBytes}}}, to_check);
    return to_check;
  };
  EXPECT_THAT(check(1), ElementsAre(Key(kTable), Key("base/5/99"), Key("pg_xact/0000")));
  EXPECT_THAT(check(2), ElementsAre(Key("base/5/99"), Key("pg_xact/0000")));
}

}  // namespace
}  // namespace pgdiode
