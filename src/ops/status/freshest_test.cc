#include "ops/status/freshest.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "ops/status/status_routes.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr int64_t kNoonMs = 1'800'000'000'000;

FreshnessMark Mark(Lsn replayed, int64_t ms_after_noon, int64_t lag_ms = FreshnessMark::kUnknownLag) {
  return {7, replayed, kNoonMs + ms_after_noon, lag_ms};
}

// The verdict on each, once the balancer has heard them all.
std::vector<bool> Verdicts(const std::vector<FreshnessMark>& marks) {
  std::string relayed = "5000_";
  for (const FreshnessMark& mark : marks) relayed += fmt::format("4900.{}_", mark.Text());
  std::vector<bool> verdicts;
  verdicts.reserve(marks.size());
  for (const FreshnessMark& mark : marks) verdicts.push_back(IsAmongFreshest(mark, relayed).value());
  return verdicts;
}

TEST(FreshestTest, OnlyThoseWithinTwoSecondsOfTheFreshestPass) {
  EXPECT_THAT(Verdicts({Mark(300, 0), Mark(200, -2000), Mark(100, -2001)}), ElementsAre(true, true, false));
  EXPECT_THAT(Verdicts({Mark(100, 0, 9'000'000), Mark(100, 0)}), ElementsAre(true, true));
}

TEST(FreshestTest, AMirrorThatHasReplayedNoCommitSinceItsStartGoesByItsPosition) {
  EXPECT_THAT(Verdicts({{7, 300}, Mark(300, 0), {7, 299}}), ElementsAre(true, true, false));
  EXPECT_THAT(Verdicts({{7, 300}, Mark(100, 0)}), ElementsAre(true, false));
}

TEST(FreshestTest, NeitherAForkNorAClockThatWasSetBackFavoursTheOlderMirror) {
  const FreshnessMark abandoned = Mark(900, 0, 60'000);
  EXPECT_THAT(Verdicts({abandoned, Mark(500, 56'000, 4000)}), ElementsAre(false, true));
  EXPECT_THAT(Verdicts({Mark(900, 0), Mark(500, 56'000)}), ElementsAre(false, true)) << "after restarts";
  const FreshnessMark before_the_step = Mark(500, 0, 60'000);
  EXPECT_THAT(Verdicts({before_the_step, Mark(900, -3'600'000, 4000)}), ElementsAre(false, true));
}

TEST(FreshestTest, OnOneRunThePositionDecidesWhateverTheClocksSay) {
  FreshnessMark halted = Mark(500, 600'000, 14'000);
  FreshnessMark following = Mark(900, -600'000, 600'000);
  halted.run = following.run = 3;
  EXPECT_THAT(Verdicts({halted, following}), ElementsAre(false, true));
}

TEST(FreshestTest, ATimeThatThePlantsClockGivesTwiceMakesNoMirrorFresh) {
  ClockRepeats repeats;
  const auto passes = [&](int64_t ms_after_noon) {
    const auto quiet = repeats.Note(WallTime((kNoonMs + ms_after_noon) * 1ms), Instant());
    const FreshnessMark fresh =
        FreshnessMark::Of({{"replayed_lsn", "0/900"},
                           {"data_from_ms", kNoonMs + ms_after_noon},
                           {"clock_back_quiet_seconds", quiet ? Json(Seconds(*quiet)) : Json()},
                           {"run", "one"}});
    FreshnessMark behind = fresh;
    behind.replayed = 0x100;
    behind.data_from_ms = kNoonMs;
    return Verdicts({fresh, behind});
  };
  for (const int64_t ms : {1000, 900}) EXPECT_THAT(passes(ms), ElementsAre(true, true)) << ms;
  for (int64_t ms = -20'000; ms < 9000; ms += 500) EXPECT_THAT(passes(ms), ElementsAre(true, false)) << ms;
  EXPECT_FALSE(repeats.Note(WallTime((kNoonMs + 9000) * 1ms), Instant()));
}

TEST(FreshestTest, OnlyWholeAndRecentAnswersAboutTheSameHistorianCount) {
  const FreshnessMark own = Mark(100, 0);
  const std::string ahead = Mark(900, 60'000).Text();
  EXPECT_EQ(IsAmongFreshest(own, "5000_"), true);
  EXPECT_EQ(IsAmongFreshest(own, "5000_4990.closed_3000." + ahead + "_"), false);
  EXPECT_EQ(IsAmongFreshest(own, "5000_2999." + ahead + "_"), true) << "it has died";
  EXPECT_EQ(IsAmongFreshest(own, "5000_9000." + ahead + "_"), true) << "the balancer's clock went back";
  EXPECT_EQ(IsAmongFreshest(own, "5000_4000." + ahead), true);
  EXPECT_EQ(IsAmongFreshest(own, "5000_4000.1" + ahead + "_"), true);
  EXPECT_EQ(IsAmongFreshest(own, ""), std::nullopt);
}

TEST(FreshestTest, TheHealthPathGivesAMarkOnlyWhileTheMirrorIsOpen) {
  Json status = {{"role", "mirror"}, {"historian", "north"},   {"state", "stale"},
                 {"open", true},     {"replayed_lsn", "0/64"}, {"data_from_ms", kNoonMs}};
  const std::string mark = FreshnessMark::Of(status).Text();
  const HttpResponse alone = AnswerFromStatus("/health/freshest/5000_", status);
  EXPECT_EQ(alone.status, 200);
  EXPECT_EQ(alone.body, mark + " stale\n");

  FreshnessMark ahead = Mark(900, 60'000);
  ahead.historian = FreshnessMark::Of(status).historian;
  const HttpResponse behind = AnswerFromStatus("/health/freshest/5000_5000." + ahead.Text() + "_", status);
  EXPECT_EQ(behind.status, 503);
  EXPECT_THAT(behind.body, StartsWith(mark + " "));
  EXPECT_THAT(AnswerFromStatus("/health/freshest", status).body, HasSubstr("balancer"));
  EXPECT_EQ(AnswerFromStatus("/health/freshest", status).status, 400);

  status["open"] = false;
  EXPECT_EQ(AnswerFromStatus("/health/freshest/5000_", status).status, 503);
  EXPECT_THAT(AnswerFromStatus("/health/freshest/5000_", status).body, StartsWith("closed "));
}

}  // namespace
}  // namespace pgdiode
