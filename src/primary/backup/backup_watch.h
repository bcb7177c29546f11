#pragma once

#include <cstdint>

#include "base/clock.h"

namespace pgdiode {

// Error::code for a backup that was given up because it never reaches its rate limit.
inline constexpr const char* kBelowRateLimit = "below its rate limit";

// Finds out whether a backup holds up a command because the server's disk or network is slower than the rate
// limit. It then never sleeps, and looks at its signals only between files: see BackupPace. It does no I/O.
class BackupWatch {
 public:
  // Longer than BackupPace's pause, so that its questions serve here too.
  static constexpr Duration kInterval = 1600ms;

  BackupWatch(uint64_t bytes_per_second, Instant now)
      : bytes_per_second_(bytes_per_second), sample_began_(now), ask_at_(now + kInterval) {}

  // Returns whether the server has just shown that it looks at its signals.
  bool NoteRead(uint64_t bytes, bool begins_file, Instant now);
  // Our own pause says nothing of the server's speed.
  void NotePause(Instant now);
  // Whether to ask the server if a command may be waiting.
  bool ShouldAsk(Instant now) const { return now >= ask_at_; }
  // Returns whether the backup must end. That is at the first such answer, unless we have held the server
  // back, and have yet to see how fast it is.
  bool Answer(bool command_may_wait, Instant now);
  // Whether a command has outlasted a gulp, so that only a longer one can tell.
  bool in_doubt() const { return waits_ >= 2; }

 private:
  void BeginSample(Instant now);

  const uint64_t bytes_per_second_;
  uint64_t sample_bytes_ = 0;
  Instant sample_began_;
  Instant ask_at_;
  int steady_samples_ = 0;  // In a row, at about the limit.
  int waits_ = 0;           // Answers in a row that said so.
  bool paused_ = false;     // Since the last answer that no command waits.
};

}  // namespace pgdiode
