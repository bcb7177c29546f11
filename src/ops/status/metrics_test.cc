#include "ops/status/metrics.h"

#include <gmock/gmock.h>

#include "ops/status/status_routes.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

Json Mirror(const char* state, bool open) {
  return {{"role", "mirror"}, {"historian", "h1"}, {"state", state}, {"open", open}};
}

TEST(MetricsTest, UnknownLagAndSilenceAreInfinite) {
  Json status = Mirror("starting", false);
  EXPECT_THAT(Metrics(status), HasSubstr("pgdiode_lag_seconds{historian=\"h1\",role=\"mirror\"} +Inf\n"));
  EXPECT_THAT(Metrics(status), HasSubstr("plant_silence_seconds{historian=\"h1\",role=\"mirror\"} +Inf\n"));
  EXPECT_THAT(Metrics(status), Not(HasSubstr("pgdiode_plant_trouble")));
  status["lag_seconds"] = 0.25;
  EXPECT_THAT(Metrics(status), HasSubstr("pgdiode_lag_seconds{historian=\"h1\",role=\"mirror\"} 0.25\n"));
}

TEST(MetricsTest, PositionsFlagsAndTextsBecomeNumbers) {
  Json status = Mirror("live", true);
  status.update({{"replayed_lsn", "2A/7F000001"}, {"trouble", ""}, {"warnings", {"collation"}}});
  for (const char* line : {R"(replayed_lsn_bytes{historian="h1",role="mirror"} 182519332865)",
                           R"(pgdiode_open{historian="h1",role="mirror"} 1)",
                           R"(pgdiode_trouble{historian="h1",role="mirror"} 0)",
                           R"(pgdiode_warnings{historian="h1",role="mirror"} 1)", R"(state="live"} 1)",
                           R"(state="halted"} 0)"}) {
    EXPECT_THAT(Metrics(status), HasSubstr(line + std::string("\n")));
  }
}

TEST(MetricsTest, AHostileNameStaysInsideItsLabel) {
  Json status = Mirror("live", true);
  status["name"] = "a\"} 1\nforged\\\xff";
  EXPECT_THAT(Metrics(status), HasSubstr(R"(,name="a\"} 1\nforged\\)"
                                         "\uFFFD\","));
}

TEST(StatusRoutesTest, AliveReadyAndFreshAreEachStricterThanTheLast) {
  const auto codes = [](const Json& status) {
    std::vector<int> all;
    for (const char* path : {"/health/alive", "/health/ready", "/health/fresh"})
      all.push_back(AnswerFromStatus(path, status).status);
    return all;
  };
  EXPECT_EQ(codes(Mirror("live", true)), (std::vector{200, 200, 200}));
  EXPECT_EQ(codes(Mirror("halted", true)), (std::vector{200, 200, 503}));
  EXPECT_EQ(codes(Mirror("live", false)), (std::vector{200, 503, 503}));
  EXPECT_EQ(codes({{"role", "mirror"}, {"state", "halted"}}), (std::vector{200, 503, 503}));
  EXPECT_EQ(codes({{"role", "receiver"}, {"state", "stale"}}), (std::vector{200, 200, 503}));
  EXPECT_EQ(codes({{"role", "sender"}, {"state", "halted"}, {"cause", "failed"}}),
            (std::vector{200, 503, 503}));
  EXPECT_EQ(AnswerFromStatus("/health", Mirror("live", true)).status, 404);
}

}  // namespace
}  // namespace pgdiode
