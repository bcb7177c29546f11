#include "base/allocator.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SpareMemoryScheduleTest : public testing::Test {
 protected:
  // Uses so many cores for so long, and asks four times a second. Returns the seconds of each return.
  std::vector<double> Work(double cores, Duration duration, std::uint64_t resident_mb = 100) {
    constexpr Duration kTick = 250ms;
    std::vector<double> due;
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += kTick;
      cpu_ += FromSeconds(cores * Seconds(kTick));
      const auto verdict = schedule_.Look(now_, cpu_, resident_mb * 1'000'000);
      if (verdict == SpareMemorySchedule::Verdict::kKeep) kept_.push_back(Seconds(now_ - kStart));
      if (verdict == SpareMemorySchedule::Verdict::kReturn) due.push_back(Seconds(now_ - kStart));
    }
    return due;
  }

  std::vector<double> kept_;  // The seconds at which it said to keep the memory.

 private:
  static constexpr Instant kStart{5h};
  Instant now_ = kStart;
  Duration cpu_ = 1h;
  SpareMemorySchedule schedule_{3s, now_, cpu_};
};

TEST_F(SpareMemoryScheduleTest, IsDueEachPeriodUnderALightLoad) {
  EXPECT_THAT(Work(0, 7s), ElementsAre(3, 6));
  EXPECT_THAT(Work(0.2, 7s), ElementsAre(9, 12));
  EXPECT_THAT(kept_, IsEmpty());
}

TEST_F(SpareMemoryScheduleTest, WaitsForTheFirstQuietPeriodAfterABurstOfWork) {
  EXPECT_THAT(Work(4, 10s), IsEmpty());
  EXPECT_THAT(Work(0.1, 9s), ElementsAre(15, 18));
  EXPECT_THAT(kept_, ElementsAre(3, 6, 9, 12));
}

TEST_F(SpareMemoryScheduleTest, IsDueEachMinuteIfTheWorkNeverLetsUp) {
  EXPECT_THAT(Work(0, 3s), ElementsAre(3));
  EXPECT_THAT(Work(0.3, 3min), ElementsAre(63, 123, 183));
}

TEST_F(SpareMemoryScheduleTest, IsDueEachPeriodWhileABusyProcessIsLarge) {
  EXPECT_THAT(Work(4, 7s, 350), ElementsAre(3, 6));
  EXPECT_THAT(kept_, IsEmpty());
  EXPECT_THAT(Work(4, 7s, 250), IsEmpty());
}

TEST(SpareMemoryScheduleOfManyTest, AllowsForTheHistoriansOwnState) {
  SpareMemorySchedule schedule(3s, Instant(), 0s, 200);
  EXPECT_EQ(schedule.Look(Instant(3s), 3s, 500'000'000), SpareMemorySchedule::Verdict::kKeep);
  EXPECT_EQ(schedule.Look(Instant(6s), 6s, 800'000'000), SpareMemorySchedule::Verdict::kReturn);
}

}  // namespace
}  // namespace pgdiode
