// The packets of `pgdiode linktest`. Each says all that its receiver needs, since nothing can be asked.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace pgdiode {

struct Probe {
  static constexpr uint8_t kSizing = 255;  // The step of those that try each size, before the rates.

  uint64_t test = 0;  // Random.
  uint64_t number = 0;
  uint8_t step = 0;      // Of the staircase of rates, from the slowest.
  uint32_t payload = 0;  // Of every probe on the staircase.
  Duration sent{};       // Since the test began.
  Duration length{};     // Of the test.

  // Writes the fields and a checksum over the start of `datagram`. The rest is its padding.
  void Stamp(MutableBytes datagram) const;
  // Nothing for a damaged probe, or anything else.
  static std::optional<Probe> Parse(ByteView datagram);
};

}  // namespace pgdiode
