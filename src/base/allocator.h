#pragma once

#include <malloc.h>

#include <cstdint>

#include "base/clock.h"
#include "base/scratch.h"

namespace pgdiode {

inline int allocator_arenas = 1;  // As TuneAllocator() was last told.

// glibc maps each block from `mapped_mb` up afresh, and returns the arenas' tops once `top_mb` of them are
// free. mallopt() locks only the first arena, so call this while the process has one thread or one arena.
inline void SetAllocatorThresholds(int mapped_mb, int top_mb) {
  mallopt(M_MMAP_THRESHOLD, mapped_mb << 20);                    // NOLINT(concurrency-mt-unsafe): see above
  mallopt(M_TRIM_THRESHOLD, (top_mb << 20) / allocator_arenas);  // NOLINT(concurrency-mt-unsafe)
}

// Frames come and go by the thousand. Left to itself, glibc would return their pages to the kernel each time.
inline void KeepSmallBlocks() { SetAllocatorThresholds(4, 16); }
// So do repair's blocks at peak, and fresh pages for each would cost a sender an eighth of its CPU.
inline void KeepLargeBlocks() {
  if (allocator_arenas == 1) SetAllocatorThresholds(32, 256);
}

// Call it while the process has one thread.
inline void TuneAllocator(int arenas) {
  allocator_arenas = arenas;
  KeepSmallBlocks();
  mallopt(M_ARENA_MAX, arenas);  // NOLINT(concurrency-mt-unsafe): there is one thread
}

// Each arena keeps what it needed at its own peak. Left to itself, glibc makes eight for each core.
inline constexpr int kArenas = 8;
// A node runs for months, and malloc_trim() leaves the top of every arena but the first. Also, a sender's
// live frames, repair and base copies take turns to fill the link, each from other threads. So what one of
// them frees must serve the others.
//
// But the threads of many historians would stand in line for one arena's lock. They can share several, since
// each arena then has threads of every kind, and their blocks shrink with their number (see Planner).
constexpr int NodeArenas(size_t historians) {
  constexpr size_t kHistoriansPerArena = 28;
  return static_cast<int>(1 + historians / kHistoriansPerArena);
}

// Gives the kernel back all that is not in use. Left to itself, glibc keeps every free page below the highest
// block in use, so a process would stay as large as its worst moment. Other threads cannot allocate
// meanwhile, which is about 1 ms for each 10 MB.
inline void ReturnSpareMemory() {
  if (allocator_arenas == 1) KeepSmallBlocks();
  FreeIdleScratch();
  malloc_trim(0);
}

// Decides once each `period` what becomes of spare memory. A busy process would fault the same pages back in
// at once, so it keeps them until a quiet period, or for kLongestKept. That raises its peak, so one that is
// already large keeps nothing. Many historians make a process large by their own state, and a return then
// stops all of them for up to 300 ms, so each counts towards what is large.
class SpareMemorySchedule {
 public:
  static constexpr Duration kLongestKept = 60s;
  static constexpr std::uint64_t kMostResident = 300'000'000;        // Of the 512 MB that a node may take.
  static constexpr std::uint64_t kResidentPerHistorian = 2'000'000;  // After the first.
  enum class Verdict : std::uint8_t { kNotYet, kKeep, kReturn };

  // `cpu` is the CPU time that the process has used so far.
  SpareMemorySchedule(Duration period, Instant now, Duration cpu, size_t historians = 1)
      : period_(period),
        most_resident_(kMostResident + (historians - 1) * kResidentPerHistorian),
        looked_at_(now),
        returned_at_(now),
        cpu_(cpu) {}

  Verdict Look(Instant now, Duration cpu, std::uint64_t resident_bytes) {
    const Duration elapsed = now - looked_at_;
    if (elapsed < period_) return Verdict::kNotYet;
    const bool busy = cpu - cpu_ > elapsed / 4;
    looked_at_ = now;
    cpu_ = cpu;
    if (busy && resident_bytes <= most_resident_ && now - returned_at_ < kLongestKept) return Verdict::kKeep;
    returned_at_ = now;
    return Verdict::kReturn;
  }

 private:
  const Duration period_;
  const std::uint64_t most_resident_;
  Instant looked_at_;
  Instant returned_at_;
  Duration cpu_;  // At `looked_at_`.
};

}  // namespace pgdiode
