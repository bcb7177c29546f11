#include "mirror/lost_tail.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

// The branch has run 1 up to 1000, and the receiver has it up to 5000.
class LostTailTest : public ::testing::Test {
 protected:
  LostTailTest() {
    log.tip.point.lsn = 1000;
    outlook.catalog.runs = {{1, {.system_id = 7}, Intervals(Interval(0, 5000))}};
  }
  void Hear(RunId run, Lsn served) {
    outlook.answering = 1;
    outlook.testimonies = {
        {"r1", Testimony{{.lsn = served - 100, .run = run}, {{{.lsn = served, .run = run}}}}}};
  }
  LostTail& Observed(const Health& health = {State::kCatchingUp}) {
    tail.Observe({outlook, log, standby, now}, health);
    return tail;
  }

  Outlook outlook;
  LogView log{.system_id = 7, .run = 1};
  StandbyStatus standby;
  Instant now;
  LostTail tail{1000, /*maybe_shown=*/true, now};
};

TEST_F(LostTailTest, TheBranchKeepsToItsRunAsFarAsAReceiverHasServedIt) {
  EXPECT_GT(Observed().reclaim_until(), 5000);  // Nobody has been heard.
  Hear(1, 3000);
  EXPECT_EQ(Observed().reclaim_until(), 3000);
  tail.RuleOut();
  EXPECT_EQ(Observed().reclaim_until(), 0);
}

TEST_F(LostTailTest, ItWaitsAMomentForASilentReceiver) {
  Hear(1, 3000);
  outlook.silent = {"r2"};
  EXPECT_GT(Observed().reclaim_until(), 5000);
  now += 2s;
  EXPECT_EQ(Observed().reclaim_until(), 3000);
}

TEST_F(LostTailTest, ItDoesNotWaitForWhatNoReceiverHasOrForAnotherDatabasesRun) {
  Hear(2, 3000);
  EXPECT_EQ(Observed().reclaim_until(), 0);
  Hear(1, 3000);
  outlook.catalog.runs[0].held = Intervals(Interval(2000, 5000));
  EXPECT_EQ(Observed().reclaim_until(), 0);
}

TEST_F(LostTailTest, WalIsAwaitedForAsLongAsItCanComeBack) {
  now += 24h;
  EXPECT_TRUE(Observed().awaits());
  EXPECT_FALSE(Observed({State::kHalted, "fork"}).awaits());
  log.tip.point.lsn += BranchKeeper::kMaxUnsynced;
  EXPECT_FALSE(Observed().awaits());

  log.lost = 500;
  EXPECT_TRUE(Observed().awaits());  // No receiver has answered.
  Hear(1, 3000);
  EXPECT_TRUE(Observed().awaits());
  outlook.catalog.runs[0].held = Intervals(Interval(2000, 5000));
  EXPECT_FALSE(Observed().awaits());
}

}  // namespace
}  // namespace pgdiode
