#include "base/net/gathering.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

constexpr Instant kStart(1h);

TEST(GatheringTest, ATricklePausesLongestAndAQuietOrSilentLinkNotAtAll) {
  Gathering gathering(64 << 20);
  EXPECT_EQ(gathering.PauseAfter(1472, 1, kStart), 0s);
  EXPECT_EQ(gathering.PauseAfter(147'200, 100, kStart), 10ms);
  EXPECT_EQ(gathering.PauseAfter(0, 0, kStart + 100ms), 0s);
}

TEST(GatheringTest, AFloodShortensThePauseAtOnceAndForASecondAfter) {
  Gathering gathering(64 << 20);
  EXPECT_LT(gathering.PauseAfter(100'000'000, 70'000, kStart), 500us);
  EXPECT_LT(gathering.PauseAfter(1472, 1, kStart + 1s), 500us);
  EXPECT_EQ(gathering.PauseAfter(147'200, 100, kStart + 2s), 10ms);
}

TEST(GatheringTest, WhatTheKernelHasJoinedIsNotHeldUp) {
  Gathering gathering(64 << 20);
  EXPECT_EQ(gathering.PauseAfter(6'000'000, 100, kStart), 0s);
  EXPECT_EQ(gathering.PauseAfter(200, 1, kStart + 1ms), 0s);
}

TEST(GatheringTest, ASmallSocketBufferIsNotLeftToFill) {
  EXPECT_LT(Gathering(425'984).PauseAfter(147'200, 100, kStart), 500us);
}

}  // namespace
}  // namespace pgdiode
