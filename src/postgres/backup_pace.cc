#include "postgres/backup_pace.h"

#include <algorithm>
#include <utility>

namespace pgdiode {
namespace {

constexpr uint64_t kSocketBytes = 2 << 20;  // A blocked server wakes once a third of its 4 MB is free.
constexpr uint64_t kLowBytes = 1 << 20;
constexpr uint64_t kMaxRoutineBytes = (64 << 20) + kSocketBytes;

}  // namespace

// Any two eighths of a second hold one whole period of the server's.
BackupPace::BackupPace(uint64_t bytes_per_second, Instant now)
    : gulp_bytes_(bytes_per_second / 4 + kSocketBytes), paused_at_(now) {}

BackupPace::Step BackupPace::Next(uint64_t read, uint64_t passed_on, Instant now) {
  if (read < until_) return until_ - passed_on > kMaxBufferedBytes ? Step::kGiveUp : Step::kRead;
  if (std::exchange(resets_pause_, false)) paused_at_ = now;
  if (now - paused_at_ >= kLongestPause) return Step::kAsk;
  if (read - passed_on > kLowBytes) return Step::kWait;
  Allow(read, std::min(gulp_bytes_, kMaxRoutineBytes), gulp_bytes_ <= kMaxRoutineBytes);
  return Step::kRead;
}

void BackupPace::Answer(bool command_may_wait, uint64_t read) {
  Allow(read, command_may_wait ? gulp_bytes_ : kSipBytes, true);
}

void BackupPace::Allow(uint64_t read, uint64_t bytes, bool resets_pause) {
  until_ = read + bytes;
  resets_pause_ = resets_pause;
}

}  // namespace pgdiode
