#pragma once

#include <mutex>

#include "base/clock.h"

namespace pgdiode {

// Lets the historians of one link begin their unasked copies one at a time. A copy that makes no progress
// loses its turn. `who` tells the historians apart. Thread-safe.
class CopyTurns {
 public:
  static constexpr Duration kForCheckpoint = 10min;  // Before a copy's first bytes.
  static constexpr Duration kForProgress = 1min;

  bool Take(const void* who, Instant now) { return Hold(who, now, kForCheckpoint); }
  void NoteProgress(const void* who, Instant now) { Hold(who, now, kForProgress); }
  void GiveBack(const void* who, Instant now) { Hold(who, now, 0s); }

 private:
  bool Hold(const void* who, Instant now, Duration time) {
    const std::lock_guard lock(mutex_);
    if (holder_ != who && now < until_) return false;
    holder_ = who;
    until_ = now + time;
    return true;
  }

  std::mutex mutex_;
  const void* holder_ = nullptr;
  Instant until_;
};

}  // namespace pgdiode
