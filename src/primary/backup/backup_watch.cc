#include "primary/backup/backup_watch.h"

namespace pgdiode {
namespace {

constexpr uint64_t kPeriodsPerSecond = 8;  // The server's THROTTLING_FREQUENCY.
constexpr double kNearly = 0.97, kFarAbove = 1.5;
constexpr Duration kBetweenGulps = 600ms;  // Twice what one takes at the rate limit.

}  // namespace

// After our pause, the sockets give their megabytes at once, however slow the server is. So only a rate that
// stays at the limit shows that it sleeps, and the files that begin in those megabytes show nothing.
bool BackupWatch::NoteRead(uint64_t bytes, bool begins_file, Instant now) {
  sample_bytes_ += bytes;
  bool slept = false;
  if (bytes_per_second_ != 0 && sample_bytes_ >= bytes_per_second_ / kPeriodsPerSecond) {
    const auto sample = static_cast<double>(sample_bytes_);
    const double allowed = static_cast<double>(bytes_per_second_) * Seconds(now - sample_began_);
    steady_samples_ = sample >= kNearly * allowed && sample <= kFarAbove * allowed ? steady_samples_ + 1 : 0;
    slept = paused_ ? steady_samples_ >= 2 : sample >= kNearly * allowed;
    BeginSample(now);
  }
  if (!slept && !(begins_file && (!paused_ || in_doubt()))) return false;
  ask_at_ = now + kInterval;
  waits_ = 0;
  return true;
}

void BackupWatch::NotePause(Instant now) {
  paused_ = true;
  steady_samples_ = 0;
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
  return waits_ >= (paused_ ? 4 : 1);
}

}  // namespace pgdiode
