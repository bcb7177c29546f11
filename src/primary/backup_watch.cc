#include "primary/backup_watch.h"

namespace pgdiode {
namespace {

constexpr uint64_t kPeriodsPerSecond = 8;  // The server's THROTTLING_FREQUENCY.
constexpr double kNearly = 0.97;
constexpr Duration kBetweenGulps = 600ms;  // Twice what one takes at the rate limit.

}  // namespace

void BackupWatch::NoteRead(uint64_t bytes, bool begins_file, Instant now) {
  sample_bytes_ += bytes;
  bool slept = false;
  if (bytes_per_second_ != 0 && sample_bytes_ >= bytes_per_second_ / kPeriodsPerSecond) {
    slept = static_cast<double>(sample_bytes_) >=
            kNearly * static_cast<double>(bytes_per_second_) * Seconds(now - sample_began_);
    BeginSample(now);
  }
  if (!slept && !begins_file) return;
  ask_at_ = now + kInterval;
  waits_ = 0;
}

void BackupWatch::NotePause(Instant now) {
  paused_ = true;
  BeginSample(now);
}

void BackupWatch::BeginSample(Instant now) {
  sample_bytes_ = 0;
  sample_began_ = now;
}

bool BackupWatch::Answer(bool command_may_wait, Instant now) {
  BeginSample(now);
  waits_ = command_may_wait ? waits_ + 1 : 0;
  paused_ &= command_may_wait;
  // A server that we have held back gets more gulps in which to reach its limit, but hardly more time.
  ask_at_ = now + (paused_ ? kBetweenGulps : kInterval);
  return waits_ >= (paused_ ? 4 : 2);
}

}  // namespace pgdiode
