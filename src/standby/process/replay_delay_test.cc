#include "standby/process/replay_delay.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(ReplayDelay, OnlyReplayThatIsBehindAndMovesHasABacklog) {
  const Instant start = Instant() + 1h;
  ReplayDelay delay;
  EXPECT_EQ(delay.Observe(100, 90, start), 0s);
  EXPECT_EQ(delay.Observe(200, 190, start + 1s), 0s);
  EXPECT_EQ(delay.Observe(300, 190, start + 2s), 1s);
  EXPECT_FALSE(delay.HasBacklog(start + 2s));
  EXPECT_EQ(delay.Observe(400, 250, start + 3s), 1s);
  EXPECT_TRUE(delay.HasBacklog(start + 3s));
  EXPECT_EQ(delay.Observe(400, 400, start + 4s), 0s);
  EXPECT_FALSE(delay.HasBacklog(start + 4s));
}

}  // namespace
}  // namespace pgdiode
