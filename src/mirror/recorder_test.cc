#include "mirror/recorder.h"

#include <gtest/gtest.h>

#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/mirror_fixture.h"

namespace pgdiode {
namespace {

class RecorderTest : public ::testing::Test, public Clocks {
 protected:
  Instant now() const override { return kStart; }
  WallTime wall() const override { return kNoon; }

  RecorderTest() {
    plant.Fill(4 * kWalSegment, 2000, 0.05);
    CHECK(Follower::Create(disk, "", NewBranch(1)));
    Start();
  }

  void Start() {
    recorder.reset();
    follower = Follower::Open(disk, "", PlantVerifier()).value();
    records.memory = BootMemory::Open(memory, "shown").value();
    recorder.emplace(settings, *this, *follower, records);
  }
  FetchRequest Ask() { return recorder->Next({}, {}).value(); }
  std::vector<Frame> More() const {
    const Lsn tip = follower->end().lsn;
    return CutLog(plant.wal(), {.run = 1, .segment = static_cast<uint32_t>(tip)}, Interval(tip, tip + 8192),
                  8192);
  }
  void Open() {
    ASSERT_TRUE(recorder->TakeReply(Ask(), More()));
    ASSERT_FALSE(recorder->Begin(false).value());
    ASSERT_TRUE(recorder->TakeReply(Ask(), {}));
    ASSERT_TRUE(recorder->Begin(false).value());
  }
  Lsn RememberedByTheMachine() { return BootMemory::Open(memory, "shown").value()->shown().value().lsn; }

  const MirrorSettings settings{
      .name = "north-1", .receivers = {"r1", "r2", "r3"}, .verifier = PlantVerifier()};
  FakePlant plant{FakePlant::kSmallLayout, 1};
  MemoryDisk disk;
  MemoryDisk memory;
  Records records;
  std::unique_ptr<Follower> follower;
  std::optional<Recorder> recorder;
};

TEST_F(RecorderTest, AClosedMirrorStatesNothingAndAnOpenOneItsTip) {
  EXPECT_FALSE(Ask().statement);
  Open();
  const Statement statement = Ask().statement.value();
  EXPECT_EQ(std::tie(statement.mirror, statement.receivers), std::tuple("north-1", 3));
  EXPECT_EQ(statement.shown.lsn, follower->view().tip.record_end);
}

TEST_F(RecorderTest, FramesThatNoReceiverNotedAreDroppedOnceItMayOpen) {
  const FetchRequest unstated = Ask();
  Open();
  const Lsn tip = follower->end().lsn;
  ASSERT_TRUE(recorder->TakeReply(unstated, More()));
  EXPECT_EQ(follower->end().lsn, tip);
  ASSERT_TRUE(recorder->TakeReply(Ask(), More()));
  EXPECT_GT(follower->end().lsn, tip);
}

TEST_F(RecorderTest, TheStandbyGetsNoWalThatTheMachineHasNotRemembered) {
  Open();
  const Lsn before = RememberedByTheMachine();
  const Lsn from = follower->end().lsn;
  memory.SetFaults({.write = 1});
  ASSERT_TRUE(recorder->TakeReply(Ask(), More()));
  EXPECT_FALSE(recorder->Read(from, {}, {}));
  memory.SetFaults({});
  ASSERT_TRUE(recorder->Read(from, {}, {}).value());
  EXPECT_GT(RememberedByTheMachine(), before);
  EXPECT_EQ(RememberedByTheMachine(), follower->view().tip.record_end);
}

TEST_F(RecorderTest, WalThatWaitsForReplayNeedsNoReceiverAfterARestart) {
  Open();
  ASSERT_TRUE(recorder->TakeReply(Ask(), More()));
  Start();
  EXPECT_TRUE(recorder->Begin(false).value());
}

// Beyond its tip, its run may be a clone's.
TEST_F(RecorderTest, AStartThatWouldChangeRunsFetchesNothingUntilTheReceiversHaveBeenHeard) {
  ASSERT_TRUE(recorder->TakeReply(Ask(), More()));
  const Lsn tip = follower->end().lsn;
  RunSummary other{.run = 2, .held = Intervals(Interval(kFirstLsn, tip + 8192))};
  other.facts.system_id = FakePlant::kSmallLayout.system_id;
  const auto next = [&] { return recorder->Next({.runs = {other}}, {.latest = 2}); };
  LostTail tail(tip, /*maybe_shown=*/true, kStart);
  recorder->Expect(tail);
  EXPECT_FALSE(next());
  tail.Observe({{.answering = 1}, follower->view(), {}, kStart}, {State::kCatchingUp});
  recorder->Expect(tail);
  EXPECT_EQ(next().value().run, 2);
}

TEST_F(RecorderTest, AfterARestartItNeedsAReceiverOnlyIfItHasMoved) {
  Open();
  Start();
  EXPECT_TRUE(recorder->Begin(false).value());
  Start();
  ASSERT_TRUE(recorder->TakeReply(Ask(), More()));
  EXPECT_FALSE(recorder->Begin(false).value());
  EXPECT_TRUE(recorder->Begin(true).value());
}

}  // namespace
}  // namespace pgdiode
