// Cuts around a flood that is twice the size of the spools, under the same checkers as the seeds.
#include <gtest/gtest.h>

#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

constexpr uint64_t kQuota = 8 << 20;

// The spools are sized for an outage of about 20 s. No WAL packs.
class FloodScenarioTest : public ::testing::TestWithParam<int> {
 protected:
  void Begin(bool spare = false) {
    spdlog::set_level(spdlog::level::off);
    Plan plan{.seed = static_cast<uint64_t>(GetParam()),
              .link = {.seed = static_cast<uint64_t>(GetParam()), .rate_mbit = 16},
              .receivers = 1,
              .mirrors = 1,
              .sender_quota = kQuota,
              .receiver_quota = kQuota,
              .wal_bytes_per_second = 110e3,
              .noise = 1};
    plan.layout.segment_bytes = 256 << 10;
    plan.spare = spare;
    simulation.emplace(plan);
    Run(90s);
  }

  void Run(Duration time) {
    simulation->RunUntil([&] { return Halted(); }, time);
  }
  void Flood() {
    simulation->world.plant.Fill(2 * kQuota, 8000, 1);
    simulation->world.PlantChanged();
  }
  void Cut(Duration time) {
    simulation->site.fibre.cut_until = simulation->world.now() + time;
    Run(time);
  }
  static Duration Moment() { return GetParam() * 1s; }
  const Health& health() const { return simulation->site.mirrors[0]->current()->health; }
  bool Halted() const { return simulation->site.mirrors[0]->current() && health().state == State::kHalted; }
  SenderHost& Working() {
    Site& site = simulation->site;
    return site.spare && site.spare->role() == Duty::Role::kWorking ? *site.spare : site.sender;
  }

  // The plant is then rid of that WAL too.
  void ExpectToHealWithNoHalt() {
    const FakePlant& plant = simulation->world.plant;
    const Lsn end = plant.flushed();
    const auto healed = [&] { return simulation->site.mirrors[0]->Visible()->lsn >= end; };
    EXPECT_TRUE(simulation->RunUntil([&] { return healed() || Halted(); }, 3min));
    EXPECT_FALSE(Halted()) << health().reason;
    const auto released = [&] {
      return std::min(plant.repair_slot(0).value_or(end), plant.repair_slot(1).value_or(end)) >= end;
    };
    EXPECT_TRUE(simulation->RunUntil(released, 5min));
    EXPECT_EQ(simulation->world.violation, "");
  }

  std::optional<Simulation> simulation;
};

TEST_P(FloodScenarioTest, AFloodJustAfterACutEvictsNoneOfItsWal) {
  Begin();
  Cut(Moment());
  Flood();
  ExpectToHealWithNoHalt();
}

TEST_P(FloodScenarioTest, ASecondCutMayTakeTheFirstRound) {
  Begin();
  Flood();
  Cut(2s);
  Run(Moment());
  Cut(12s);
  ExpectToHealWithNoHalt();
}

TEST_P(FloodScenarioTest, WhatIsOwedOutlivesAPowerCut) {
  Begin();
  Cut(8s);
  Flood();
  Run(Moment());
  Working().CutPower(1s);
  ExpectToHealWithNoHalt();
}

TEST_P(FloodScenarioTest, WhatIsOwedOutlivesATakeover) {
  Begin(/*spare=*/true);
  Cut(8s);
  Flood();
  Run(Moment());
  Working().Kill(GetParam() % 2 == 0 ? 10s : 20s);
  ExpectToHealWithNoHalt();
}

INSTANTIATE_TEST_SUITE_P(AtSecond, FloodScenarioTest, ::testing::Values(3, 10, 17));

}  // namespace
}  // namespace pgdiode::sim
