#include "mirror/ancestry.h"

#include <gmock/gmock.h>

#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/mirror_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

// The branch grew from run 9, which begins within the fourth segment.
class AncestryTest : public ::testing::Test {
 protected:
  AncestryTest() {
    plant.Fill(6 * kWalSegment, 2000, 0.05);
    Hold(9, 3 * kWalSegment + 3000, 5 * kWalSegment, plant.wal());
    branch.legs[0].from = kFirstLsn + 4 * kWalSegment;
  }

  void Hold(RunId run, Lsn from, Lsn to, const WalHistory& wal) {
    const Interval range(kFirstLsn + from, kFirstLsn + to);
    frames[run] = CutLog(wal, {.run = run}, range, 700 + run * 10);
    runs.push_back({run, {.system_id = kSystem, .time = kNoon + run * 1s}, Intervals(range)});
  }
  std::vector<RunId> Trace() {
    TraceBack(branch, kFirstLsn, runs, [&](RunId run, Lsn from, Lsn until) {
      std::vector<Frame> some = frames[run];
      std::erase_if(some,
                    [&](const Frame& f) { return f.header().end <= from || f.header().start >= until; });
      return some;
    });
    std::vector<RunId> order;
    for (const Branch::Leg& leg : branch.legs) order.push_back(leg.run);
    return order;
  }

  FakePlant plant;
  Branch branch = NewBranch(9);
  std::map<RunId, std::vector<Frame>> frames;
  std::vector<RunSummary> runs;
};

TEST_F(AncestryTest, ItGoesBackThroughShortRunsAndLongOnes) {
  Hold(1, 0, 2 * kWalSegment + 500, plant.wal());
  Hold(2, 2 * kWalSegment, 3 * kWalSegment + 1000, plant.wal());
  Hold(3, 3 * kWalSegment + 900, 3 * kWalSegment + 3500, plant.wal());
  EXPECT_THAT(Trace(), ElementsAre(1, 2, 3, 9));
}

TEST_F(AncestryTest, ItTakesNoRunOfAnotherHistory) {
  WalHistory clone = plant.wal();
  clone.Retime(kFirstLsn, 77);
  Hold(2, 0, 4 * kWalSegment, clone);
  EXPECT_THAT(Trace(), ElementsAre(9));
  Hold(1, 0, 4 * kWalSegment, plant.wal());
  EXPECT_THAT(Trace(), ElementsAre(1, 9));
}

}  // namespace
}  // namespace pgdiode
