#include "pagestore/scrub_plan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace pgdiode {
namespace {

// A terabyte in 1,000 files, on clocks of the test's own.
class ScrubPlanTest : public testing::Test {
 protected:
  ScrubPlanTest() {
    for (int i = 0; i < 1000; ++i) files_[fmt::format("base/1/{}", 1000 + i)] = {.bytes = 1'000'000'000};
  }

  void Run(ScrubPlan& plan, Duration time, bool backlog = false) {
    for (const Instant end = now_ + time; now_ < end; now_ += 1s, wall_ += 1s) {
      plan.Tend(wall_, files_);
      const std::string* path = plan.Next(now_);
      if (path == nullptr) continue;
      reads_[*path].push_back(now_);
      plan.Spend(now_, files_.at(*path).bytes, backlog);
      plan.FinishFile(wall_);
    }
  }

  FileStamps files_;
  CheckNotes notes_;
  Instant now_ = Instant() + 1h;
  WallTime wall_ = WallTime() + 1000h;
  std::map<std::string, std::vector<Instant>> reads_;
};

TEST_F(ScrubPlanTest, ReadsEachFileWithinThePeriodAtAnEvenRate) {
  ScrubPlan plan(24h, notes_);
  Run(plan, 1h);
  EXPECT_NEAR(reads_.size(), 125, 2);  // 35 MB/s.
  EXPECT_FALSE(notes_.scrub_ended);
  Run(plan, 71h);
  ASSERT_EQ(reads_.size(), files_.size());
  for (const auto& [path, times] : reads_) {
    ASSERT_EQ(times.size(), 6);
    for (size_t i = 1; i < times.size(); ++i) EXPECT_LT(times[i] - times[i - 1], 13h);
  }
  EXPECT_LT(wall_ - notes_.scrub_ended.value(), 5h);
}

TEST_F(ScrubPlanTest, GoesOnAfterEachRestart) {
  for (int start = 0; start < 9; ++start) {
    notes_ = CheckNotes::Parse(notes_.Encode()).value();
    ScrubPlan plan(24h, notes_);
    Run(plan, 1h);
  }
  EXPECT_TRUE(notes_.scrub_ended);
  ASSERT_EQ(reads_.size(), files_.size());
  for (const auto& [path, times] : reads_) EXPECT_EQ(times.size(), 1) << path;
}

TEST_F(ScrubPlanTest, GivesWayToABacklogAndMakesUpForIt) {
  ScrubPlan plan(24h, notes_);
  Run(plan, 2h, /*backlog=*/true);
  EXPECT_NEAR(reads_.size(), 250 / 4.0, 2);
  Run(plan, 6h + 1min);
  EXPECT_TRUE(notes_.scrub_ended);
}

TEST_F(ScrubPlanTest, IsLateOnlyOnceItCannotEndBeforeTheNextPass) {
  for (const Duration backlog : {7h + 50min, 8h + 10min}) {
    notes_ = {};
    ScrubPlan plan(24h, notes_);
    Run(plan, backlog, /*backlog=*/true);
    const bool late = plan.late();
    EXPECT_EQ(late, backlog > 8h);
    Run(plan, 12h - backlog);
    EXPECT_EQ(notes_.scrub_ended.has_value(), !late);
    Run(plan, 1h);
    EXPECT_FALSE(plan.late());
  }
}

TEST_F(ScrubPlanTest, AClockThatIsSetBackDoesNotPutItOff) {
  notes_.scrub_began = notes_.scrub_ended = wall_ + 500h;
  ScrubPlan plan(24h, notes_);
  Run(plan, 9h);
  EXPECT_EQ(reads_.size(), files_.size());
}

}  // namespace
}  // namespace pgdiode
