// Turns replay's prefetches of neighbouring pages into large requests.
//
// recovery_prefetch asks the kernel for each page alone, which defeats the kernel's own read-ahead. A vacuum
// would then be replayed at the disk's rate of requests, a tenth of its rate of bytes. It does no I/O.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace pgdiode {

class ReadRuns {
 public:
  static constexpr int64_t kPageBytes = 8192;
  // The kernel cuts a request down to the device's largest, which is rarely smaller.
  static constexpr int64_t kRequestBytes = 256 << 10;
  // The second keeps a disk busy while replay waits for a sync.
  static constexpr int64_t kUsualBytesAhead = 8 << 20, kMostBytesAhead = 32 << 20;

  // Replay will soon read the page at `offset`. Calls `prefetch(offset, bytes)` for what to ask for now.
  void Expect(int fd, int64_t offset, auto prefetch) {
    Run& run = Extend(fd, offset);
    if (run.pages < kShortestRun) return prefetch(offset, kPageBytes);
    // A run may end at any page, so it is read no further ahead than it has come, and a long one by a part.
    const int64_t length = run.pages * kPageBytes;
    const int64_t wanted =
        offset + std::min(length, std::clamp(length / 6, kUsualBytesAhead, kMostBytesAhead));
    for (run.asked_to = std::max(run.asked_to, offset); run.asked_to < wanted; run.asked_to += kRequestBytes)
      prefetch(run.asked_to, kRequestBytes);
  }

 private:
  // An ordinary disk reads about this much in the time of one more request.
  static constexpr int64_t kLongestStep = 64 << 10;
  static constexpr int64_t kShortestRun = 6;  // In pages.

  struct Run {
    int fd = -1;
    int64_t last = 0;  // Offsets.
    int64_t asked_to = 0;
    int64_t pages = 0;
  };

  // Moves the page's run to the front. A new run replaces the one that was used least recently.
  Run& Extend(int fd, int64_t offset) {
    auto* run = std::ranges::find_if(runs_, [&](const Run& known) {
      return known.fd == fd && offset > known.last && offset <= known.last + kLongestStep;
    });
    if (run == runs_.end()) *--run = {.fd = fd};
    std::rotate(runs_.begin(), run, run + 1);
    runs_.front().last = offset;
    ++runs_.front().pages;
    return runs_.front();
  }

  std::array<Run, 64> runs_;
};

}  // namespace pgdiode
