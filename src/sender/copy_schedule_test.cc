#include "sender/copy_schedule.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// The hours in which copies of 1,000 bytes begin, after a first one that ended at hour 5. Each takes 5 hours.
std::vector<int> Starts(const CopySchedule& schedule, int days, uint64_t wal_per_day, bool repairable) {
  Ledger ledger{.last_copy_clock = 5h, .copies = {.needed_at = 1s, .whole_bytes = 1000}};
  std::vector<int> hours;
  for (int hour = 5; hour < 24 * days; ++hour) {
    ledger.clock = hour * 1h;
    const Lsn flushed = wal_per_day * hour / 24;
    if (!schedule.Due(ledger, flushed, repairable, WallTime(hour * 1h))) continue;
    hours.push_back(hour);
    ledger.copies.whole_start = flushed;
    ledger.last_copy_clock = (hour += 5) * 1h;
  }
  return hours;
}

TEST(CopyScheduleTest, ACopyPaysOnceTheWalOutweighsItAndAtMostDaily) {
  EXPECT_THAT(Starts({}, 60, 40, true), ElementsAre(600, 1200));
  EXPECT_THAT(Starts({}, 3, 100'000, true), ElementsAre(29, 58));
}

TEST(CopyScheduleTest, ItWaitsForTheChosenHours) {
  EXPECT_THAT(Starts({.from_hour = 3, .until_hour = 6}, 30, 40, true), ElementsAre(603));
  EXPECT_THAT(Starts({.from_hour = 22, .until_hour = 2}, 2, 100'000, true), ElementsAre(46));
}

TEST(CopyScheduleTest, AFirstCopyThatCannotBeRepairedIsRepeatedAtGrowingAges) {
  EXPECT_THAT(Starts({}, 100, 0, false), ElementsAre(20, 100, 420, 1145, 1870));
}

TEST(CopyScheduleTest, AQuietPlantSendsACopyEveryThirtyDaysInTheChosenHours) {
  EXPECT_THAT(Starts({}, 70, 0, true), ElementsAre(725, 1450));
  EXPECT_THAT(Starts({.from_hour = 22, .until_hour = 2}, 40, 0, true), ElementsAre(742));
}

TEST(CopyScheduleTest, APatchInTheSpoolDoesNotStandInForAWholeCopy) {
  Ledger ledger{.clock = 20h, .last_copy_clock = 5h, .copies = {.needed_at = 1s}};
  EXPECT_FALSE(CopySchedule().Due(ledger, 0, /*repairable=*/true, {}));
  ledger.copies.patch_since = 1000;
  EXPECT_TRUE(CopySchedule().Due(ledger, 0, /*repairable=*/true, {}));
}

TEST(CopyScheduleTest, APartnersCopyThatHasHadADayToArriveIsRepeatedOnlyInTheChosenHours) {
  const CopySchedule schedule{.from_hour = 3, .until_hour = 6};
  Ledger ledger{.clock = 1h, .last_copy = 7, .last_copy_clock = 1min, .copies = {.needed_at = 1s}};
  ledger.copies.whole_start = 1000;
  EXPECT_TRUE(schedule.Due(ledger, 0, false, WallTime(12h)));
  ledger.clock = 48h;
  EXPECT_FALSE(schedule.Due(ledger, 0, false, WallTime(12h)));
  EXPECT_TRUE(schedule.Due(ledger, 0, false, WallTime(4h)));
}

TEST(CopyScheduleTest, ACopyThatAPartnerStillRepairsIsRepeatedOnlyInTheChosenHours) {
  const CopySchedule schedule{.from_hour = 3, .until_hour = 6};
  Ledger ledger{.clock = 1h, .last_copy = 7, .last_copy_clock = 1min, .copies = {.needed_at = 1s}};
  ledger.copies.whole_start = 1000;
  EXPECT_FALSE(schedule.Due(ledger, 0, false, WallTime(12h), /*has_partner=*/true));
  EXPECT_TRUE(schedule.Due(ledger, 0, false, WallTime(4h), /*has_partner=*/true));
}

TEST(CopyScheduleTest, AnIntervalThatIsSetRulesAlone) {
  EXPECT_THAT(Starts({24h}, 3, 0, false), ElementsAre(29, 58));
  EXPECT_THAT(Starts({0s}, 100, 100'000, false), IsEmpty());
}

}  // namespace
}  // namespace pgdiode
