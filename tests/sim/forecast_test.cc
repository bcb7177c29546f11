// Holds `pgdiode plan` to what the real sender, receiver and mirror do.
#include "ops/commission/forecast.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sender/link_limits.h"
#include "tests/sim/outage.h"
#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

// The simulator's log is noise here.
Demand Noise(double bytes_per_second) {
  return {.wal_bytes_per_second = bytes_per_second, .packing = 1, .checkpoint_seconds = 0};
}

// Sorted, of commits that come every 5 ms for a minute, once the planner has settled.
std::vector<Duration> Lags(const Plan& plan, double bytes_per_second) {
  Simulation simulation(plan);
  World& world = simulation.world;
  simulation.RunUntil([&] { return simulation.CaughtUp(); }, 10min);
  const Instant settled = world.now() + 20s;
  std::deque<std::pair<Instant, Lsn>> commits;
  Tasks load(world.scheduler, world.outside);
  load.Start([&] {
    const Lsn from = world.plant.flushed();
    const Lsn to = world.plant.Fill(static_cast<uint64_t>(bytes_per_second / 200), 8000, 1);
    world.PlantChanged();
    if (world.now() >= settled) commits.emplace_back(world.now(), to);
    return world.now() + FromSeconds(static_cast<double>(to - from) / bytes_per_second);
  });
  std::vector<Duration> lags;
  while (world.now() < settled + 1min && world.violation.empty()) {
    simulation.RunFor(5ms);
    const auto shown = simulation.site.mirrors[0]->Visible();
    for (; shown && !commits.empty() && commits.front().second <= shown->lsn; commits.pop_front())
      lags.push_back(world.now() - commits.front().first);
  }
  EXPECT_EQ(world.violation, "");
  std::ranges::sort(lags);
  return lags;
}

TEST(ForecastInTheSimulator, LagIsAsForecast) {
  spdlog::set_level(spdlog::level::off);
  for (const double mbit : {100, 33, 20}) {
    SCOPED_TRACE(mbit);
    const Plan plan{.link = {.rate_mbit = mbit}, .receivers = 1, .mirrors = 1};
    const LagForecast forecast = ForecastLag(Noise(1e6), plan.Budget()).value();
    const std::vector<Duration> lags = Lags(plan, 1e6);
    const auto near = [&](size_t percentile, Duration expected) {
      EXPECT_NEAR(Seconds(lags.at(lags.size() * percentile / 100)), Seconds(expected),
                  0.06 + 0.2 * Seconds(expected));
    };
    near(50, forecast.usual);
    near(99, forecast.in_burst);
  }
}

TEST(ForecastInTheSimulator, OutagesHealAsForecastOnSpoolsOfTheSizeGiven) {
  spdlog::set_level(spdlog::level::off);
  for (const auto& [mbit, length] : {std::pair{800.0, 20s}, {800, 600s}, {360, 60s}, {120, 60s}}) {
    SCOPED_TRACE(fmt::format("{} s on {} Mbit/s", length / 1s, mbit));
    Outage outage{.length = length, .link_mbit = mbit, .megabytes = 100, .give_up_after = 2.5, .history = 3};
    Demand demand = Noise(outage.log_mb_per_s * 1e6);
    demand.outage = length;
    const auto quota = static_cast<double>(ForecastDisks(demand, {mbit * kMbit}).sender_quota);
    outage.sender_keeps = outage.receiver_keeps = quota / (demand.wal_bytes_per_second * Seconds(length));
    const Outage::Measured run = outage.Run();
    const auto forecast = ForecastHealing(demand, {mbit * kMbit}, length);
    ASSERT_EQ(run.healed.has_value(), forecast.has_value());
    if (!forecast) continue;
    EXPECT_LE(*run.healed, forecast->hole_closed);
    EXPECT_GE(*run.healed, forecast->hole_closed / 5);  // A slowed run can afford more plain visits.
  }
}

}  // namespace
}  // namespace pgdiode::sim
