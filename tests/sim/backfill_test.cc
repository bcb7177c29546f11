// A sender that loses its disk at a failover, and returns long after it.
#include <gtest/gtest.h>

#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

constexpr uint64_t kOldWal = 3 << 20;  // 48 WAL segments, and 3 s of the link.

class BackfillScenarioTest : public ::testing::Test {
 protected:
  BackfillScenarioTest() { spdlog::set_level(spdlog::level::off); }

  // Returns once the new sender is up.
  void FailOver(uint64_t seed, uint64_t sender_quota) {
    Plan plan{.seed = seed,
              .link = {.seed = seed, .rate_mbit = 8, .max_payload = kMinSymbolSize + kPacketOverhead},
              .receivers = 1,
              .mirrors = 1,
              .sender_quota = sender_quota,
              .wal_bytes_per_second = 10e3};
    plan.layout.segment_bytes = 64 << 10;
    simulation.emplace(plan);
    const auto empty_disk = sender().SnapshotDisk();
    ASSERT_TRUE(simulation->RunUntil([&] { return simulation->CaughtUp(); }, 2min));
    sender().Kill(1h);
    empty_disk();
    FakePlant& plant = world().plant;
    plant.Failover(plant.flushed());
    world().truth.upset = true;
    plant.KeepAllWal();
    plant.Fill(kOldWal, 8000, 1);
    plant.Checkpoint();
    world().PlantChanged();
    sender().Mend();
    ASSERT_TRUE(simulation->RunUntil([&] { return sender().up(); }, 1s));
  }

  void ExpectToHealWithNoHalt() {
    const auto& mirror = *simulation->site.mirrors[0];
    const auto halted = [&] { return mirror.current()->health.state == State::kHalted; };
    EXPECT_TRUE(simulation->RunUntil([&] { return simulation->CaughtUp() || halted(); }, 3min));
    EXPECT_FALSE(halted()) << mirror.current()->health.reason;
    EXPECT_TRUE(
        simulation->RunUntil([&] { return sender().up() && !sender().sender()->ledger().backfill; }, 3min));
    EXPECT_EQ(world().violation, "");
  }

  World& world() { return simulation->world; }
  SenderHost& sender() { return simulation->site.sender; }

  std::optional<Simulation> simulation;
};

TEST_F(BackfillScenarioTest, TheLiveLogGoesFirstAndTheMirrorWaitsForTheRest) {
  FailOver(1, 1 << 30);
  const Spool& spool = simulation->site.receivers[0]->receiver()->spool();
  const auto held = [&] { return HeldLog(spool.Runs(), world().plan.layout.system_id); };
  simulation->RunFor(500ms);
  const Lsn commit = world().plant.Commit();
  world().PlantChanged();
  EXPECT_TRUE(simulation->RunUntil([&] { return Holds(held(), commit - 1); }, 1s));
  EXPECT_FALSE(Holds(held(), commit - kOldWal / 4));
  ExpectToHealWithNoHalt();
}

TEST_F(BackfillScenarioTest, ItGoesOnAfterAnyInterruptionThoughItIsLargerThanTheSpool) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    FailOver(seed, kOldWal / 2);
    simulation->RunFor(UpTo(world().dice, 20s));
    if (seed % 3 == 0) sender().CutPower(1s);
    if (seed % 3 == 1) world().plant.DropConnections();
    if (seed % 3 == 2) simulation->site.fibre.cut_until = world().now() + 1s;
    ExpectToHealWithNoHalt();
  }
}

}  // namespace
}  // namespace pgdiode::sim
