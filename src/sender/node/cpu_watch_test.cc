#include "sender/node/cpu_watch.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(CoreWaitTest, ALogIsShortOfCpuOnlyIfItIsBehindAndWaitsForACore) {
  static Duration waited;
  CoreWait wait;
  Instant now{1h};
  const auto found = [&](Duration uncut, Duration wait_in_10_ms) {
    bool any = false;
    for (int i = 0; i < 500; ++i) {
      waited += wait_in_10_ms;
      any |= wait.Note(uncut, now += 10ms, [] { return waited; });
    }
    return any;
  };
  EXPECT_FALSE(found(50ms, 9ms));
  EXPECT_FALSE(found(1min, 1ms)) << "it catches up on a core of its own, or waits for its disk";
  EXPECT_FALSE(wait.lately(now));
  EXPECT_TRUE(found(200ms, 5ms));
  EXPECT_TRUE(wait.lately(now));
  found(0s, 5ms);
  EXPECT_FALSE(wait.lately(now));
}

TEST(CoreWaitTest, TheKernelCountsAWaitBehindAnotherThread) {
  cpu_set_t one{};
  CPU_SET(sched_getcpu(), &one);
  const auto spin = [&](const auto& until) {
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    while (!until()) {
    }
  };
  const std::jthread rival([&](const std::stop_token& stop) { spin([&] { return stop.stop_requested(); }); });
  std::jthread([&] {
    const Instant give_up = Now() + 30s;
    spin([&] { return CoreWait::OfThisThread() > 20ms || Now() > give_up; });
    EXPECT_GT(CoreWait::OfThisThread(), 20ms);
  }).join();
}

TEST(CpuWatchTest, StolenTimeCountsAgainstWhatTheMachineWantedAndNotItsIdleTime) {
  const auto ticks = CpuWatch::Ticks::Parse("cpu  500 10 200 90000 700 15 25 250 40 0");
  EXPECT_EQ(ticks.stolen, 250);
  EXPECT_EQ(ticks.used, 1000);
  EXPECT_EQ(CpuWatch::Ticks::Parse("").used, 0);
}

}  // namespace
}  // namespace pgdiode
