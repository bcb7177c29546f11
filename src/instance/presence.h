#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace pgdiode {

// What a mirror tells a sibling that wants to restart.
struct Presence {
  // The values of both enumerations are on the wire.
  enum Phase : uint8_t {
    kReturning,  // Closed for any cause and expected to open, or opened too lately for a balancer to know.
    kServing,
    kClaiming,  // Open, but it may restart at any moment.
    kOut,       // Neither to be relied on nor to be waited for.
  };
  enum Role : uint8_t { kUnknown, kLive, kAudit };

  Phase phase = kReturning;
  Role role = kUnknown;
  uint64_t rank = 0;  // Random. Of mirrors that claim at once, the one with the lowest goes first.
  std::string name;

  Bytes Encode() const;
  static Result<Presence> Parse(ByteView bytes);
  bool operator==(const Presence&) const = default;
};

}  // namespace pgdiode
