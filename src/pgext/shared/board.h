// The page of memory that a mirror shares with the library in its standby. storage/storage.h says what for.
// The library links with nothing but the C library, so all of this is inline.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>
#include <cstdlib>
#include <ctime>

#include "pgext/shared/lock_loan.h"
#include "pgext/shared/rebuild_list.h"
#include "pgext/shared/restartpoints.h"

namespace pgdiode {

struct StandbyBoard {
  // The descriptors under which the server inherits this page, and the memory of each slot.
  static constexpr int kFd = 8, kFirstSlotFd = kFd + 1;
  static constexpr const char* kName = "pgdiode-board";  // Of the page's file.
  static constexpr size_t kMaxSlots = 64;
  // The files of dropped relations wait in pg_wal under this prefix, for the mirror to free their space.
  static constexpr const char* kDropped = "pgdiode.dropped.";

  // A WAL segment, by the two parts of its file's name.
  struct Segment {
    std::atomic<uint32_t> timeline;  // 0 for none.
    std::atomic<uint64_t> number;
  };
  static uint64_t NumberIn(const char* name) { return strtoull(name + 8, nullptr, 16); }

  // What each slot holds. It changes only under an exclusive flock() of that slot's memory.
  std::array<Segment, kMaxSlots> slots;
  // Segments with lower numbers may have left memory. The server can ask for one to be put on the disk.
  std::atomic<uint64_t> spent_before;
  Segment wanted;

  // The server takes the next number of `asked`, and waits until `answered` has reached it. All WAL that it
  // had been sent is then durable, and what was `wanted` has been seen to.
  std::atomic<uint32_t> asked;
  std::atomic<uint32_t> answered;
  std::atomic<bool> failing;  // The last try to answer met a failure of the disk.

  std::atomic<uint64_t> page_writes;  // Counts them, so that the mirror need not list files to find none.

  // No reader begins a transaction before this nanosecond of CLOCK_MONOTONIC. 0 while it is their turn.
  std::atomic<int64_t> newcomers_wait_until;
  std::atomic<uint32_t> newcomers_let_in;  // Counts the times that such a wait has ended.
  // A session whose transaction outlasted the last such wait holds back this long, or until the next has
  // ended.
  std::atomic<int64_t> stragglers_wait_ns;

  // How often replay has passed a shutdown checkpoint or the end of a recovery of the plant.
  std::atomic<uint64_t> plant_starts;
  // The TimestampTz of the last commit before the stand-in checkpoint at which replay resumed, or 0.
  std::atomic<int64_t> commit_before_stand_in;

  RebuildList rebuilds;
  LockLoan loan;
  RestartpointRequest restartpoint;
};

// Waits while `word` is `value`, in any process, for less than a second.
inline void AwaitChange(const std::atomic<uint32_t>& word, uint32_t value, int64_t milliseconds) {
  const timespec limit{.tv_sec = 0, .tv_nsec = milliseconds * 1'000'000};
  syscall(SYS_futex, &word, FUTEX_WAIT, value, &limit);
}

inline void AnnounceChange(const std::atomic<uint32_t>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX);
}

}  // namespace pgdiode
