#include "primary/backup/backup_pace.h"

namespace pgdiode {
namespace {

constexpr uint64_t kSocketBytes = 2 << 20;  // A blocked server wakes once a third of its 4 MB is free.

}  // namespace

// Any two eighths of a second hold one whole period of the server's.
BackupPace::BackupPace(uint64_t bytes_per_second, uint64_t buffered_bytes)
    : gulp_bytes_(bytes_per_second / 4 + kSocketBytes), buffered_bytes_(buffered_bytes) {}

BackupPace::Step BackupPace::Next(uint64_t read, uint64_t passed_on, Instant now) {
  if (read < until_)
    return (long_gulp_ ? read : until_) - passed_on > kMaxBufferedBytes ? Step::kGiveUp : Step::kRead;
  if (read - last_wait_ >= gulp_bytes_) held_back_since_.reset();
  if (held_back_since_ && now - *held_back_since_ >= kLongestPause) return Step::kAsk;
  if (read - passed_on < buffered_bytes_) return Step::kRead;
  last_wait_ = read;
  if (!held_back_since_) held_back_since_ = now;
  return Step::kWait;
}

void BackupPace::Answer(bool command_may_wait, uint64_t read, bool long_gulp) {
  until_ = read + (!command_may_wait ? kSipBytes : long_gulp ? 3 * gulp_bytes_ : gulp_bytes_);
  long_gulp_ = long_gulp;
  held_back_since_.reset();
}

}  // namespace pgdiode
