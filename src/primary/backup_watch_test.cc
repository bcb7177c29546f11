#include "primary/backup_watch.h"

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

TEST(BackupWatch, ASlowBackupOfALargeFileEndsSoonAfterACommandBeginsToWait) {
  EXPECT_GE(GivenUpAt(kLimit * 9 / 10, 1h), 10s + BackupWatch::kInterval);
  EXPECT_LT(GivenUpAt(kLimit * 9 / 10, 1h), 14s);
}

TEST(BackupWatch, SoDoesOneThatIsHeldBack) {
  EXPECT_LT(GivenUpAt(kLimit / 10, 1h, /*held_back=*/true).value(), 14s);
}

TEST(BackupWatch, ABackupThatSleepsOrEndsFilesGoesOn) {
  EXPECT_EQ(GivenUpAt(kLimit, 1h), std::nullopt);
  EXPECT_EQ(GivenUpAt(kLimit / 10, 3s), std::nullopt);
}

}  // namespace
}  // namespace pgdiode
