#pragma once

#include "base/disk.h"
#include "link/wire/beacon.h"

namespace pgdiode {

// What a sender must say of its machine, so that a setting of the clock can be told from a reboot or a sleep.
struct BootInfo {
  uint64_t id = 0;   // Another at each boot. Zero if unknown.
  Duration slept{};  // For how long the machine has been suspended, which Now() leaves out.
  MachineId machine = 0;
};

BootInfo ThisBoot();

// Names the machine by the lowest address that is built into one of the network cards under `interfaces`.
// Unlike the firmware's UUID, any user may read that, and a hypervisor gives a clone another.
MachineId ReadMachineId(const Path& interfaces = "/sys/class/net");

}  // namespace pgdiode
