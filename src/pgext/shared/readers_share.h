// Decides when readers give way to replay at the disk, and for how long. pgext/disk_priority.h applies it.
// All the server's processes share one, which begins as zeros. Times are in nanoseconds. It does no I/O.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace pgdiode {

class ReadersShare {
 public:
  enum class Replay {
    kAtDisk,   // It is behind, and in a read, a write or a sync.
    kWorking,  // It is behind, and waits for nothing.
    kCurrent,  // It has replayed all that it was sent, or nearly.
    kBlocked,  // It waits for a lock, a buffer or a reader.
  };

  // Replay waits for cancelled readers, who must each finish a read first.
  void NoteCancelling(int64_t now) { cancelling_until_ = now + kNeedLasts; }

  // A process that works for the mirror has read from the disk. WAL may be held back until it has done.
  void NoteOwnRead(int64_t now) { own_reads_until_ = now + kNeedLasts / 2; }

  // An I/O worker reads for others, and one of those may have been cancelled.
  bool Applies(Replay replay, bool io_worker, int64_t now) {
    if (replay == Replay::kBlocked || (replay == Replay::kCurrent && now >= own_reads_until_)) {
      spent_until_ = 0;
      return false;
    }
    if (replay == Replay::kAtDisk) needed_until_ = now + kNeedLasts;
    return now < cancelling_until_ ? !io_worker : now < needed_until_ || now < own_reads_until_;
  }

  // Returns when the share will have covered this read too.
  int64_t Spend(int64_t bytes, int64_t now) {
    const int64_t cost = std::max(kPerRequest, bytes * kPerByte);
    int64_t before = spent_until_;
    int64_t after = 0;
    do {
      after = std::min(std::max(before, now) + cost, now + kLongestPause);
    } while (!spent_until_.compare_exchange_weak(before, after));
    return after;
  }

 private:
  static constexpr int64_t kSecond = 1'000'000'000;
  // Once readers have given way, replay is rarely seen waiting, though it would be if they came back.
  static constexpr int64_t kNeedLasts = kSecond;
  // 250 requests or 25 MB a second, which is a tenth of an ordinary disk.
  static constexpr int64_t kPerRequest = kSecond / 250, kPerByte = kSecond / 25'000'000;
  static constexpr int64_t kLongestPause = kSecond;  // Another session may be waiting for the same page.

  std::atomic<int64_t> needed_until_, cancelling_until_, own_reads_until_, spent_until_;
};

}  // namespace pgdiode
