#include "sender/repair_schedule.h"

#include <gmock/gmock.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

class RepairScheduleTest : public ::testing::Test {
 protected:
  static SymbolRange Range(uint32_t segment, uint32_t first = 0) {
    return {{1, segment}, first, 10, kMinSymbolSize};
  }
  std::optional<SymbolRange> Visit(Instant now) {
    const auto range = schedule.Begin(now);
    if (range) schedule.End(*range);
    return range;
  }

  RepairSchedule schedule;
};

TEST_F(RepairScheduleTest, VisitsThatStartLateBeginWithTheYoungest) {
  for (uint32_t segment = 0; segment < 3; ++segment) schedule.Add(Range(segment), kStart + segment * 10s);
  schedule.Start(kStart + 25s);
  for (const uint32_t segment : {2, 1, 0}) EXPECT_EQ(Visit(kStart + 26s), Range(segment));
  EXPECT_EQ(schedule.due(), kStart + 32s);
}

TEST_F(RepairScheduleTest, HastenedVisitsBeginWithTheOldest) {
  schedule.Add(Range(0), kStart, kStart + 8s);
  schedule.Add(Range(1), kStart + 10s, kStart + 11s);
  for (const uint32_t segment : {1, 0}) schedule.Hasten({1, segment}, 10s);
  for (const uint32_t segment : {0, 1}) EXPECT_EQ(Visit(kStart + 30s), Range(segment));
}

TEST_F(RepairScheduleTest, AVisitCanPassOverThoseThatAreHastened) {
  for (const uint32_t segment : {0, 1}) schedule.Add(Range(segment), kStart + segment * 10s);
  schedule.Hasten({1, 0}, 10s);
  EXPECT_EQ(schedule.due(RepairSchedule::kUnexpedited), kStart + 11s);
  EXPECT_EQ(schedule.Begin(kStart + 11s, RepairSchedule::kUnexpedited), Range(1));
  EXPECT_EQ(schedule.due(), RepairSchedule::kExpedited);
}

TEST_F(RepairScheduleTest, AgesDouble) {
  schedule.Add(Range(0), kStart);
  for (Duration age = 1s; age < 100h; age *= 2) {
    EXPECT_EQ(schedule.due(), kStart + age);
    EXPECT_EQ(Visit(kStart + age - 1ms), std::nullopt);
    EXPECT_FALSE(schedule.RepairedAt({1, 0}, age));
    EXPECT_EQ(Visit(kStart + age), Range(0));
    EXPECT_TRUE(schedule.RepairedAt({1, 0}, age));
  }
}

TEST_F(RepairScheduleTest, AnOpenSegmentIsRepairedSoonAndEndsAsOneRange) {
  constexpr uint32_t kFrames = 300;
  std::vector<std::vector<Duration>> ages(kFrames);
  SymbolRange last;
  for (uint32_t tick = 0; tick < 10 * kFrames; ++tick) {
    const Instant now = kStart + tick * 100ms;
    if (tick < kFrames) schedule.Add(Range(0, 10 * tick), now);
    while (const auto range = Visit(now)) {
      last = *range;
      for (uint32_t frame = last.first / 10; frame < last.end() / 10; ++frame)
        ages[frame].push_back((tick - frame) * 100ms);
    }
  }
  EXPECT_EQ(last.count, 10 * kFrames);
  for (const std::vector<Duration>& visits : ages) {
    ASSERT_LE(visits.at(0), 2s);
    ASSERT_LE(visits.size(), 16);
    for (size_t i = 1; i < visits.size(); ++i) ASSERT_LE(visits[i], 3 * visits[i - 1]);
  }
}

TEST_F(RepairScheduleTest, OnABusyLinkNoRangeStarves) {
  schedule.Add(Range(0), kStart - 200s, kStart - 100s);
  for (uint32_t second = 0; second < 1000; ++second) {
    schedule.Add(Range(1 + second), kStart + second * 1s);
    // Each range would like ten visits, and there is room for four.
    for (int visit = 0; visit < 4; ++visit) Visit(kStart + second * 1s);
  }
  EXPECT_TRUE(schedule.RepairedAt({1, 0}, 200s));
  EXPECT_TRUE(schedule.RepairedAt({1, 500}, 1s));
}

TEST_F(RepairScheduleTest, RangesThatGetNoVisitStillMergeIntoSegments) {
  for (uint32_t second = 0; second < 100; ++second)
    schedule.Add(Range(second / 10, second % 10 * 10), kStart + second * 1s);
  EXPECT_EQ(schedule.due(), kStart + 9s + 1s);  // When the first segment's last frame is a second old.
}

TEST_F(RepairScheduleTest, AnExpeditedSegmentGoesFirstOnce) {
  schedule.Add(Range(0), kStart - 1h, kStart);
  schedule.Add(Range(1), kStart - 1h);
  schedule.Expedite({1, 0});
  EXPECT_EQ(Visit(kStart), Range(0));
  EXPECT_EQ(Visit(kStart), Range(1));
  EXPECT_EQ(Visit(kStart), std::nullopt);
}

TEST_F(RepairScheduleTest, ASegmentForgottenDuringAVisitStaysForgotten) {
  schedule.Add(Range(0), kStart);
  ASSERT_EQ(schedule.Begin(kStart + 1s), Range(0));
  EXPECT_EQ(schedule.Begin(kStart + 1h), std::nullopt);
  schedule.Forget({1, 0});
  EXPECT_EQ(schedule.End(Range(0)), std::nullopt);
  EXPECT_EQ(schedule.due(), Instant::max());
}

}  // namespace
}  // namespace pgdiode
