#pragma once

#include <mutex>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace pgdiode {

// How large a spool may be: its quota, or less while the disk is full.
//
// A disk that something else fills for a moment should cost nothing that is stored. One that stays full may
// be too small for the quota, and then old segments must give way to new ones. Thread-safe.
class SpaceLimit {
 public:
  explicit SpaceLimit(uint64_t quota) : quota_(quota) {}

  void NoteFull() {
    const std::lock_guard lock(mutex_);
    noted_ = true;
  }

  // Call often. Returns a size under the quota if the spool, which holds `bytes`, should shrink to it for
  // now.
  std::optional<uint64_t> Squeeze(uint64_t bytes, Instant now) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(noted_, false)) {
      if (!full_at_ || now - *full_at_ > kQuiet) full_since_ = now;
      full_at_ = now;
      // A disk that is full again once the spool has grown back is no passing trouble.
      if (now - full_since_ >= kPatience || now < std::exchange(recall_until_, {})) {
        squeezed_ = bytes / 10 * 9;
        full_since_ = now;
      }
    }
    if (squeezed_ && now - *full_at_ > kMemory) {
      squeezed_.reset();
      recall_until_ = now + kRecall;
    }
    return squeezed_;
  }

  // Eviction in the background aims here, so that writers rarely have to wait for it.
  uint64_t target() const { return quota_ / 16 * 15; }
  // A writer that would pass this evicts first.
  uint64_t ceiling() const { return quota_ / 64 * 63; }

 private:
  static constexpr Duration kQuiet = 3s;
  static constexpr Duration kPatience = 10s;
  static constexpr Duration kMemory = 30s;
  static constexpr Duration kRecall = 10min;

  const uint64_t quota_;
  std::mutex mutex_;
  bool noted_ = false;
  std::optional<Instant> full_at_;
  Instant full_since_;
  Instant recall_until_;
  std::optional<uint64_t> squeezed_;
};

}  // namespace pgdiode
