// What a clone can do to nodes that have lost their disks.
#include <gtest/gtest.h>

#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

// The heart of seed 3009345, with no draw left to chance. Every receiver and one mirror lose their disks
// while the two plants are known, and then only the clone is heard.
class ForgottenCloneScenarioTest : public ::testing::Test {
 protected:
  ForgottenCloneScenarioTest() { spdlog::set_level(spdlog::level::off); }

  void Run(size_t emptied_mirrors) {
    Site& site = simulation.site;
    std::vector<std::pair<Host*, std::function<void()>>> emptied;
    for (const auto& host : site.receivers) emptied.emplace_back(host.get(), host->SnapshotDisk());
    for (size_t i = 0; i < emptied_mirrors; ++i)
      emptied.emplace_back(site.mirrors[i].get(), site.mirrors[i]->SnapshotDisk());
    ASSERT_TRUE(simulation.RunUntil([&] { return simulation.CaughtUp(); }, 1min));
    site.clone.emplace(simulation.world, site.sender, site.fibre, site.receivers);
    simulation.RunFor(5s);

    site.sender.Kill(1h);
    for (const auto& [host, empty] : emptied) {
      host->CutPower(1s);
      empty();
    }
    simulation.RunFor(2s);
    site.clone->sender().RequestCopy();
    simulation.RunFor(20s);
  }

  Simulation simulation{{.siblings = false, .wal_bytes_per_second = 10'000, .clone = true}};
};

TEST_F(ForgottenCloneScenarioTest, OneMirrorThatRemembersKeepsEveryNodeFromTheClone) {
  Run(1);
  EXPECT_EQ(simulation.world.violation, "");
  EXPECT_FALSE(simulation.site.mirrors[0]->current());
}

TEST_F(ForgottenCloneScenarioTest, WhereNoNodeRemembersItIsThePlantAndTheCheckerSaysSo) {
  Run(2);
  EXPECT_TRUE(simulation.world.excused) << simulation.world.violation;
}

class CloneWithMemoryScenarioTest : public ::testing::Test {
 protected:
  CloneWithMemoryScenarioTest() { spdlog::set_level(spdlog::level::off); }

  void Run(bool original_silent) {
    Site& site = simulation.site;
    ASSERT_TRUE(simulation.RunUntil([&] { return simulation.CaughtUp(); }, 1min));
    if (original_silent) site.sender.Kill(1h);
    simulation.RunFor(1s);
    site.clone.emplace(simulation.world, site.sender, site.fibre, site.receivers);
    simulation.RunFor(5s);
  }

  Simulation simulation{{.wal_bytes_per_second = 10'000, .clone = true, .clone_has_memory = true}};
};

TEST_F(CloneWithMemoryScenarioTest, BesideTheOriginalItIsNotFollowed) {
  Run(/*original_silent=*/false);
  EXPECT_EQ(simulation.world.violation, "");
}

TEST_F(CloneWithMemoryScenarioTest, InItsSilenceItPassesForARestartAndTheCheckerSaysSo) {
  Run(/*original_silent=*/true);
  EXPECT_TRUE(simulation.world.excused) << simulation.world.violation;
}

// As these seeds were when they found their bugs.
Plan WithoutMaintenance(Plan plan) {
  plan.maintenance = Plan::Maintenance::kNone;
  plan.machines = false;
  return plan;
}

// Here it begins a second run after 10 ms, whose first beacon the checker once took for the original's.
TEST(PinnedScenarioTest, TheCheckerKnowsAClonesRunFromItsFirstBeacon) {
  spdlog::set_level(spdlog::level::off);
  Simulation simulation(WithoutMaintenance(Plan::FromSeed(21029233)));
  simulation.RunPlan();
  EXPECT_TRUE(simulation.world.plan.clone_has_memory);
  EXPECT_TRUE(simulation.world.excused) << simulation.world.violation;
}

// Every node loses its disk, hears the two for a second, and then only the clone.
TEST(PinnedScenarioTest, ACloneThatPassedForAnEchoDoesNotBecomeThePlantByOutlastingIt) {
  spdlog::set_level(spdlog::level::off);
  Simulation simulation(WithoutMaintenance(Plan::FromSeed(33001472, /*clones_percent=*/100)));
  simulation.RunPlan();
  EXPECT_TRUE(simulation.world.plan.clone_has_memory);
  EXPECT_EQ(simulation.world.violation, "");
}

// Every beacon of the original that comes beside the clone's was made before the clone began.
TEST(PinnedScenarioTest, ACloneThatStartsAfterTheOriginalsEndIsATakeoverHoweverLateThatIsHeard) {
  spdlog::set_level(spdlog::level::off);
  Simulation simulation(WithoutMaintenance(Plan::FromSeed(23032411, /*clones_percent=*/100)));
  simulation.RunPlan();
  EXPECT_TRUE(simulation.world.excused) << simulation.world.violation;
}

}  // namespace
}  // namespace pgdiode::sim
