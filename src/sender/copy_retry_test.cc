#include "sender/copy_retry.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

std::vector<Duration> Pauses(int count, const CopyRetry::Attempt& attempt, const std::string& code) {
  CopyRetry retry;
  std::vector<Duration> pauses(count);
  for (Duration& pause : pauses) pause = retry.PauseAfter(attempt, {"it failed", "", code});
  return pauses;
}

TEST(CopyRetryTest, ATryThatReadNothingIsRepeatedWithinFiveMinutes) {
  EXPECT_THAT(Pauses(3, {1s, 0, 100}, "42501"), ElementsAre(500ms, 1s, 2s));
  EXPECT_EQ(Pauses(1000, {1s, 0, 100}, "").back(), 5min);
}

TEST(CopyRetryTest, AFileThatTheServerCannotReadSoonCostsOneCopyADay) {
  EXPECT_THAT(Pauses(4, {5s, 90, 100}, "42501"), ElementsAre(1min, 4min, 16min, 64min));
  EXPECT_THAT(Pauses(3, {4h, 90, 100}, "58030"), ElementsAre(4h, 16h, 24h));
}

TEST(CopyRetryTest, InterruptionsAreRetriedAtOnceUntilTheyHaveCostTwoCopies) {
  EXPECT_THAT(Pauses(5, {4h, 90, 100}, "57P01"), ElementsAre(500ms, 1s, 4h, 8h, 16h));
  EXPECT_EQ(Pauses(1000, {4h, 90, 100}, "").back(), 24h);
}

TEST(CopyRetryTest, ALullOfTwiceTheLongestTryIsEnoughUnlessAFileIsToBlame) {
  CopyRetry retry;
  for (int i = 0; i < 10; ++i) retry.PauseAfter({i == 0 ? 3s : 1s, 90, 100}, {"it failed"});
  EXPECT_EQ(retry.enough_quiet(), 11s);
  retry.PauseAfter({1s, 90, 100}, {"it failed", "", "58030"});
  EXPECT_EQ(retry.enough_quiet(), Duration::max());
}

}  // namespace
}  // namespace pgdiode
