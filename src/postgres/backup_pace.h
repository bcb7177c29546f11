#pragma once

#include <cstdint>

#include "base/clock.h"

namespace pgdiode {

// When to read from a server that sends a backup faster than it can be passed on.
//
// DROP DATABASE and the like wait until every server process has looked at its signals. Within a file, which
// may be 1 GB, a backup looks only when it sleeps for its rate limit: when it has sent an eighth of a
// second's worth in less time. So we read in gulps that make it sleep. If there is no room for the next one
// in time, we ask whether a command may be waiting, and gulp anyway if so. Otherwise we only sip, so that the
// server's kernel does not take us for frozen. It does no I/O.
class BackupPace {
 public:
  static constexpr Duration kLongestPause = 1500ms;
  static constexpr uint64_t kSipBytes = 128 << 10;
  static constexpr uint64_t kMaxBufferedBytes = 128 << 20;

  BackupPace(uint64_t bytes_per_second, Instant now);

  enum class Step { kRead, kWait, kAsk, kGiveUp };
  // Of the bytes `read` so far, some have been `passed_on`. After kAsk, call Answer().
  Step Next(uint64_t read, uint64_t passed_on, Instant now);
  void Answer(bool command_may_wait, uint64_t read);

 private:
  void Allow(uint64_t read, uint64_t bytes, bool resets_pause);

  const uint64_t gulp_bytes_;
  uint64_t until_ = 0;
  bool resets_pause_ = false;
  Instant paused_at_;
};

}  // namespace pgdiode
