// What the two erasure codes share. A block is K source symbols of one size, contiguous in memory.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace pgdiode {

// A symbol computed from a block, which can stand in for any one lost source symbol.
struct RepairSymbol {
  uint32_t id;  // At least K: a Reed-Solomon label, or a RaptorQ encoding symbol ID.
  ByteView bytes;
};

}  // namespace pgdiode
