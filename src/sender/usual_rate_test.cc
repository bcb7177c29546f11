#include "sender/usual_rate.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

void Write(UsualRate& rate, uint64_t bytes_per_second, Duration time) {
  for (; time > 0s; time -= 1s) rate.Add(bytes_per_second, 1s);
}

TEST(UsualRateTest, AFloodCountsOnlyOnceItHasLastedForHalfOfThePast) {
  UsualRate rate;
  EXPECT_EQ(rate.bytes_per_second(), 0);
  Write(rate, 1000, 10h);
  Write(rate, 1'000'000, 7h);
  EXPECT_NEAR(rate.bytes_per_second(), 1000, 1);
  Write(rate, 1'000'000, 8h);
  EXPECT_NEAR(rate.bytes_per_second(), 1'000'000, 1);
}

TEST(UsualRateTest, BatchesThatComeAgainAndAgainCount) {
  UsualRate rate;
  for (int batch = 0; batch < 300; ++batch) {
    Write(rate, 300'000, 1s);
    Write(rate, 0, 299s);
  }
  EXPECT_NEAR(rate.bytes_per_second(), 1000, 50);
}

TEST(UsualRateTest, ItForgetsWhatIsWeeksOldAndOutlivesARestart) {
  UsualRate rate;
  rate.Add(0, 365 * 24h);
  Write(rate, 1000, 7 * 24h);
  Bytes bytes;
  ByteWriter out(bytes);
  rate.Write(out);
  ByteReader in(bytes);
  EXPECT_EQ(UsualRate::Read(in), rate);
  EXPECT_NEAR(rate.bytes_per_second(), 1000, 1);
}

}  // namespace
}  // namespace pgdiode
