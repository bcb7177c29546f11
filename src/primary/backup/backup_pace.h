#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace pgdiode {

// When to read from a server that sends a backup faster than it can be passed on.
//
// DROP DATABASE and the like wait until every server process has looked at its signals. Within a file, which
// may be 1 GB, a backup looks only when it sleeps for its rate limit: when it has sent an eighth of a
// second's worth in less time. So while we hold it back, we keep asking whether a command may be
// waiting, and if so read a gulp that makes it sleep. Otherwise we sip, so that the server's kernel does not
// take us for frozen. It does no I/O.
class BackupPace {
 public:
  static constexpr Duration kLongestPause = 1500ms;
  static constexpr uint64_t kSipBytes = 128 << 10;
  static constexpr uint64_t kUsualBufferedBytes = 2 << 20;
  static constexpr uint64_t kMaxBufferedBytes = 128 << 20;

  explicit BackupPace(uint64_t bytes_per_second, uint64_t buffered_bytes = kUsualBufferedBytes);

  enum class Step { kRead, kWait, kAsk, kGiveUp };
  // Of the bytes `read` so far, some have been `passed_on`. After kAsk, call Answer().
  Step Next(uint64_t read, uint64_t passed_on, Instant now);
  // A `long_gulp` lasts until the next question.
  void Answer(bool command_may_wait, uint64_t read, bool long_gulp = false);
  // Once the server is known to have slept.
  void EndGulp() { until_ = 0; }

 private:
  const uint64_t gulp_bytes_;
  const uint64_t buffered_bytes_;
  uint64_t until_ = 0;  // The end of a gulp or a sip.
  bool long_gulp_ = false;
  uint64_t last_wait_ = 0;  // How much had been read then.
  std::optional<Instant> held_back_since_;
};

}  // namespace pgdiode
