#include "sender/packing_turns.h"

#include <gmock/gmock.h>

#include <latch>

namespace pgdiode {
namespace {

constexpr size_t kHistorians = 200;
constexpr size_t kFrameBytes = 256 << 10;

// Each line has one place, and a busy log holds that of the line by age.
class PackingTurnsTest : public testing::Test {
 protected:
  static constexpr Instant kNow{1h};

  PackingTurnsTest() {
    std::latch inside(1);
    threads_.emplace_back([&, turn = BusyLog(500ms).Next(kFrameBytes)] {
      turn.Take([&] { return inside.count_down(), done_.wait(), 0; });
    });
    inside.wait();
  }
  ~PackingTurnsTest() override {
    if (!threads_.empty()) Finish();
  }

  PackingTurns Log(Duration age) {
    PackingTurns turns(lines_);
    turns.NoteOldest(kNow - age, kHistorians, kNow);
    return turns;
  }
  // One that has used up its allowance.
  PackingTurns BusyLog(Duration age) {
    PackingTurns turns = Log(age);
    for (int i = 0; i < 3; ++i) turns.Next(kFrameBytes);
    return turns;
  }

  void StandInLine(Duration age) {
    const size_t before = lines_.by_age.waiting();
    threads_.emplace_back([this, age, turn = BusyLog(age).Next(kFrameBytes)] {
      turn.Take([&] { return packed_.push_back(age), 0; });
    });
    while (lines_.by_age.waiting() == before) Sleep(1ms, {});
  }
  // Returns the ages of those that stood in line, as they were packed.
  std::vector<Duration> Finish() {
    done_.count_down();
    threads_.clear();
    return packed_;
  }

  PackingLines lines_{1, 1h};

 private:
  std::latch done_{1};
  std::vector<Duration> packed_;
  std::vector<std::jthread> threads_;
};

TEST_F(PackingTurnsTest, TheOldestWalIsPackedFirst) {
  for (const Duration age : {100ms, 900ms, 10ms, 1500ms, 400ms}) StandInLine(age);
  EXPECT_THAT(Finish(), testing::ElementsAre(1500ms, 900ms, 400ms, 100ms, 10ms));
}

TEST_F(PackingTurnsTest, AQuietLogNeverWaitsForAFlood) {
  StandInLine(1s);
  PackingTurns quiet(lines_);
  for (Instant now = kNow; now < kNow + 1min; now += 250ms) {
    quiet.NoteOldest(now, kHistorians, now);
    const PackingTurns::Turn turn = quiet.Next(64 << 10);
    ASSERT_NE(turn.line, &lines_.by_age);
    EXPECT_TRUE(turn.Take([] { return true; }));
  }
}

TEST_F(PackingTurnsTest, ALogThatIsFarBehindDoesNotGoAheadOfThoseThatAreCurrent) {
  EXPECT_EQ(BusyLog(1h).Next(kFrameBytes).line, &lines_.backlog);
  EXPECT_EQ(PackingTurns(lines_).Next(kFrameBytes).line, &lines_.backlog);
}

TEST_F(PackingTurnsTest, OnlyTheOldestAreHelped) {
  StandInLine(1s);
  EXPECT_FALSE(BusyLog(600ms).DeservesHelp());
  EXPECT_TRUE(BusyLog(1s).DeservesHelp());
  EXPECT_TRUE(BusyLog(1h).DeservesHelp());
  Finish();
  EXPECT_TRUE(BusyLog(0s).DeservesHelp());
}

}  // namespace
}  // namespace pgdiode
