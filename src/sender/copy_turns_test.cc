#include "sender/copy_turns.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace pgdiode
