// The ranges of a LinkBudget, for whatever reads or proposes one.
#pragma once

#include "link/wire/packet.h"

namespace pgdiode {

inline constexpr double kMbit = 125e3;  // In bytes.
inline constexpr double kLeastMbit = 1;
inline constexpr double kMostMbit = 100'000;
inline constexpr double kMostLoss = 0.3;
inline constexpr Duration kLongestBurst = 5s;
inline constexpr uint32_t kLeastPayload = kMinSymbolSize + kPacketOverhead;
inline constexpr uint32_t kMostPayload = 65'507;

}  // namespace pgdiode
