#include "mirror/wal_reader.h"

#include <gtest/gtest.h>

#include "tests/fixtures/mirror_fixture.h"

namespace pgdiode {
namespace {

constexpr Lsn kMiddle = kFirstLsn + 3000;
constexpr Lsn kEnd = kFirstLsn + kWalSegment;

struct FakeReceiver {
  void Hold(RunId run, Lsn from, const WalHistory& wal) {
    frames[run] = CutLog(wal, {.run = run}, Interval(from, kEnd), 700);
    catalog.runs.push_back(
        {run, {.system_id = kSystem, .time = kNoon + run * 1s}, Intervals(Interval(from, kEnd))});
  }
  Result<Catalog> Describe(const DescribeRequest& /*request*/) const { return catalog; }
  Result<std::vector<Frame>> Fetch(const FetchRequest& request) {
    std::vector<Frame> some = frames[request.run];
    std::erase_if(some, [&](const Frame& frame) { return frame.header().end <= request.from; });
    return some;
  }

  Catalog catalog;
  std::map<RunId, std::vector<Frame>> frames;
};

// The plant, and a clone whose commits differ from the first on.
class WalReaderTest : public ::testing::Test {
 protected:
  WalReaderTest() {
    clone.Retime(kFirstLsn, 77);
    reader.AddReceiver(first);
    reader.AddReceiver(second);
  }

  static WalHistory Written() {
    FakePlant plant;
    plant.Fill(2 * kWalSegment, 200, 0.5);
    return plant.wal();
  }
  static Bytes Join(ByteView head, ByteView tail = {}) {
    Bytes all(head.begin(), head.end());
    ByteWriter(all).Raw(tail);
    return all;
  }
  Bytes ReadAll(const LiveRuns& runs = {}) {
    EXPECT_TRUE(reader.Survey());
    Bytes all;
    while (reader.Buffered(kFirstLsn + all.size()) || reader.Fetch(kFirstLsn + all.size(), branch, runs))
      all = Join(all, reader.Take().value().first.bytes);
    return all;
  }

  WalHistory wal = Written();
  WalHistory clone = wal;
  Branch branch = NewBranch(1);
  std::shared_ptr<FakeReceiver> first = std::make_shared<FakeReceiver>();
  std::shared_ptr<FakeReceiver> second = std::make_shared<FakeReceiver>();
  WalReader reader{PlantSigner().verifier()};
};

TEST_F(WalReaderTest, BelowTheTipItReadsTheRecordedRunsWhateverIsNewer) {
  first->Hold(2, kFirstLsn, clone);
  second->Hold(1, kFirstLsn, wal);
  branch.tip.point.lsn = kEnd;
  EXPECT_EQ(ReadAll(), Join(wal.Read(kFirstLsn, kEnd)));
}

TEST_F(WalReaderTest, BeyondTheTipItMovesToANewerRunAsSoonAsItCan) {
  first->Hold(1, kFirstLsn, wal);
  first->Hold(2, kMiddle, clone);
  EXPECT_EQ(ReadAll(), Join(wal.Read(kFirstLsn, kMiddle), clone.Read(kMiddle, kEnd)));
}

TEST_F(WalReaderTest, ThePlantsRunOutranksOneWithALaterClock) {
  first->Hold(1, kFirstLsn, wal);
  first->Hold(2, kFirstLsn, clone);
  const Bytes plants = Join(wal.Read(kFirstLsn, kEnd));
  EXPECT_NE(ReadAll(), plants);
  EXPECT_EQ(ReadAll({.latest = 1}), plants);
  EXPECT_EQ(ReadAll({.barred = {{2, 0}}}), plants);
}

TEST_F(WalReaderTest, AnotherReceiverIsAskedWhereAnAnswerSkipsWalOrIsOfAnotherRun) {
  first->Hold(1, kFirstLsn, wal);
  second->Hold(1, kFirstLsn, wal);
  first->frames[1].erase(first->frames[1].begin() + 2);
  second->frames[1][5] = CutLog(clone, {.run = 2}, Interval(kFirstLsn, kEnd), 700)[5];
  EXPECT_EQ(ReadAll(), Join(wal.Read(kFirstLsn, kEnd)));
}

}  // namespace
}  // namespace pgdiode
