#include "ops/status/status.h"

#include <gtest/gtest.h>

#include "ops/status/status_routes.h"

namespace pgdiode {
namespace {

TEST(StatusTest, AMirrorThatStopsCheckingItselfIsNoLongerFreshButStillAnswers) {
  const Json status = {{"role", "mirror"}, {"state", "live"}, {"open", true}, {"lag_seconds", 0.25}};
  EXPECT_EQ(Aged(status, 500ms)["lag_seconds"], 0.75);
  EXPECT_EQ(AnswerFromStatus("/health/fresh", Aged(status, 749ms)).status, 200);
  EXPECT_EQ(AnswerFromStatus("/health/fresh", Aged(status, 750ms)).status, 503);
  EXPECT_EQ(AnswerFromStatus("/health/ready", Aged(status, 750ms)).status, 200);
  EXPECT_EQ(Aged(status, 750ms)["cause"], "stuck");
}

}  // namespace
}  // namespace pgdiode
