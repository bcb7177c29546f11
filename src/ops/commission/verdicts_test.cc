#include "ops/commission/verdicts.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string Judged(const Route& route, uint32_t largest_payload = 1472, const LinkBudget& budget = {}) {
  return JudgeRoute({"10.0.0.2", 6181}, route, largest_payload, budget).Text();
}

Route Fibre() { return {.device = "eth1", .next_hop = "10.0.0.2", .neighbour = Route::Neighbour::kStatic}; }

TEST(JudgeRoute, AStaticNeighbourOnALitPortIsFine) {
  EXPECT_EQ(Judged(Fibre()),
            "ok       route       10.0.0.2:6181 is unicast on eth1\n"
            "ok       neighbour   10.0.0.2 has a static entry\n"
            "ok       mtu         packets of 1470 bytes leave eth1 whole\n");
}

TEST(JudgeRoute, EachFaultHasItsCure) {
  Route route = Fibre();
  route.neighbour = Route::Neighbour::kMissing;
  EXPECT_THAT(Judged(route), HasSubstr("FAILED   neighbour"));
  EXPECT_THAT(Judged(route), HasSubstr("ip neighbour replace 10.0.0.2 lladdr MAC dev eth1 nud permanent"));
  route.neighbour = Route::Neighbour::kLearnt;
  EXPECT_THAT(Judged(route), HasSubstr("WARNING  neighbour"));
  route.by_default = true;
  EXPECT_THAT(Judged(route), HasSubstr("only by the default route"));
  route.carrier = false;
  EXPECT_THAT(Judged(route), HasSubstr("has no carrier"));
}

TEST(JudgeRoute, ThePayloadThatItAdvisesFits) {
  EXPECT_THAT(Judged(Fibre(), 1452), HasSubstr("set link.max_payload_bytes = 1452"));
  EXPECT_THAT(Judged(Fibre(), 1452, {.max_payload = 1452}), Not(HasSubstr("FAILED")));
  EXPECT_THAT(Judged(Fibre(), 548), HasSubstr("HINT: raise the port's MTU"));
}

TEST(JudgeSpace, NodesOnOneDiskAreAddedUp) {
  const Checklist found = JudgeSpace({{"/a", 1, 100, 60}, {"/b", 2, 100, 60}, {"/c", 1, 100, 60}});
  EXPECT_THAT(found.Text(), HasSubstr("WARNING  space       /a and 1 more may grow by 120 B"));
  EXPECT_THAT(found.Text(), HasSubstr("ok       space       /b may grow by 60 B"));
}

TEST(JudgeSpace, ReceiversThatCannotAllHoldTheirSendersQuotasFail) {
  const SpaceNeed one{.directory = "/a", .free_bytes = 100, .growth_bytes = 10, .repair_bytes = 60};
  EXPECT_EQ(JudgeSpace({one}).Count(Finding::kOk), 1);
  EXPECT_THAT(JudgeSpace({one, one}).Text(),
              HasSubstr("FAILED   space       /a and 1 more may grow by 120 B"));
}

TEST(JudgeFibre, LoadsThatEachFitAreAddedUp) {
  const std::vector<Demand> loads(6, {.wal_bytes_per_second = 7e6});
  EXPECT_EQ(JudgeFibre("a", {loads[0]}, {.bytes_per_second = 12.5e6}).Count(Finding::kOk), 1);
  EXPECT_THAT(JudgeFibre("a", loads, {.bytes_per_second = 12.5e6, .historians = 6}).Text(),
              testing::ContainsRegex("WARNING +link +6 plants write 42 MB .* can leave a gap"));
  EXPECT_EQ(JudgeFibre("a", loads, {.bytes_per_second = 40e6, .historians = 6}).Count(Finding::kOk), 1);
  EXPECT_EQ(JudgeFibre("a", loads, {.bytes_per_second = 40e6, .historians = 7}).Count(Finding::kUnknown), 1);
}

TEST(JudgeBeacon, SilenceIsUnknownAndNotAFailure) {
  const HeardBeacon old{.beacon = {.silence_limit = 1s}};
  for (const auto& heard : {std::optional<HeardBeacon>(), std::optional(old)}) {
    const Checklist found = JudgeBeacon(heard, 1, Instant(1min));
    ASSERT_EQ(found.all.size(), 1);
    EXPECT_EQ(found.all[0].level, Finding::kUnknown);
  }
}

TEST(JudgeBeacon, NamesTheClockTheQuotaAndTheSendersTroubleAsText) {
  const HeardBeacon heard{
      .beacon = {.trouble = "disk\n\x1b[2Jfull", .limits = {.spool_quota_bytes = 64 << 20}},
      .skew = -30s,
      .rough_skew = -30s};
  const std::string text = JudgeBeacon(heard, 32 << 20, Instant()).Text();
  EXPECT_THAT(text, HasSubstr("the plant's clock is behind ours by 30 s"));
  EXPECT_THAT(text, HasSubstr("FAILED   quota"));
  EXPECT_THAT(text, HasSubstr("set spool.quota_mb to 64 or more"));
  EXPECT_THAT(text, HasSubstr("the sender says: disk\\u000a\\u001b[2Jfull\n"));
}

}  // namespace
}  // namespace pgdiode
