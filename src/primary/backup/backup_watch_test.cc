#include "primary/backup/backup_watch.h"

#include <gtest/gtest.h>

#include <optional>

namespace pgdiode {
namespace {

constexpr uint64_t kLimit = 64'000'000;

// When a backup of a minute is given up, if a command waits from its tenth second on.
std::optional<Duration> GivenUpAt(uint64_t bytes_per_second, Duration each_file, bool held_back = false) {
  BackupWatch watch(kLimit, Instant());
  for (Duration time = 1ms; time < 1min; time += 1ms) {
    const Instant now(time);
    watch.NoteRead(bytes_per_second / 1000, time % each_file == 0s, now);
    if (held_back) watch.NotePause(now);
    if (watch.ShouldAsk(now) && watch.Answer(time >= 10s, now)) return time;
  }
  return std::nullopt;
}

TEST(BackupWatch, ASlowBackupOfALargeFileEndsAtTheFirstLook) {
  EXPECT_GE(GivenUpAt(kLimit * 9 / 10, 1h), 10s);
  EXPECT_LE(GivenUpAt(kLimit * 9 / 10, 1h), 10s + BackupWatch::kInterval);
}

TEST(BackupWatch, SoDoesOneThatIsHeldBack) {
  EXPECT_LT(GivenUpAt(kLimit / 10, 1h, /*held_back=*/true).value(), 14s);
}

// Each gulp begins with the `buffered` bytes of the sockets, and goes on at the server's rate.
bool SurvivesGulps(uint64_t buffered, uint64_t bytes_per_second) {
  BackupWatch watch(kLimit, Instant());
  Instant now;
  for (int gulp = 0; gulp < 4; ++gulp) {
    watch.NotePause(now);
    if (watch.Answer(true, now)) return false;
    for (uint64_t read = 0; read < buffered; read += 100'000) watch.NoteRead(100'000, false, now += 10us);
    for (int ms = 0; ms < 600; ++ms) watch.NoteRead(bytes_per_second / 1000, false, now += 1ms);
  }
  return true;
}

TEST(BackupWatch, WhatTheSocketsHeldDoesNotPassForAServerThatReachesItsLimit) {
  for (uint64_t buffered = 0; buffered < kLimit / 2; buffered += kLimit / 100) {
    EXPECT_FALSE(SurvivesGulps(buffered, kLimit / 2)) << buffered;
    EXPECT_TRUE(SurvivesGulps(buffered, kLimit)) << buffered;
  }
}

TEST(BackupWatch, ABackupThatSleepsOrEndsFilesGoesOn) {
  EXPECT_EQ(GivenUpAt(kLimit, 1h), std::nullopt);
  EXPECT_EQ(GivenUpAt(kLimit / 10, 1500ms), std::nullopt);
}

}  // namespace
}  // namespace pgdiode
