#include "past/keeper/wal_in_repair.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

constexpr uint64_t kSystem = 7;
constexpr RunId kAbandoned = 1, kSinceFork = 2, kLive = 3;
constexpr WallTime kFork = WallTime() + 100s;
constexpr Lsn kCopy = 800;

// The plant went back from 500 to 200, and its sender was restarted at 700.
class WalInRepairTest : public testing::Test {
 protected:
  WalInRepairTest() {
    outlook_.heard.emplace().at = now_;
    Beacon& beacon = outlook_.heard->beacon;
    beacon.run = kLive;
    beacon.forked_at = kFork;
    beacon.plant = {.system_id = kSystem, .flushed = 900, .held = Range(100, UINT64_MAX), .run_start = 700};
    outlook_.catalog.runs = {Held(kAbandoned, kFork - 1s, Range(100, 500)),
                             Held(kSinceFork, kFork + 1s, Range(200, 700)),
                             Held(kLive, kFork + 2s, Range(700, 900))};
  }

  static Intervals Range(Lsn from, Lsn to) { return Intervals(Interval(from, to)); }
  static RunSummary Held(RunId run, WallTime time, const Intervals& held) {
    RunSummary summary;
    summary.run = run;
    summary.facts = {.system_id = kSystem, .time = time};
    summary.held = held;
    return summary;
  }

  Beacon::Plant& plant() { return *outlook_.heard->beacon.plant; }
  void Lose(Lsn from, Lsn to) { outlook_.catalog.runs[1].held -= Interval(from, to); }
  void DescribeRuns() {
    for (const Beacon::Plant::Sample& sample : {Beacon::Plant::Sample{0, kAbandoned, Range(100, 500)},
                                                {kAbandoned, kSinceFork, Range(200, 700)},
                                                {kSinceFork, kLive, Range(700, 900)},
                                                {kLive, UINT64_MAX}}) {
      plant().sample = sample;
      runs_.Note(outlook_.heard->beacon);
    }
  }
  bool Waits(const LastPeriod& last = {kFork - 50s, 500}) const {
    return IsInRepair(outlook_, runs_, last, kCopy, now_);
  }

  Instant now_ = Instant() + 1h;
  Outlook outlook_;
  SenderRuns runs_;
};

TEST_F(WalInRepairTest, NothingIsAwaitedIfTheNewHistoryIsWhole) {
  EXPECT_FALSE(Waits());
  DescribeRuns();
  EXPECT_FALSE(Waits());
}

TEST_F(WalInRepairTest, AHoleSinceTheForkIsAwaited) {
  Lose(650, 700);
  EXPECT_TRUE(Waits());
  DescribeRuns();
  EXPECT_TRUE(Waits());
}

TEST_F(WalInRepairTest, TheAbandonedHistoryHidesNoHole) {
  Lose(300, 400);
  EXPECT_TRUE(Waits());
}

TEST_F(WalInRepairTest, ARunOfWhichNothingHasArrivedIsAwaited) {
  outlook_.catalog.runs.erase(outlook_.catalog.runs.begin() + 1);
  DescribeRuns();
  EXPECT_TRUE(Waits());
}

TEST_F(WalInRepairTest, APeriodSinceTheForkAwaitsOnlyWhatFollowsIt) {
  Lose(300, 400);
  EXPECT_TRUE(Waits({kFork + 1s, 300}));
  EXPECT_FALSE(Waits({kFork + 1s, 400}));
}

TEST_F(WalInRepairTest, WalAfterTheCopyIsNotAwaited) {
  outlook_.catalog.runs[2].held -= Interval(kCopy, 850);
  EXPECT_FALSE(Waits());
}

TEST_F(WalInRepairTest, AHoleThatTheSenderCannotCloseIsNotAwaited) {
  Lose(600, 700);
  plant().held = Range(650, UINT64_MAX);
  EXPECT_FALSE(Waits());
}

TEST_F(WalInRepairTest, WhatTheReceiversHaveEvictedIsNotAwaited) {
  Lose(200, 600);
  outlook_.catalog.evicted[kSinceFork] = 600;
  DescribeRuns();
  EXPECT_FALSE(Waits());
}

TEST_F(WalInRepairTest, WalThatNoBeaconHasToldOfIsNotAwaited) {
  outlook_.catalog.runs[2].held = Range(kCopy, 900);
  plant().flushed = 750;
  EXPECT_FALSE(Waits());
  outlook_.heard.reset();
  EXPECT_FALSE(Waits());
}

}  // namespace
}  // namespace pgdiode
