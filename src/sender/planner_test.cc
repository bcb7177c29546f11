#include "sender/planner.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr uint64_t kQuota = 1 << 30;

// The chance that fewer than `needed` of `sent` symbols arrive.
double FailureChance(uint32_t needed, uint32_t sent, double loss) {
  if (sent < needed) return 1;
  double chance = 0;
  double log_ways = 0;
  for (uint32_t arrived = 0; arrived < needed; ++arrived) {
    chance += std::exp(log_ways + arrived * std::log1p(-loss) + (sent - arrived) * std::log(loss));
    log_ways += std::log(sent - arrived) - std::log(arrived + 1);
  }
  return chance;
}

RC_GTEST_PROP(PlannerTest, WavesOutliveOneBurstAndRandomLossAtAnyLoad, ()) {
  const LinkBudget budget{.loss = *rc::gen::element(0.001, 0.02, 0.1, 0.3),
                          .burst = *rc::gen::element(0, 1, 300, 5000) * 1ms};
  Planner planner(budget, kQuota);
  const auto check = [&](uint32_t source, const Waves& waves) {
    const uint32_t left = waves.symbols() - (budget.burst > 0s ? waves.size : 0);
    RC_ASSERT(FailureChance(source, left, budget.loss) <= 1.000001e-6);  // 0.1 to the sixth is on the line.
    RC_ASSERT(waves.count == 1U || waves.gap > budget.burst);
  };
  planner.NoteFrame(*rc::gen::element<size_t>(0, 60e6, 120e6, 180e6, 240e6, 2000e6), kStart);
  for (uint32_t source = 1; source <= planner.limits().max_symbols; ++source) {
    for (const Waves& waves : {planner.Live(source, 0, 0s, kStart), planner.Cheapest(source)}) {
      check(source, waves);
      // Symbols that must add up to a frame are all different.
      RC_ASSERT((waves.whole ? waves.size : waves.symbols()) <= uint32_t{kMaxReedSolomonSymbols});
    }
  }
  check(kMaxSegmentSymbols, planner.Cheapest(kMaxSegmentSymbols));
}

// Frames that need `load` of the default link, before any protection against bursts.
void Carry(Planner& planner, double load, Duration time, Instant& now) {
  for (const Instant end = now + time; now < end; now += 10ms)
    planner.NoteFrame(static_cast<size_t>(load * 1e6), now);
}

TEST(PlannerTest, LoadTradesLagForBandwidthAndQuietTradesItBack) {
  Planner planner({}, kQuota);
  Instant now = kStart;
  const Waves quiet = planner.Live(100, 0, 0s, now);
  EXPECT_TRUE(quiet.whole);
  EXPECT_EQ(quiet.count, 3);
  EXPECT_EQ(planner.frame_interval(), 1ms);

  for (const auto& [load, waves] : {std::pair(0.45, 2), {0.62, 3}, {0.69, 4}, {0.75, 5}, {0.8, 6}}) {
    Carry(planner, load, 100s, now);
    EXPECT_EQ(planner.Live(100, 0, 0s, now).count, waves) << load;
    EXPECT_EQ(planner.frame_interval(), 50ms);
  }
  EXPECT_EQ(planner.Live(100, 0, 0s, now + 20s).symbols(), quiet.symbols());
}

TEST(PlannerTest, AFloodKeepsWholeWavesAndALongBacklogTakesTheCheapest) {
  Planner planner({}, kQuota);
  Instant now = kStart;
  Carry(planner, 0.1, 60s, now);
  Carry(planner, 0.7, 1s, now);
  EXPECT_TRUE(planner.Live(100, 1e6, 0s, now).whole);
  EXPECT_EQ(planner.Live(100, 1000e6, 0s, now).symbols(), planner.Cheapest(100).symbols());
}

TEST(PlannerTest, AFloodNeverGetsSlowerWavesOnABetterLink) {
  for (const double flood_bytes : {8e6, 16e6, 26e6}) {
    uint32_t most_parts = UINT32_MAX;
    for (int megabytes = 12; megabytes <= 100; ++megabytes) {
      const double rate = megabytes * 1e6;
      Planner planner({.bytes_per_second = rate}, kQuota);
      Instant now = kStart;
      Carry(planner, 0.08, 60s, now);
      planner.NoteFrame(static_cast<size_t>(flood_bytes), now);
      Carry(planner, 0.08, 500ms, now);
      const auto backlog = static_cast<uint64_t>(std::max(0.0, flood_bytes + 4e6 - rate / 2));
      const Waves waves = planner.Live(100, backlog, 0s, now);
      const uint32_t parts = waves.whole ? 1 : waves.count - 1;
      EXPECT_LE(parts, most_parts) << flood_bytes << " bytes at " << rate;
      most_parts = parts;
    }
  }
}

TEST(PlannerTest, AQueueThatLittleSlackWouldDrainSlowlyIsClearedByCheaperWaves) {
  Planner planner({}, kQuota);
  Instant now = kStart;
  Carry(planner, 0.62, 100s, now);
  EXPECT_EQ(planner.Live(100, 10e6, 0s, now).count, 3);
  EXPECT_EQ(planner.Live(100, 40e6, 0s, now).count, 3);  // It may be a flood's.
  Carry(planner, 0.62, 5s, now);
  const uint32_t draining = planner.Live(100, 40e6, 0s, now).count;
  EXPECT_GT(draining, 3);

  Carry(planner, 0.62, 2s, now);
  EXPECT_EQ(planner.Live(100, 10e6, 0s, now).count, draining);
  for (uint32_t waves = draining - 1; waves >= 3; --waves) {
    EXPECT_EQ(planner.Live(100, 0, 0s, now).count, waves);
    EXPECT_EQ(planner.Live(100, 0, 0s, now).count, waves);
    Carry(planner, 0.62, 2s, now);
  }
}

TEST(PlannerTest, LateSecondWavesShowAStepInLoadBeforeTheRateDoes) {
  Planner planner({}, kQuota);
  Instant now = kStart;
  Carry(planner, 0.62, 1s, now);
  EXPECT_TRUE(planner.Live(100, 0, 250ms, now).whole);
  EXPECT_FALSE(planner.Live(100, 0, 350ms, now).whole);
}

// Every later frame would wait for it.
TEST(PlannerTest, ASmallFrameTakesNoMoreWavesThanTheLargeOnesAroundIt) {
  Planner planner({}, kQuota);
  Instant now = kStart;
  Carry(planner, 0.62, 100s, now);
  for (uint32_t symbols = 1; symbols <= planner.limits().max_symbols; ++symbols)
    EXPECT_LE(planner.Live(symbols, 0, 0s, now).count, 3) << symbols;
}

TEST(PlannerTest, ASmallerShareOfTheLinkCountsAsAThinnerLink) {
  Planner planner({}, kQuota);
  Instant now = kStart;
  Carry(planner, 0.2, 100s, now);
  EXPECT_TRUE(planner.Live(100, 0, 0s, now).whole);
  planner.SetShare(33e6);
  EXPECT_FALSE(planner.Live(100, 0, 0s, now).whole);
}

TEST(PlannerTest, PacketsFitEveryPayloadThatCanBeConfigured) {
  for (const uint32_t payload : {702, 1000, 1469, 1472, 65'507}) {
    const uint32_t size = Planner({.max_payload = payload}, kQuota).limits().symbol_size;
    EXPECT_LE(size + kPacketOverhead, payload);
    EXPECT_TRUE((SymbolRange{{1, 0}, 0, 1, size}.Valid()));
  }
}

}  // namespace
}  // namespace pgdiode
