// Fleets with chosen faults. SimulatorFleets runs those that seeds choose.
#include <gmock/gmock.h>

#include "tests/sim/fleet.h"

namespace pgdiode::sim {
namespace {

using enum FleetPlan::Fault;

class FleetScenarioTest : public ::testing::Test {
 protected:
  FleetScenarioTest() { spdlog::set_level(spdlog::level::off); }
};

TEST_F(FleetScenarioTest, JointWavesCarryALogThroughBurstsOnALinkThatCannotAffordTwoWavesAndABlend) {
  Fleet fleet({.rates = {1e6}, .link_over_log = 4.1, .copy_seconds = 0.1, .calm = 70s});
  ASSERT_EQ(fleet.Run(), "");
  std::vector<Duration>& lags = fleet.lags.front();
  std::ranges::sort(lags);
  EXPECT_LT(lags.at(lags.size() / 2), 100ms);
  EXPECT_GT(lags.back(), 300ms);  // So it has met a burst.
  EXPECT_LT(lags.back(), 2s);     // Blends and visits take longer.
}

TEST_F(FleetScenarioTest, AfterTheSendersRestartQuietLogsDoNotTakeTheBusiestOnesRepair) {
  FleetPlan plan{.rates = {368e3}, .sized_outage = 10s, .calm = 48s};
  plan.rates.resize(14, 15e3);
  plan.episodes = {{{kSenderRestart, 0s, 500ms}, {kCut, 7s, 3s}}};
  Fleet fleet(plan);
  ASSERT_EQ(fleet.Run(), "");
  EXPECT_LT(fleet.healing.at(0), 11s);
}

TEST_F(FleetScenarioTest, AfterATakeoverTheVisitsThatAreOwedLeaveBlendsTheirTurn) {
  Fleet fleet({.rates = {200e3},
               .sized_outage = 10s,
               .spare = true,
               .calm = 48s,
               .episodes = {{{kTakeover, 0s, 200ms}, {kCut, 6s, 2s}}}});
  ASSERT_EQ(fleet.Run(), "");
  EXPECT_LT(fleet.healing.at(0), 9s);
}

TEST_F(FleetScenarioTest, WhatACutTookJustBeforeATakeoverDoesNotWaitForTheOlderWalThatIsOwed) {
  Fleet fleet({.rates = {200e3},
               .sized_outage = 10s,
               .spare = true,
               .calm = 48s,
               .episodes = {{{kCut, 0s, 2s}, {kTakeover, 1s, 20ms}}}});
  EXPECT_EQ(fleet.Run(), "");
}

TEST_F(FleetScenarioTest, ASmallLogMakesRoomForTheRoundsOfItsFlood) {
  EXPECT_EQ(Fleet(FleetPlan::FromSeed(2014)).Run(), "");
}

TEST_F(FleetScenarioTest, AFloodJustAfterTheSendersRestartHaltsNoMirrorAtAHoleInTheEarlierRun) {
  EXPECT_EQ(Fleet(FleetPlan::FromSeed(3015)).Run(), "");
}

// The logs leave the copy's round so little of the link that the spool evicts the copy first.
TEST_F(FleetScenarioTest, OpenBugAFirstCopyThatMeetsACutOnTheLeastLinkIsNeverCompleted) {
  EXPECT_THAT(Fleet(FleetPlan::FromSeed(2015)).Run(), ::testing::HasSubstr("the first copies should heal"));
}

// Each has a cut together with a flood or a restart. A change of timing can hide any one of them.
TEST_F(FleetScenarioTest, OpenBugSomeFleetsOnTheLeastLinksHaveAGap) {
  EXPECT_TRUE(std::ranges::any_of(std::array{3003, 3108}, [](uint64_t seed) {
    return Fleet(FleetPlan::FromSeed(seed)).Run().find("the mirror has halted") != std::string::npos;
  }));
}

// The spare's WAL needs visits beside the blend, and such small frames leave the link no room for both. Once
// this passes, FleetPlan::timed and the README's known issue must go.
TEST_F(FleetScenarioTest, OpenBugASmallLogOnTheLeastLinkHealsTooSlowlyAfterTakeovers) {
  const FleetPlan::Episode episode{{kCut, 0s, 10s}, {kTakeover, 9s, 1s}};
  Fleet fleet(
      {.rates = {200e3}, .sized_outage = 10s, .spare = true, .calm = 48s, .episodes = {episode, episode}});
  EXPECT_THAT(fleet.Run(), ::testing::ContainsRegex("should heal within|its repair falls behind"));
}

}  // namespace
}  // namespace pgdiode::sim
