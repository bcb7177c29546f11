// A history that the plant has left goes on beside it, or is hidden in a gap. Each seed draws the site and
// the times.
#include <gtest/gtest.h>

#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

class LeftHistoryScenarioTest : public ::testing::TestWithParam<int> {
 protected:
  LeftHistoryScenarioTest() { spdlog::set_level(spdlog::level::off); }

  void Start(Plan plan) {
    plan.seed = plan.link.seed = GetParam();
    plan.receivers = 1 + dice.Below(2);
    plan.mirrors = 1 + dice.Below(2);
    plan.layout = FakePlant::kSmallLayout;
    plan.wal_bytes_per_second = OneOf(dice, {500.0, 20e3});
    simulation.emplace(plan);
    ASSERT_TRUE(simulation->RunUntil([&] { return simulation->CaughtUp(); }, 2min));
    simulation->RunFor(1s + UpTo(dice, 3s));
  }
  void TearDown() override {
    simulation->Heal();
    EXPECT_EQ(world().violation, "");
  }

  World& world() { return simulation->world; }
  SenderHost& sender() { return simulation->site.sender; }
  ModelServers& servers() { return *sender().servers; }
  void Promote() { servers().Promote(world().plant.flushed() - OneOf(dice, {0, 0, 300})); }
  void FailOver() {
    world().plant.Stop();
    simulation->RunFor(UpTo(dice, 2s));
    Promote();
  }

  Dice dice{static_cast<uint64_t>(GetParam()), 20};
  std::optional<Simulation> simulation;
};

TEST_P(LeftHistoryScenarioTest, TheOldPrimaryRunsOn) {
  Start({.lists_standby = true});
  Promote();
  simulation->RunFor(6s + UpTo(dice, 20s));
  servers().deposed().Stop();
}

TEST_P(LeftHistoryScenarioTest, TheOldPrimaryComesBackBeforeTheSender) {
  Start({.lists_standby = true});
  sender().Kill(3s);
  FailOver();
  servers().deposed().Start();
  simulation->RunFor(8s + UpTo(dice, 20s));
  servers().deposed().Stop();
}

TEST_P(LeftHistoryScenarioTest, TheOldPrimaryComesBackAndThePlantRestarts) {
  Start({.lists_standby = true});
  FailOver();
  simulation->Heal();
  servers().deposed().Start();
  simulation->RunFor(UpTo(dice, 5s));
  world().plant.Stop();
  if (dice.Percent(50)) sender().Kill(UpTo(dice, 1s));
  simulation->RunFor(2s + UpTo(dice, 20s));
  world().plant.Start();
  world().PlantChanged();
  simulation->RunFor(5s);
}

TEST_P(LeftHistoryScenarioTest, ThePlantIsRestoredInsideAGap) {
  Start({.skips_gaps = true});
  FakePlant& plant = world().plant;
  const FakePlant::Image image = plant.Snapshot();
  const auto restore_sender = sender().SnapshotDisk();
  simulation->RunFor(2s + UpTo(dice, 3s));
  sender().Kill(1s + UpTo(dice, 3s));
  if (dice.Percent(50)) restore_sender();
  plant.Restore(image);
  plant.DropSlot();
  plant.Fill(uint64_t{6} * plant.layout().segment_bytes);
  plant.Checkpoint();
  world().truth.upset = true;
  world().PlantChanged();
  simulation->RunFor(30s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeftHistoryScenarioTest, ::testing::Range(0, 20));

}  // namespace
}  // namespace pgdiode::sim
