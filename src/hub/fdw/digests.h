// Remembers the last few texts that something was true of.
#pragma once

#include <algorithm>

#include "hub/fdw/server.h"

extern "C" {
#include <common/hashfn.h>
}

namespace pgdiode::hub {

inline uint64 DigestOf(const char* text) {
  return hash_bytes_extended(reinterpret_cast<const unsigned char*>(text), static_cast<int>(strlen(text)), 0);
}

class RecentDigests {
 public:
  bool Has(uint64 digest) const { return std::ranges::find(digests_, digest) != digests_.end(); }
  bool IsFull() const { return count_ >= digests_.size(); }
  // If it is full, it forgets the oldest.
  void Add(uint64 digest) {
    if (!Has(digest)) digests_[count_++ % digests_.size()] = digest;
  }

 private:
  std::array<uint64, 64> digests_{};
  size_t count_ = 0;
};

}  // namespace pgdiode::hub
