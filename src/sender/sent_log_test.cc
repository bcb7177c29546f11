#include "sender/sent_log.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

TEST(SentLogTest, RunsLieEndToEndInTheOrderOfSending) {
  SentLog sent(1000);
  sent.Add({7, 500, 600, 10, kStart, kStart});
  sent.Add({3, 550, 750, 10, kStart + 1s, kStart + 3s});
  EXPECT_EQ(sent.SentBy(kStart - 1ms), 0);
  EXPECT_EQ(sent.SentBy(kStart), 100);
  EXPECT_EQ(sent.SentBy(kStart + 2s), 200);
  EXPECT_EQ(sent.SentBy(kStart + 1h), 300);
  EXPECT_EQ(sent.PieceAt(99).run, 7);
  EXPECT_EQ(sent.PieceAt(100).run, 3);
  EXPECT_EQ(sent.TimeOf(199), kStart + 2s);
}

TEST(SentLogTest, OnlyTheNewestBytesAreRemembered) {
  SentLog sent(25);
  for (uint64_t i = 0; i < 10; ++i)
    sent.Add({1, 100 * i, 100 * (i + 1), 10, kStart + i * 1s, kStart + i * 1s});
  EXPECT_EQ(sent.begin(), 750);
  EXPECT_EQ(sent.end(), 1000);
}

TEST(SentLogTest, ADayOfUnevenLogTakesFewPiecesAndKeepsItsTimes) {
  SentLog sent(UINT64_MAX);
  std::mt19937_64 random(1);
  std::vector<Instant> times;
  Instant now = kStart;
  for (uint64_t i = 0; now < kStart + 24h; ++i) {
    now += random() % 1000 == 0 ? 2min : 100ms;
    sent.Add({1, i, i + 1, 1, now, now});
    times.push_back(now);
  }
  EXPECT_LT(sent.size(), 2000);
  for (size_t i = 0; i < times.size(); ++i)
    ASSERT_LE(std::chrono::abs(sent.TimeOf(i) - times[i]), (now - times[i]) / 50) << i;
}

}  // namespace
}  // namespace pgdiode
