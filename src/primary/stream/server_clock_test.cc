#include "primary/stream/server_clock.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

constexpr WallTime kOrigin(1'000'000s);

TEST(ServerClock, AMessageThatHasWaitedDoesNotSetItBack) {
  ServerClock clock;
  clock.Note(kOrigin + 100s, Instant(100s), /*behind=*/false);
  clock.Note(kOrigin + 101s, Instant(105s), /*behind=*/false);
  clock.Note(kOrigin + 102s, Instant(200s), /*behind=*/true);
  EXPECT_EQ(clock.origin(), kOrigin);
}

TEST(ServerClock, AStepBackCountsWithTheNextMessage) {
  for (const bool behind : {false, true}) {
    ServerClock clock;
    clock.Note(kOrigin + 100s, Instant(100s), behind);
    clock.Note(kOrigin + 97s, Instant(101s), behind);
    EXPECT_EQ(clock.origin(), kOrigin - 4s);
  }
}

}  // namespace
}  // namespace pgdiode
