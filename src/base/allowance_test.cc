#include "base/allowance.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(AllowanceTest, ABunchAfterAPauseDoesNotWaitAndAnEndlessOneKeepsTheSpacing) {
  Allowance allowance(10ms);
  const Instant start(1h);
  Instant now = start;
  for (int i = 0; i < 110; ++i) {
    now = std::max(now, allowance.next());
    EXPECT_EQ(now - start, std::max(0, i - 5) * 2ms);
    allowance.Spend(now, 2ms);
  }
}

TEST(AllowanceTest, WhatIsDoneEarlyRunsUpNoDebt) {
  Allowance allowance(10ms);
  const Instant now(1h);
  for (int i = 0; i < 100; ++i) allowance.Spend(now, 2ms);
  EXPECT_EQ(allowance.next(), now + 2ms);
}

}  // namespace
}  // namespace pgdiode
