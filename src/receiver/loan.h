#pragma once

#include <algorithm>
#include <cstdint>

namespace pgdiode {

// Repair is sized by the sender's quota, so a receiver with a smaller one borrows the difference from its
// disk. It takes no more than a share of what would otherwise be free, and so gives room back as others
// fill the disk.
struct Loan {
  static constexpr uint64_t kKeptFree = 1 << 30;  // A mirror on the same disk halts at half of that.

  double share = 0;

  // The quota in force, given the bytes that the receiver has `used` and those that are `free`.
  uint64_t Quota(uint64_t own, uint64_t senders, uint64_t used, uint64_t free) const {
    const uint64_t spare = free + used - std::min(free + used, own + kKeptFree);
    return std::clamp(senders, own, own + static_cast<uint64_t>(share * static_cast<double>(spare)));
  }
};

}  // namespace pgdiode
