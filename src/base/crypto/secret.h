#pragma once

#include <fmt/core.h>

#include <array>
#include <string_view>

#include "base/bytes.h"

namespace pgdiode {

// The public name of a key.
using KeyId = uint32_t;
inline std::string FormatKeyId(KeyId id) { return fmt::format("{:08x}", id); }

// 256 bits of key. It wipes itself, and has no way to be printed.
class Secret {
 public:
  static constexpr size_t kSize = 32;

  explicit Secret(ByteView bytes);
  static Secret Random();
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret();

  // An independent key for each purpose and salt (HKDF-SHA-256).
  Secret Derive(std::string_view purpose, ByteView salt) const;
  // Names it in the clear, and tells nothing of it.
  KeyId Tag() const;

  ByteView bytes() const { return bytes_; }

 private:
  Secret() = default;

  std::array<uint8_t, kSize> bytes_{};
};

// From the system's cryptographic generator.
void FillRandom(MutableBytes out);
uint64_t RandomNumber();
// It owes nothing to this process's memory, so it differs each time that a snapshot of that is resumed.
uint64_t FreshNumber();

}  // namespace pgdiode
