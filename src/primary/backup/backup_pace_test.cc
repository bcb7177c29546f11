#include "primary/backup/backup_pace.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

using Step = BackupPace::Step;

constexpr uint64_t kMiB = 1 << 20;

class BackupPaceTest : public ::testing::Test {
 protected:
  // Reads for as long as it may, and returns how much that was.
  uint64_t Read(Step expected_next) {
    const uint64_t before = read;
    while (pace.Next(read, passed_on, now) == Step::kRead) read += 1024;
    EXPECT_EQ(pace.Next(read, passed_on, now), expected_next);
    return read - before;
  }
  uint64_t AfterAPause(bool command_may_wait, Step expected_next = Step::kWait) {
    now += BackupPace::kLongestPause;
    EXPECT_EQ(Read(Step::kAsk), 0);
    pace.Answer(command_may_wait, read);
    return Read(expected_next);
  }

  Instant now;
  BackupPace pace{64 * kMiB};
  uint64_t read = 0;
  uint64_t passed_on = 0;
};

TEST_F(BackupPaceTest, NothingIsAskedOnceAGulpHasFlowedFreely) {
  EXPECT_EQ(Read(Step::kWait), BackupPace::kUsualBufferedBytes);
  for (int round = 0; round < 100; ++round, now += round < 18 ? 10ms : 1s) {
    passed_on = read += kMiB;
    EXPECT_EQ(pace.Next(read, passed_on, now), Step::kRead) << round;
  }
}

TEST_F(BackupPaceTest, ReadingSteadilyButSlowlyIsNotEnough) {
  for (const Instant due = now + BackupPace::kLongestPause; now < due; now += 10ms) {
    Read(Step::kWait);
    passed_on += kMiB / 2;
  }
  EXPECT_EQ(Read(Step::kAsk), 0);
}

TEST_F(BackupPaceTest, WithNoRoomItSipsUnlessACommandMayBeWaiting) {
  Read(Step::kWait);
  EXPECT_EQ(AfterAPause(false), BackupPace::kSipBytes);
  EXPECT_EQ(AfterAPause(true), 18 * kMiB);
  EXPECT_EQ(AfterAPause(false), BackupPace::kSipBytes);
}

TEST_F(BackupPaceTest, ItGivesUpRatherThanOutgrowItsMemoryOrKeepACommandWaiting) {
  Read(Step::kWait);
  for (int round = 0; round < 7; ++round) EXPECT_EQ(AfterAPause(true), 18 * kMiB);
  EXPECT_EQ(AfterAPause(true, Step::kGiveUp), 0);
}

}  // namespace
}  // namespace pgdiode
