// What a mirror and the process of one of its servers of the past tell each other. Each struct is one packet
// on that process's standard input. Both run the same program.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container_hash/hash.hpp>
#include <climits>
#include <string_view>

#include "base/crypto/key_ring.h"
#include "past/moments/target.h"

namespace pgdiode::moments {

// The process runs until it fails or is killed.
struct Order {
  NamedMoment moment;
  uint16_t port = 0;
  std::array<char, PATH_MAX> directory{};  // For all its files. The mirror removes it.
  std::array<char, 64> ticket{};
  std::array<char, 64> person{};  // Who asked first.
  size_t keys = 0;                // The mirror may have refused the key file that the process will find.
};

inline size_t DigestOf(const KeyRing& channel_keys) { return boost::hash_value(channel_keys.tags()); }

// One comes about four times a second.
struct Report {
  enum State { kRestoring, kOpen, kFailed };

  State state = kRestoring;
  Instant begun_at;  // It shows all sessions that had logged in by then.
  uint32_t sessions = 0;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  std::array<char, 1024> text{};  // How far it has come, or why it has failed.
  std::array<char, 1024> hint{};
  bool lacks_room = false;  // That is why.
};

// Cuts off what does not fit.
template <size_t kSize>
void Put(std::string_view text, std::array<char, kSize>& field) {
  field[text.copy(field.data(), kSize - 1)] = 0;
}

template <size_t kSize>
std::string TextOf(const std::array<char, kSize>& field) {
  return {field.begin(), std::ranges::find(field, 0)};
}

}  // namespace pgdiode::moments
