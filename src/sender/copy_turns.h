#pragma once

#include <array>
#include <map>
#include <mutex>

#include "base/clock.h"

namespace pgdiode {

// Lets a few of a sender's historians copy at a time. A copy that makes no progress loses its turn. `who`
// tells the historians apart. Thread-safe.
class CopyTurns {
 public:
  static constexpr Duration kForCheckpoint = 10min;  // Before a copy's first bytes.
  static constexpr Duration kForProgress = 1min;

  explicit CopyTurns(size_t at_once = 1) : at_once_(at_once) {}

  bool Take(const void* who, Instant now) { return Hold(who, now, kForCheckpoint); }
  void NoteProgress(const void* who, Instant now) { Hold(who, now, kForProgress); }
  void GiveBack(const void* who, Instant now) { Hold(who, now, 0s); }

 private:
  bool Hold(const void* who, Instant now, Duration time) {
    const std::lock_guard lock(mutex_);
    std::erase_if(until_, [&](const auto& holder) { return holder.second <= now; });
    if (!until_.contains(who) && until_.size() >= at_once_) return false;
    until_[who] = now + time;
    return true;
  }

  const size_t at_once_;
  std::mutex mutex_;
  std::map<const void*, Instant> until_;
};

// Turns at reading a plant's files, which takes about 3 MB for each copy. At their first start all historians
// owe one, and hundreds at once would also be read too slowly for their plants. Sites of different sizes have
// separate turns, so that a small one never waits for hours behind large ones.
class ReadingTurns {
 public:
  static constexpr size_t kAtOnce = 16;  // Of one size. They fill any link, also while some begin and end.

  CopyTurns& ForSize(uint64_t bytes) { return by_size_.at((bytes >= kLarge) + (bytes >= kHuge)); }

 private:
  static constexpr uint64_t kLarge = uint64_t{1} << 30;
  static constexpr uint64_t kHuge = 32 * kLarge;

  std::array<CopyTurns, 3> by_size_{CopyTurns(kAtOnce), CopyTurns(kAtOnce), CopyTurns(kAtOnce)};
};

}  // namespace pgdiode
