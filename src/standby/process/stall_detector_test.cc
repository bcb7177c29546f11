#include "standby/process/stall_detector.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

using Activity = StallDetector::Activity;
constexpr Duration kNever = 2h;

// How long the same picture takes to count as stuck.
Duration TimeToAlarm(StallDetector::Sample sample, Duration patience = 200ms, Duration step = 50ms) {
  StallDetector detector(patience);
  sample.streams = 1;
  for (Duration time{}; time < kNever; time += step) {
    if (detector.Observe(sample, Instant(1h) + time)) return time;
  }
  return kNever;
}

TEST(StallDetectorTest, IdlingOverAFlushedRecordIsStuckWithinTwoSeconds) {
  EXPECT_LT(TimeToAlarm({.activity = Activity::kWaitingForWal, .record_end = 9, .flushed = 9, .replayed = 5}),
            2s);
  EXPECT_LT(TimeToAlarm({.activity = Activity::kWaitingForWal, .streaming = false}), 2s);
  EXPECT_LT(TimeToAlarm({.activity = Activity::kStopped}), 2s);
}

TEST(StallDetectorTest, SessionsThatEndOneAfterAnotherAreNoStall) {
  StallDetector detector(200ms);
  StallDetector::Sample sample{
      .activity = Activity::kWaitingForReader, .streams = 1, .record_end = 9, .flushed = 9, .replayed = 5};
  for (Duration time{}; time < 30s; time += 50ms) {
    sample.blockers = 1000 + time / 1s;
    ASSERT_EQ(detector.Observe(sample, Instant(1h) + time), std::nullopt);
  }
  EXPECT_TRUE(detector.readers_overstay());
}

TEST(StallDetectorTest, AnIdlePlantOrHalfARecordIsNeverStuck) {
  EXPECT_EQ(TimeToAlarm({.activity = Activity::kWaitingForWal, .record_end = 5, .flushed = 9, .replayed = 5}),
            kNever);
}

TEST(StallDetectorTest, ALongRecordOrASlowDiskGetsMinutes) {
  EXPECT_GT(TimeToAlarm({.activity = Activity::kWorking, .record_end = 9, .flushed = 9, .replayed = 5}),
            9min);
  EXPECT_GT(TimeToAlarm({.activity = Activity::kWaitingForWal, .record_end = 9, .flushed = 7, .replayed = 5}),
            9min);
}

TEST(StallDetectorTest, ARecordThatIsBeingWorkedOnOrASyncGetsAnyTime) {
  EXPECT_EQ(TimeToAlarm({.activity = Activity::kWorking, .record_end = 9, .flushed = 9, .toiled = true}),
            kNever);
  EXPECT_LT(TimeToAlarm({.activity = Activity::kWorking, .record_end = 9, .flushed = 9}), 11min);
  EXPECT_EQ(TimeToAlarm({.activity = Activity::kWaitingForSync, .record_end = 9, .flushed = 9}), kNever);
}

TEST(StallDetectorTest, AStandbyThatSleepsBeforeItAnswersIsStuckOnlyIfItCouldGoOn) {
  EXPECT_LT(TimeToAlarm({.activity = Activity::kAsleep, .streaming = false}), 21s);
  EXPECT_LT(TimeToAlarm({.activity = Activity::kAsleep, .record_end = 9, .flushed = 9}), 21s);
  EXPECT_EQ(TimeToAlarm({.activity = Activity::kAsleep, .flushed = 9}), kNever);
}

TEST(StallDetectorTest, AStandbyThatHasYetToAskForWalGetsAsLong) {
  for (const Activity activity : {Activity::kWaitingForWal, Activity::kWaitingForReader}) {
    StallDetector detector(200ms);
    Duration time{};
    while (!detector.Observe({.activity = activity, .streaming = false}, Instant(1h) + time)) time += 50ms;
    EXPECT_GT(time, 19s);
    EXPECT_LT(time, 21s);
  }
}

TEST(StallDetectorTest, AReaderGetsTheRolesPatience) {
  const StallDetector::Sample blocked{.activity = Activity::kWaitingForReader, .record_end = 9, .flushed = 9};
  EXPECT_LT(TimeToAlarm(blocked, 200ms), 3s);
  EXPECT_GT(TimeToAlarm(blocked, 1h), 1h);
}

TEST(StallDetectorTest, OurOwnDelayIsNoEvidence) {
  EXPECT_GT(TimeToAlarm({.activity = Activity::kWaitingForWal, .streaming = false}, 200ms, 5s), 30s);
}

TEST(StallDetectorTest, ReconnectingWithoutProgressIsStuckUntilReplayMoves) {
  StallDetector detector(200ms);
  StallDetector::Sample sample;
  Instant now(1h);
  for (; !detector.Observe(sample, now); now += 100ms) ASSERT_LT(++sample.streams, 10);
  ++sample.replayed;
  EXPECT_FALSE(detector.Observe(sample, now));
}

}  // namespace
}  // namespace pgdiode
