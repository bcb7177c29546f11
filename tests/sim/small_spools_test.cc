// Spools that hold only a few seconds of the link, under the same checkers as the seeds.
#include <gtest/gtest.h>

#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

constexpr uint64_t kMegabyte = 1 << 20;

// By default the sender and the receiver have 64 MB each, on the standard link. No WAL packs.
class SmallSpoolsScenarioTest : public ::testing::Test {
 protected:
  explicit SmallSpoolsScenarioTest(double rate_mbit = 800, uint64_t sender_mb = 64,
                                   uint64_t receiver_mb = 64) {
    spdlog::set_level(spdlog::level::off);
    simulation.emplace(Plan{.link = {.rate_mbit = rate_mbit, .burst_mean_gap = 1000h},
                            .receivers = 1,
                            .mirrors = 1,
                            .sender_quota = sender_mb * kMegabyte,
                            .receiver_quota = receiver_mb * kMegabyte});
    EXPECT_TRUE(CatchesUp(2min));
  }
  void TearDown() override { EXPECT_EQ(simulation->world.violation, ""); }

  bool CatchesUp(Duration limit) {
    return simulation->RunUntil([&] { return simulation->CaughtUp(); }, limit);
  }
  Lsn Write(uint64_t bytes) {
    const Lsn end = simulation->world.plant.Fill(bytes, 8000, 1);
    simulation->world.PlantChanged();
    return end;
  }
  Lsn Shown() { return simulation->site.mirrors[0]->Visible()->lsn; }
  void ExpectLagWithin(int seconds, int megabytes_per_second) {
    constexpr int kTotal = 150;
    const int most_lag = seconds * megabytes_per_second;
    std::vector<Lsn> ends;
    for (int megabyte = 0; megabyte < kTotal + most_lag; ++megabyte) {
      if (megabyte < kTotal) ends.push_back(Write(kMegabyte));
      simulation->RunFor(Duration(1s) / megabytes_per_second);
      if (megabyte < most_lag) continue;
      if (Shown() < ends[megabyte - most_lag]) {
        ADD_FAILURE() << "megabyte " << megabyte << " is late";
        return;
      }
    }
    EXPECT_TRUE(CatchesUp(1s));
  }

  std::optional<Simulation> simulation;
};

TEST_F(SmallSpoolsScenarioTest, ALogThatTurnsThemOverInTwoSecondsNeverWaits) { ExpectLagWithin(1, 28); }

TEST_F(SmallSpoolsScenarioTest, ALogThatTurnsThemOverInFourSecondsNeverWaits) { ExpectLagWithin(1, 15); }

TEST_F(SmallSpoolsScenarioTest, AFloodOfThreeTimesTheirSizeCrossesThroughABurst) {
  Write(200 * kMegabyte);
  simulation->RunFor(700ms);
  simulation->site.fibre.link().BurstNow(simulation->world.now(), 300ms);
  EXPECT_TRUE(CatchesUp(10s)) << simulation->site.mirrors[0]->current()->health.reason;
}

class SmallSpoolsOnASlowLinkScenarioTest : public SmallSpoolsScenarioTest {
 protected:
  SmallSpoolsOnASlowLinkScenarioTest() : SmallSpoolsScenarioTest(100) {}

  void ExpectToHealWithNoHalt() {
    const auto& mirror = *simulation->site.mirrors[0];
    const auto halted = [&] { return mirror.current()->health.state == State::kHalted; };
    EXPECT_TRUE(simulation->RunUntil([&] { return simulation->CaughtUp() || halted(); }, 150s));
    EXPECT_FALSE(halted()) << mirror.current()->health.reason;
  }
};

TEST_F(SmallSpoolsOnASlowLinkScenarioTest, AFloodThatHasEndedIsSentAgainAfterACut) {
  Write(250 * kMegabyte);
  simulation->RunFor(7s);
  simulation->site.fibre.link().BurstNow(simulation->world.now(), 1s);
  ExpectToHealWithNoHalt();
}

TEST_F(SmallSpoolsOnASlowLinkScenarioTest, AFloodThatGoesOnLongAfterACutIsSentAgain) {
  for (int tenth = 0; tenth < 150; ++tenth) {
    if (tenth == 40) simulation->site.fibre.link().BurstNow(simulation->world.now(), 1s);
    Write(kMegabyte);
    simulation->RunFor(100ms);
  }
  ExpectToHealWithNoHalt();
}

class SmallestSenderScenarioTest : public SmallSpoolsScenarioTest, public ::testing::WithParamInterface<int> {
 protected:
  SmallestSenderScenarioTest() : SmallSpoolsScenarioTest(800, 16, 256) {}
};

TEST_P(SmallestSenderScenarioTest, ABatchOfOverTwiceTheQuotaIsSentAgainAfterACut) {
  Write(40 * kMegabyte);
  simulation->RunFor(GetParam() * 1ms);
  simulation->site.fibre.link().BurstNow(simulation->world.now(), 1s);
  EXPECT_TRUE(CatchesUp(30s)) << simulation->site.mirrors[0]->current()->health.reason;
}
INSTANTIATE_TEST_SUITE_P(CutAtMs, SmallestSenderScenarioTest, ::testing::Values(0, 1000));

TEST(SmallSpoolsCopyScenarioTest, ACopyOutlastsWalOfTwiceTheirSize) {
  spdlog::set_level(spdlog::level::off);
  Simulation simulation(Plan{.link = {.rate_mbit = 100, .burst_mean_gap = 1000h},
                             .receivers = 1,
                             .mirrors = 1,
                             .sender_quota = 16 * kMegabyte,
                             .receiver_quota = 16 * kMegabyte,
                             .copy_bytes = 40 * kMegabyte});
  uint64_t megabytes = 0;
  for (; !simulation.site.mirrors[0]->Visible() && megabytes < 100; ++megabytes) {
    simulation.world.plant.Fill(kMegabyte, 8000, 1);
    simulation.world.PlantChanged();
    simulation.RunFor(500ms);
  }
  EXPECT_GT(megabytes, 32);
  EXPECT_TRUE(simulation.RunUntil([&] { return simulation.CaughtUp(); }, 1min));
  EXPECT_EQ(simulation.world.violation, "");
}

}  // namespace
}  // namespace pgdiode::sim
