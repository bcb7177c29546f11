#pragma once

#include "base/clock.h"

namespace pgdiode {

// What a sender must say of its machine, so that a setting of the clock can be told from a reboot or a sleep.
struct BootInfo {
  uint64_t id = 0;   // Another at each boot. Zero if unknown.
  Duration slept{};  // For how long the machine has been suspended, which Now() leaves out.
};

BootInfo ThisBoot();

}  // namespace pgdiode
