#include "base/lull.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

// A pause that should be brief and is not makes the test hang.
TEST(Lull, OnlyAPassWithinALullIsFollowedByALongPause) {
  Lull lull;
  Lull::Sleeper sleeper(lull, {});
  EXPECT_TRUE(sleeper.Sleep(0s, 24h));
  lull.Set(true);
  EXPECT_TRUE(sleeper.Sleep(0s, 24h));
  lull.Set(false);
  lull.Set(true);
  EXPECT_TRUE(sleeper.Sleep(0s, 24h));
  lull.Stir();
  EXPECT_TRUE(sleeper.Sleep(0s, 24h));
  const Instant began = Now();
  EXPECT_TRUE(sleeper.Sleep(0s, 20ms));
  EXPECT_GE(Now() - began, 20ms);
}

TEST(Lull, ItsEndWakesALoopWheneverItComes) {
  Lull lull;
  std::atomic<int> work = 0;
  std::atomic<int> done = 0;
  const std::jthread loop([&](const std::stop_token& stop) {
    for (Lull::Sleeper sleeper(lull, stop); sleeper.Sleep(0s, 24h);) done = work.load();
  });
  for (int round = 1; round <= 300; ++round) {
    lull.Set(true);
    std::this_thread::sleep_for(round * 1us);
    work = round;
    lull.Set(false);
    while (done != round) std::this_thread::sleep_for(10us);
  }
  lull.Set(true);
}

TEST(Lull, AStirDoesNotCutABriefPauseShort) {
  Lull lull;
  lull.Set(true);
  Lull::Sleeper sleeper(lull, {});
  sleeper.Sleep(0s, 24h);
  lull.Stir();
  const Instant began = Now();
  sleeper.Sleep(20ms, 24h);
  EXPECT_GE(Now() - began, 20ms);
}

}  // namespace
}  // namespace pgdiode
