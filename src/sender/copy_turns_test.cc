#include "sender/copy_turns.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>

namespace pgdiode {
namespace {

TEST(CopyTurnsTest, ACopyKeepsItsTurnOnlyWhileItMakesProgress) {
  CopyTurns turns;
  const int one = 1;
  const int two = 2;
  Instant now;
  ASSERT_TRUE(turns.Take(&one, now));
  for (now += 5min; now < Instant(2h); now += 30s) {
    ASSERT_FALSE(turns.Take(&two, now));
    turns.GiveBack(&two, now);
    turns.NoteProgress(&one, now);
  }
  now += CopyTurns::kForProgress;
  EXPECT_TRUE(turns.Take(&two, now));
  turns.GiveBack(&one, now);
  EXPECT_FALSE(turns.Take(&one, now));
  turns.GiveBack(&two, now);
  EXPECT_TRUE(turns.Take(&one, now));
}

TEST(ReadingTurnsTest, FewCopiesAreReadAtOnceButASmallOneDoesNotWaitForLargeOnes) {
  ReadingTurns turns;
  const std::array<int, 200> sites{};
  const auto begun = [&](uint64_t bytes, std::span<const int> those) {
    return std::ranges::count_if(those,
                                 [&](const int& site) { return turns.ForSize(bytes).Take(&site, {}); });
  };
  constexpr uint64_t kTerabyte = uint64_t{1} << 40;
  EXPECT_EQ(begun(kTerabyte, std::span(sites).first(100)), ReadingTurns::kAtOnce);
  EXPECT_EQ(begun(24 << 20, std::span(sites).last(100)), ReadingTurns::kAtOnce);
  turns.ForSize(kTerabyte).GiveBack(sites.data(), {});
  EXPECT_EQ(begun(kTerabyte, std::span(sites).subspan(50, 50)), 1);
}

}  // namespace
}  // namespace pgdiode
