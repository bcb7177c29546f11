// tests/sim/forecast_test.cc holds the forecast to the simulator.
#include "ops/commission/forecast.h"

#include <gmock/gmock.h>

#include "ops/commission/forecast_report.h"
#include "sender/link_limits.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;

const Demand kPeak{.wal_bytes_per_second = 50e6};

TEST(Forecast, ALongWeekendHealsOnAnyLinkWithRoomForBlends) {
  Demand demand = kPeak;
  demand.outage = 72h;
  for (const auto& [repair, least] : LeastRates(demand, {})) {
    if (repair >= Repair::kShared) {
      EXPECT_GE(ForecastDisks(demand, {.bytes_per_second = least}).longest_outage + 1ms, 72h) << least;
    }
  }
}

TEST(Forecast, ASpoolOfTheSizeGivenHealsTheOutageThatWasAskedFor) {
  for (const Duration outage : {Duration(0s), Duration(90s), Duration(8h), Duration(48h)}) {
    Demand demand = kPeak;
    demand.outage = outage;
    const DiskForecast disks = ForecastDisks(demand, {});
    EXPECT_GE(disks.longest_outage + 1ms, outage);
    EXPECT_GT(static_cast<double>(disks.sender_quota), 50e6 / 7 * Seconds(outage));
    EXPECT_GE(disks.receiver_quota, disks.sender_quota);
    demand.sender_quota = disks.sender_quota / 2;
    EXPECT_LT(ForecastDisks(demand, {}).longest_outage, disks.longest_outage);
  }
}

TEST(Forecast, EachRateThatItNamesIsEnough) {
  const auto rates = LeastRates(kPeak, {});
  ASSERT_EQ(rates.size(), 3);
  for (const auto& [level, rate] : rates) {
    for (const double factor : {1.0, 1.3, 2.0}) EXPECT_GE(ForecastRepair(kPeak, {rate * factor}), level);
    EXPECT_LT(ForecastRepair(kPeak, {rate / 1.05}), level);
  }
}

// The planner may overspend for some seconds on a link that does keep up.
TEST(Forecast, NoLinkIsTooSlowIfASlowerOneIsNot) {
  for (int mbit = 95; mbit < 130; ++mbit) EXPECT_TRUE(ForecastLag(kPeak, {mbit * kMbit})) << mbit;
}

TEST(Forecast, ALinkThatIsTooSlowIsCalledSo) {
  const std::string report = ForecastReport(kPeak, {60 * kMbit});
  EXPECT_THAT(report, HasSubstr("the link cannot carry this log"));
  EXPECT_THAT(report, HasSubstr("an outage may not heal"));
}

TEST(Forecast, ASharedFibreIsJudgedByAllItsLogs) {
  Demand busiest{.wal_bytes_per_second = 15.4e6};
  EXPECT_THAT(ForecastReport(busiest, {150 * kMbit}), HasSubstr("Longest that heals"));
  for (int rank = 2; rank <= 14; ++rank) busiest.beside.push_back(busiest.wal_bytes_per_second / rank);
  EXPECT_THAT(ForecastReport(busiest, {150 * kMbit}), HasSubstr("an outage may not heal"));
  // The manual's six times their packed WAL.
  EXPECT_LE(LeastRates(busiest, {}).at(Repair::kShared), 344 * kMbit);
  EXPECT_EQ(ForecastRepair(busiest, {800 * kMbit}), Repair::kAmple);
}

TEST(Forecast, AVaultHoldsItsWindowAndAllWalSinceTheNewestCopy) {
  Demand demand{.wal_bytes_per_second = 7e6, .database_bytes = 1e11, .past = 35 * 24h};
  EXPECT_DOUBLE_EQ(ForecastVault(demand).wal_bytes, 35 * 86400e6);
  EXPECT_THAT(ForecastReport(demand, {}), HasSubstr("with 8 base copies"));
  demand.readings_per_second = 7400;
  EXPECT_THAT(ForecastReport(demand, {}), ::testing::ContainsRegex("A year +1.4 TB"));
  demand.copy_interval = 70 * 24h;
  EXPECT_DOUBLE_EQ(ForecastVault(demand).wal_bytes, 70 * 86400e6);
}

TEST(Forecast, TheEndsOfEveryRangeGiveAnAnswer) {
  for (const double wal : {1e3, 2e9}) {
    for (const LinkBudget& link : {LinkBudget{kLeastMbit * kMbit, 0, 0s, kMostPayload},
                                   LinkBudget{kMostMbit * kMbit, kMostLoss, kLongestBurst, kLeastPayload}}) {
      const std::string report = ForecastReport({.wal_bytes_per_second = wal, .outage = 168h}, link);
      EXPECT_THAT(report, HasSubstr("To keep up"));
      EXPECT_THAT(report, testing::Not(testing::ContainsRegex("nan|inf| -[0-9]")));
    }
  }
}

}  // namespace
}  // namespace pgdiode
