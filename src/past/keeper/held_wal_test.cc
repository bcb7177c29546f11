#include "past/keeper/held_wal.h"

#include <gtest/gtest.h>

#include "tests/fakes/failing_disk.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/vault_fixture.h"

namespace pgdiode {
namespace {

// Two runs with the same positions, of which the older has a hole. The newer has too little to be stored yet.
class HeldWalTest : public testing::Test {
 protected:
  HeldWalTest() {
    vault::TestPlant plant;
    plant.Work(30);
    for (const RunId id : {1, 2, 3}) {
      frames_[id] = CutLog(plant.wal, {.run = id, .time = kNoon + id * 1s},
                           Interval(plant.wal.begin(), plant.wal.end()), 1500);
      if (id == 1) frames_[id].erase(frames_[id].begin() + 10);
      RunSummary& run =
          offered_.emplace_back(RunSummary{.run = id, .facts = RunFacts::Of(frames_[id].back().header())});
      for (const Frame& frame : frames_[id]) run.held.add(Interval(frame.header().start, frame.header().end));
    }
  }

  Result<bool> Collect(HeldWal& held) {
    return held.Collect(offered_, [&](const FetchRequest& request) {
      std::vector<Frame> batch;
      for (const Frame& frame : frames_.at(request.run)) {
        if (frame.header().end > request.from && batch.size() < 12) batch.push_back(frame);
      }
      return batch;
    });
  }
  void ExpectAll(const HeldWal& held) {
    for (const RunId id : {1, 2}) {
      for (const Frame& frame : frames_[id]) {
        const std::vector<Frame> read = held.Read(id, frame.header().end - 1).value();
        ASSERT_TRUE(!read.empty() && std::ranges::equal(read.front().bytes(), frame.bytes()));
      }
    }
    EXPECT_TRUE(held.Read(1, frames_[1][9].header().end)->empty());
    EXPECT_EQ(held.runs().size(), 2);
  }

  std::map<RunId, std::vector<Frame>> frames_;
  std::vector<RunSummary> offered_;
};

TEST_F(HeldWalTest, AllIsKeptThroughAPowerCutWhicheverWriteFails) {
  for (int turn = 0, left = -1; left < 0; ++turn) {
    SCOPED_TRACE(turn);
    MemoryDisk memory(turn);
    FailingDisk disk(memory);
    const vault::Store store = vault::TestStore(disk);
    left = turn;
    disk.fails = [&](FailingDisk::Call call, const Path&) {
      return call == FailingDisk::Call::kChange && left-- == 0;
    };
    HeldWal held(store);
    for (int steps = 0; Collect(held).value_or(true); ++steps) ASSERT_LT(steps, 20);
    ExpectAll(held);
    disk.fails = [](FailingDisk::Call, const Path&) { return false; };
    memory.CutPower();
    HeldWal again(store);
    ASSERT_TRUE(again.Open());
    ExpectAll(again);
    ASSERT_TRUE(again.Clear());
    EXPECT_TRUE(again.runs().empty() && disk.List(store.directory)->empty());
  }
}

}  // namespace
}  // namespace pgdiode
