#include "receiver/link_meter.h"

#include <gtest/gtest.h>

#include <random>

namespace pgdiode {
namespace {

class LinkMeterTest : public ::testing::TestWithParam<int> {
 protected:
  // Sends GetParam() packets a second, with a burst every 10 s. Returns for how many of the seconds the
  // loss seemed to be above 2% and 300 ms.
  int Run(int seconds, double loss, Duration burst = 300ms) {
    int over = 0;
    for (int second = 0; second < seconds; ++second) {
      for (int i = 0; i < GetParam(); ++i) {
        now += Duration(1s) / GetParam();
        if (now.time_since_epoch() % 10s < burst || std::bernoulli_distribution(loss)(random)) {
          ++missed;
        } else {
          meter.Note(1000, missed, now);
        }
      }
      over += meter.recent(now).Exceeds(0.02, 300ms);
    }
    return over;
  }

  std::mt19937 random{1};
  LinkMeter meter;
  Instant now = Instant(1h + 1s);
  uint64_t missed = 0;
};

TEST_P(LinkMeterTest, ALinkThatJustKeepsToItsBudgetRaisesNoAlarm) {
  EXPECT_EQ(Run(3600, 0.02), 0);
  const LinkMeter::Recent recent = meter.recent(now);
  EXPECT_NEAR(recent.loss(), 0.02, 0.01);
  EXPECT_NEAR(Seconds(recent.longest_gap), 0.35, 0.05);
  EXPECT_NEAR(recent.bytes_per_second / GetParam(), 950, 50);
}

TEST_P(LinkMeterTest, ThreeTimesTheBudgetIsSeenWithinAMinuteAndThenForgotten) {
  Run(60, 0.06);
  EXPECT_EQ(Run(60, 0.06), 60);
  Run(60, 0.02);
  EXPECT_EQ(Run(60, 0.02), 0);
  EXPECT_EQ(meter.recent(now + 1min).arrived, 0);
}

TEST_P(LinkMeterTest, BurstsThatAreTooLongCountOnceTheyRecur) {
  EXPECT_EQ(Run(15, 0.02, 1s), 0);
  Run(30, 0.02, 1s);
  EXPECT_EQ(Run(60, 0.02, 1s), 60);
  Run(60, 0.02);
  EXPECT_EQ(Run(60, 0.02), 0);
}

TEST_P(LinkMeterTest, APacketThatComesLateIsNotLost) {
  for (const uint64_t gaps : {0, 1, 0, 2, 1, 1}) meter.Note(1000, gaps, now);
  EXPECT_EQ(meter.recent(now).lost, 1);
}

INSTANTIATE_TEST_SUITE_P(QuietAndBusy, LinkMeterTest, ::testing::Values(50, 2000));

}  // namespace
}  // namespace pgdiode
