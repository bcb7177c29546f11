#include "ops/commission/link_survey.h"

#include <gmock/gmock.h>

#include "ops/commission/link_report.h"
#include "ops/commission/prober.h"
#include "tools/diode/link_model.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;

// A whole test across a modelled link, in virtual time.
struct Trial {
  LinkShape link{.rate_mbit = 40};
  ProbeScript script{100 * kMbit, 1472, 60s};
  // Sees each datagram that crossed, and passes it on to the survey if it likes.
  std::function<void(ByteView, Instant)> deliver = [this](ByteView datagram, Instant at) {
    survey.Take(datagram, at, 0);
  };
  LinkSurvey survey;

  Result<LinkFindings> Run(uint64_t test = 1) {
    LinkModel fibre(link, Instant());
    Prober prober(script, test, Instant());
    for (std::optional<Instant> now = Instant(); now;) {
      Datagrams batch;
      const auto next = prober.Poll(*now, batch);
      for (const ByteView datagram : batch.Views()) {
        const auto passage = fibre.Send(datagram.size(), *now);
        if (passage.fate == LinkModel::Fate::kDelivered) deliver(datagram, passage.leaves);
      }
      now = next;
    }
    return survey.Finish(true);
  }
};

TEST(LinkSurvey, FindsTheShapeOfKnownLinks) {
  uint64_t seed = 0;
  for (const auto& [mbit, tried, loss, burst] : {std::tuple{800.0, 1000.0, 2.0, 300ms},
                                                 {40, 1000, 2, 300ms},
                                                 {95, 100, 0, 0ms},
                                                 {10, 100, 10, 1000ms},
                                                 {300, 400, 0.2, 50ms}}) {
    SCOPED_TRACE(mbit);
    Trial trial;
    trial.link = {.seed = ++seed, .rate_mbit = mbit, .loss_percent = loss, .burst = burst};
    trial.script = {tried * kMbit, 1472, 45s};
    const LinkFindings found = trial.Run().value();
    EXPECT_NEAR(found.usable_rate / kMbit, mbit, 0.02 * mbit);
    EXPECT_NEAR(100 * found.loss, loss, 0.15 * loss);
    EXPECT_GE(found.longest_burst, burst);
    EXPECT_LE(found.longest_burst, burst * 1.05 + 10ms);  // The pacer sends in batches, 5 ms apart.
    EXPECT_EQ(found.bursts > 0, burst > 0ms);
    const LinkBudget budget = found.Budget();
    EXPECT_LE(budget.bytes_per_second, mbit * kMbit);
    EXPECT_GT(100 * budget.loss, loss);
    EXPECT_GE(budget.burst, burst);
  }
}

TEST(LinkSurvey, SaysWhenTheLinkWasNeverFull) {
  Trial trial;
  trial.link = {.loss_percent = 0, .burst = 0s};
  trial.script = {50 * kMbit, 1472, 10s, true};
  const std::string report = LinkReport(trial.Run().value());
  EXPECT_THAT(report, HasSubstr("49.5 Mbit/s or more"));
  EXPECT_THAT(report,
              testing::EndsWith(
                  "[link]\nrate_mbit = 49\nloss_percent = 2\nburst_ms = 300\nmax_payload_bytes = 1472\n"));
}

TEST(LinkSurvey, DropsAtOurSocketAreNotTheLinks) {
  Trial trial;
  trial.link.loss_percent = 0;
  trial.link.burst = 0s;
  trial.script = {30 * kMbit, 1472, 20s, true};
  uint64_t dropped = 0;
  trial.deliver = [&](ByteView datagram, Instant at) {
    if (at > Instant(5s) && at < Instant(6s)) {
      ++dropped;
    } else {
      trial.survey.Take(datagram, at, dropped > 0 ? 7 : 0);
    }
  };
  const LinkFindings found = trial.Run().value();
  EXPECT_EQ(found.own_drops, dropped);
  EXPECT_EQ(found.loss, 0);
  EXPECT_EQ(found.longest_burst, 0s);
  EXPECT_THAT(LinkReport(found), HasSubstr("net.core.rmem_max"));
}

TEST(LinkSurvey, ReorderedAndRepeatedProbesAreNotLostButDamagedOnesAre) {
  Trial trial;
  trial.link.loss_percent = 0;
  trial.script = {30 * kMbit, 1472, 20s, true};
  Bytes held;
  int count = 0;
  trial.deliver = [&](ByteView datagram, Instant at) {
    Bytes copy(datagram.begin(), datagram.end());
    if (++count % 100 == 10) return held.swap(copy);
    if (count % 100 == 50) copy.back() ^= 1;
    trial.survey.Take(copy, at, 0);
    if (count % 100 == 15 || count % 100 == 16) trial.survey.Take(held, at, 0);
  };
  const LinkFindings found = trial.Run().value();
  EXPECT_NEAR(found.loss, 0.01, 0.0005);
  for (const uint64_t each : {found.reordered, found.repeated, found.strangers})
    EXPECT_NEAR(each, count / 100.0, 4);
}

TEST(LinkSurvey, NamesThePayloadThatFitsAndStartsAgainWithTheSender) {
  Trial trial;
  trial.link.max_payload = 1400;
  EXPECT_EQ(trial.Run().error().hint, "test again, and give the sending end --max-payload-bytes 1342");
  EXPECT_LT(trial.survey.ends_at(), Instant(12s));
  trial.script.payload = 1342;
  EXPECT_EQ(trial.Run(2).value().Budget().max_payload, 1342);
}

TEST(LinkSurvey, GivesNoSettingsFromATestThatCannotTell) {
  Trial slow;
  slow.link.rate_mbit = 5;
  slow.script = {1000 * kMbit, 1472, 20s};
  EXPECT_THAT(slow.Run().error().hint, HasSubstr("a lower --rate-mbit"));

  Trial cut;
  cut.deliver = [&](ByteView datagram, Instant at) {
    if (at < Instant(30s)) cut.survey.Take(datagram, at, 0);
  };
  EXPECT_EQ(cut.Run().error().message, "nothing arrived in the last 32 s of the test");

  LinkSurvey deaf;
  deaf.Take(AsBytes("something else"), Instant(), 0);
  EXPECT_FALSE(deaf.ends_at());
  EXPECT_EQ(deaf.Finish(true).error().message, "no probe arrived, and 1 other datagrams did");
}

}  // namespace
}  // namespace pgdiode
