// A link that carries the log, but not its repair.
#include <gmock/gmock.h>

#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

TEST(ThinLinkScenarioTest, TheCorporateSideHearsThatRepairFallsBehindUntilItHasCaughtUp) {
  spdlog::set_level(spdlog::level::off);
  Simulation simulation(
      {.link = {.rate_mbit = 2}, .receivers = 1, .mirrors = 1, .wal_bytes_per_second = 110e3, .noise = 1});
  const auto warned = [&] {
    const ReceiverHost& host = *simulation.site.receivers[0];
    const auto heard = host.up() ? host.receiver()->beacon() : std::nullopt;
    return heard && heard->beacon.trouble.find("repair: it falls behind the log") != std::string::npos;
  };
  EXPECT_FALSE(simulation.RunUntil(warned, 30s));
  EXPECT_TRUE(simulation.RunUntil(warned, 60s));
  simulation.workload.bytes_per_second = 200;
  EXPECT_TRUE(simulation.RunUntil([&] { return !warned(); }, 3min));
  EXPECT_EQ(simulation.world.violation, "");
}

}  // namespace
}  // namespace pgdiode::sim
