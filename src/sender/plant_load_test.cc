#include "sender/plant_load.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

class PlantLoadTest : public ::testing::Test {
 protected:
  // At this part of the link's rate. Returns whether it then counts as busy.
  bool Write(double rate, Duration length) {
    for (const Instant end = now + length; now < end;)
      load.Note(flushed += static_cast<Lsn>(rate * 1e5), now += 100ms);
    return load.Busy(now);
  }

  PlantLoad load{1e6 / 6};
  Instant now = Instant() + 1h;
  Lsn flushed = 1;
};

TEST_F(PlantLoadTest, AFloodCountsNoLongerOnceItHasEndedThoughItStalled) {
  EXPECT_FALSE(Write(0.05, 10s));
  EXPECT_TRUE(Write(10, 2s));
  Write(0, 3s);
  EXPECT_TRUE(Write(10, 2s));
  EXPECT_FALSE(Write(0.05, 2s));
  EXPECT_FALSE(Write(0.05, 20s));
}

TEST_F(PlantLoadTest, OnlyAnotherLongFloodBringsOneBackThatHasEnded) {
  EXPECT_TRUE(Write(10, 10s));
  EXPECT_FALSE(Write(0, 8s));
  for (int batch = 0; batch < 3; ++batch) {
    EXPECT_FALSE(Write(3, 1s));
    EXPECT_FALSE(Write(0, 10s));
  }
  EXPECT_TRUE(Write(0.6, 40s));
  EXPECT_TRUE(Write(0, 10s));
}

TEST_F(PlantLoadTest, PausesBeforeTheFirstLongFloodDoNotCount) {
  EXPECT_TRUE(Write(3, 1s));
  EXPECT_TRUE(Write(0, 8s));
  EXPECT_TRUE(Write(10, 3s));
  EXPECT_FALSE(Write(0, 2s));
}

TEST_F(PlantLoadTest, LongBatchesCountByTheirAverageFromTheSecondOn) {
  for (int batch = 0; batch < 5; ++batch) {
    EXPECT_TRUE(Write(10, 3s));
    EXPECT_EQ(Write(0, 57s), batch > 0);
  }
  EXPECT_FALSE(Write(0, 15min));
  EXPECT_TRUE(Write(10, 3s));
  EXPECT_FALSE(Write(0, 2s));
}

TEST_F(PlantLoadTest, ShortBatchesAndASteadyLoadAlwaysCount) {
  for (int batch = 0; batch < 20; ++batch) {
    EXPECT_TRUE(Write(5, 1s));
    EXPECT_TRUE(Write(0, 9s));
  }
  EXPECT_FALSE(Write(0, 15min));
  for (int minute = 0; minute < 10; ++minute) EXPECT_TRUE(Write(0.3, 1min));
}

}  // namespace
}  // namespace pgdiode
