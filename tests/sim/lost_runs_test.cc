// The sender's disk loses a run while the fibre is cut, and another run has WAL at the same positions.
#include <gmock/gmock.h>

#include "link/spool/backfill_run.h"
#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

using ::testing::HasSubstr;

// The sender sends no copy unasked.
class LostRunTest : public ::testing::Test {
 protected:
  static Plan SmallPlan() {
    spdlog::set_level(spdlog::level::off);
    Plan plan{.receivers = 1, .mirrors = 1, .wal_bytes_per_second = 1000};
    plan.layout.segment_bytes = 64 << 10;
    return plan;
  }

  void Write(uint64_t bytes) {
    world.plant.Fill(bytes);
    world.PlantChanged();
  }

  // While the sender is down, so that its next start knows of no damage.
  void LoseTheLiveRun() {
    const std::string run = FormatRun(sender.sender()->yard().board.Get().log_run);
    sender.Kill(1s);
    const Path spool = Path(Host::kDataDir) / "spool";
    const std::vector<std::string> names = sender.disk().List(spool).value();
    for (const std::string& name : names) {
      if (name.starts_with(run)) CHECK(sender.disk().Remove(spool / name));
    }
    sender.disk_misreads = true;
  }

  bool Halts() {
    return simulation.RunUntil(
        [&] { return mirror.current() && mirror.current()->health.state == State::kHalted; }, 2min);
  }

  Simulation simulation{SmallPlan()};
  World& world = simulation.world;
  SenderHost& sender = simulation.site.sender;
  MirrorHost& mirror = *simulation.site.mirrors[0];
  Instant& cut_until = simulation.site.fibre.cut_until;
};

TEST_F(LostRunTest, TheOperatorAsksForACopyThoughABackfillHoldsTheWalOfItsLostRun) {
  cut_until = world.now() + 6s;
  ASSERT_TRUE(
      simulation.RunUntil([&] { return sender.up() && sender.sender()->ledger().last_copy != 0; }, 4s));
  simulation.RunFor(1s);
  LoseTheLiveRun();
  ASSERT_TRUE(Halts()) << world.violation;
  const Lsn tip = mirror.current()->log.tip.point.lsn;
  const auto backfilled = [&] {
    return std::ranges::any_of(
        simulation.site.receivers[0]->receiver()->spool().Runs(),
        [&](const RunSummary& run) { return IsBackfillRun(run.run) && Holds(run.held, tip); });
  };
  ASSERT_TRUE(simulation.RunUntil(backfilled, 1min));
  simulation.Heal();
  EXPECT_EQ(world.violation, "");
}

TEST_F(LostRunTest, TheCheckerKnowsOfRotFromBeforeTheSendersStart) {
  ASSERT_TRUE(simulation.RunUntil([&] { return simulation.CaughtUp(); }, 2min));
  const FakePlant::Image image = world.plant.Snapshot();
  Write(2 << 20);
  ASSERT_TRUE(simulation.RunUntil([&] { return simulation.CaughtUp(); }, 2min));
  world.truth.upset = true;
  world.plant.Restore(image);
  world.PlantChanged();
  simulation.Heal();

  // Until the slot has let go of that WAL.
  cut_until = world.now() + 30s;
  Write(512 << 10);
  simulation.RunFor(25s);
  LoseTheLiveRun();
  ASSERT_TRUE(Halts()) << world.violation;
  simulation.RunFor(10s);
  EXPECT_THAT(mirror.current()->health.reason, HasSubstr("They hold another history there"));
  simulation.Heal();
  EXPECT_EQ(world.violation, "");
}

}  // namespace
}  // namespace pgdiode::sim
