#include "link/clocks/this_boot.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <set>

namespace pgdiode {
namespace {

// For a machine that shows neither a network card nor a UUID.
constexpr const char* kMachineVariable = "PGDIODE_MACHINE";

std::string FirstWord(const Path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

uint64_t ReadBootId() {
  std::string uuid = FirstWord("/proc/sys/kernel/random/boot_id");
  std::erase(uuid, '-');
  return std::strtoull(uuid.substr(0, 16).c_str(), nullptr, 16);
}

MachineId Digest(std::string_view name) { return std::max<MachineId>(Crc32c(AsBytes(name)), 1); }

}  // namespace

MachineId ReadMachineId(const Path& classes) {
  if (const char* name = secure_getenv(kMachineVariable); name && *name) return Digest(name);
  std::set<std::string> addresses;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(classes / "net", error)) {
    const Path& interface = entry.path();
    // Interfaces with no device, and those on USB, come and go.
    const Path device = std::filesystem::canonical(interface / "device", error);
    if (error || device.string().find("/usb") != std::string::npos) continue;
    // A bond sets its members' addresses, and keeps their own.
    const bool built_in = FirstWord(interface / "addr_assign_type") == "0";
    const std::string own = FirstWord(interface / "bonding_slave/perm_hwaddr");
    addresses.insert(own.empty() && built_in ? FirstWord(interface / "address") : own);
  }
  std::erase_if(addresses,
                [](const std::string& each) { return each.find_first_not_of("0:") == std::string::npos; });
  const std::string name =
      addresses.empty() ? FirstWord(classes / "dmi/id/product_uuid") : *addresses.begin();
  return name.empty() ? 0 : Digest(name);
}

Result<> CheckMachine(MachineId machine, const std::vector<Endpoint>& to) {
  if (machine != 0 || std::ranges::all_of(to, &Endpoint::IsLoopback)) return {};
  return Fail("the sender sees no network card of its machine, so a reboot would look like a clone",
              fmt::format("give its container the host's network, or the host's /sys read-only. Failing "
                          "that, set {} at each start to a name that a clone would lack",
                          kMachineVariable));
}

BootInfo ThisBoot() {
  static const MachineId machine = ReadMachineId();
  static const uint64_t id = ReadBootId();
  timespec up{};
  clock_gettime(CLOCK_BOOTTIME, &up);
  return {id, std::chrono::seconds(up.tv_sec) + Duration(up.tv_nsec) - Now().time_since_epoch(), machine};
}

BootInfo BootOfSender(const std::vector<Endpoint>& to) {
  BootInfo boot = ThisBoot();
  if (!CheckMachine(boot.machine, to)) boot.machine = Digest(std::to_string(boot.id));
  return boot;
}

uint64_t DiskId(const Path& directory) {
  static const uint64_t boot = ReadBootId();
  struct stat status {};
  return boot != 0 && stat(directory.c_str(), &status) == 0 ? boot ^ status.st_dev : 0;
}

}  // namespace pgdiode
