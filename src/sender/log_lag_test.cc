#include "sender/log_lag.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

constexpr Instant kBegin{1h};

TEST(LogLagTest, ItIsTheAgeOfTheOldestUncutWalAndNotOfTheBacklog) {
  LogLag lag;
  lag.Note(1000, 1000, kBegin);
  EXPECT_EQ(lag.age(kBegin + 1min), 0s);
  // For a minute, each byte is cut 2 s after it was written.
  Instant now = kBegin;
  for (Lsn end = 3000; end < 63'000; ++end) lag.Note(end, end - 2000, now += 1ms);
  EXPECT_NEAR(Seconds(lag.age(now)), 2, 0.05);
  EXPECT_NEAR(Seconds(lag.age(now + 5s)), 7, 0.05);
  lag.Note(63'000, 63'000, now);
  EXPECT_EQ(lag.age(now + 5s), 0s);
}

TEST(LogLagTest, WalThatIsLearntOfAtOnceWasWrittenEvenlySinceTheAnswerBefore) {
  LogLag lag;
  lag.Note(1000, 0, kBegin);
  lag.Note(2000, 500, kBegin + 400ms);
  EXPECT_NEAR(Seconds(lag.WrittenAt(1000) - kBegin), 0, 0.001);
  EXPECT_NEAR(Seconds(lag.WrittenAt(1750) - kBegin), 0.3, 0.001);
  EXPECT_EQ(lag.WrittenAt(2000), Instant::max());
  // A plant that was idle has been asked meanwhile.
  lag.Note(3000, 2000, kBegin + 1h);
  EXPECT_GT(lag.WrittenAt(2000), kBegin + 1h - 1s);
}

}  // namespace
}  // namespace pgdiode
