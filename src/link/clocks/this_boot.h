#pragma once

#include "base/disk.h"
#include "base/net/endpoint.h"
#include "link/wire/beacon.h"

namespace pgdiode {

// What a sender must say of its machine, so that a setting of the clock can be told from a reboot or a sleep.
struct BootInfo {
  uint64_t id = 0;   // Another at each boot. Zero if unknown.
  Duration slept{};  // For how long the machine has been suspended, which Now() leaves out.
  MachineId machine = 0;
};

BootInfo ThisBoot();

// Names the machine by the lowest address that is built into one of its network cards, which any user may
// read, or else by its firmware's UUID, which root may read in a container too. A hypervisor gives a clone
// another of each.
MachineId ReadMachineId(const Path& classes = "/sys/class");

// Fails if a clone of a sender on that machine could pass for it. None can reach a loopback address.
Result<> CheckMachine(MachineId machine, const std::vector<Endpoint>& to);

// This boot, for a sender to `to`. If CheckMachine() fails, the boot names the machine too. No clone of a
// disk shares that name, but nor does the machine itself after a reboot.
BootInfo BootOfSender(const std::vector<Endpoint>& to);

// Names the file system that has `directory`, for as long as this machine is up. Zero if unknown.
uint64_t DiskId(const Path& directory);

}  // namespace pgdiode
