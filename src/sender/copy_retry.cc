#include "sender/copy_retry.h"

#include <algorithm>

namespace pgdiode {
namespace {

constexpr Duration kLongestPause = 24h;
constexpr uint64_t kCopiesOfGrace = 2;

// `first`, doubled so many times.
Duration Doubled(Duration first, int times, Duration limit) {
  for (; times > 0 && first < limit; --times) first *= 2;
  return std::min(first, limit);
}

// By its SQLSTATE, the server has a file that it may not or cannot read, which it will reach again.
bool IsAboutAFile(const Error& error) {
  return error.code.size() == 5 && (error.code.starts_with("42") || error.code.starts_with("58") ||
                                    error.code.starts_with("XX") || error.code.starts_with("54"));
}

}  // namespace

uint64_t CopyRetry::LowerRate(const Attempt& attempt, uint64_t bytes_per_second) {
  // Its rate was then not the server's, and the next pass must read all that it sent again.
  if (attempt.held_back > attempt.took / 4) return 1 + bytes_per_second / 2;
  const uint64_t reached = attempt.bytes / (attempt.took / 1s + 1);
  // The try's time includes its checkpoint, so it can understate the rate. Zero would be no limit.
  return 1 + std::clamp(reached / 4 * 3, bytes_per_second / 16, bytes_per_second / 4 * 3);
}

Duration CopyRetry::PauseAfter(const Attempt& attempt, const Error& error) {
  // Even a try that reads nothing costs a checkpoint.
  const Duration least = Doubled(500ms, failures_++, 5min);
  // Interruptions that keep their pace leave no lull this long, and each try that fails raises the bar.
  longest_try_ = std::max(longest_try_, attempt.took);
  enough_quiet_ = IsAboutAFile(error) ? Duration::max() : 2 * longest_try_ + failures_ * 500ms;
  if (attempt.bytes == 0) return least;
  if (IsAboutAFile(error)) {
    return std::max(least, Doubled(std::max<Duration>(1min, attempt.took), 2 * refusals_++, kLongestPause));
  }
  // A restart or a failover is no reason to wait, unless such things keep coming.
  wasted_bytes_ += attempt.bytes;
  if (wasted_bytes_ <= kCopiesOfGrace * attempt.estimated_bytes) return least;
  return std::max(least, Doubled(attempt.took, wasteful_failures_++, kLongestPause));
}

}  // namespace pgdiode
