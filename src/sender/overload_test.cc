#include "sender/overload.h"

#include <gtest/gtest.h>

#include "sender/recent_longest.h"

namespace pgdiode {
namespace {

TEST(OverloadTest, OnlyALastingShortageCountsAndItEndsByItself) {
  Overload overload;
  Instant now{1h};
  const auto ever = [&](Duration waited, Duration time) {
    bool said = false;
    for (const Instant end = now + time; now < end; now += 200ms) said |= overload.Note(waited, now);
    return said;
  };
  EXPECT_FALSE(ever(900ms, 10min));
  for (int spell = 0; spell < 10; ++spell) EXPECT_FALSE(ever(20s, 25s) || ever(0s, 5s));
  EXPECT_FALSE(overload.Note(1min, now));
  EXPECT_FALSE(overload.Note(1min, now += 1min)) << "the process was paused";
  EXPECT_FALSE(ever(2s, 20s) || ever(0s, 2s));
  EXPECT_TRUE(ever(2s, 10s));
  EXPECT_TRUE(ever(0s, 4s));
  EXPECT_FALSE(ever(0s, 1s));
}

TEST(RecentLongestTest, ALongPassShowsForOneToTwoSpans) {
  RecentLongest passes(30s);
  Instant now{1h};
  passes.Note(80ms, now);
  for (int second = 0; second < 59; ++second) passes.Note(1ms, now += 1s);
  EXPECT_EQ(passes.longest(), 80ms);
  passes.Note(1ms, now += 1s);
  EXPECT_EQ(passes.longest(), 1ms);
}

}  // namespace
}  // namespace pgdiode
