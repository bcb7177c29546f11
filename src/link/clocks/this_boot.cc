#include "link/clocks/this_boot.h"

#include <fstream>

namespace pgdiode {
namespace {

uint64_t ReadBootId() {
  std::string uuid;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> uuid;
  std::erase(uuid, '-');
  return std::strtoull(uuid.substr(0, 16).c_str(), nullptr, 16);
}

}  // namespace

BootInfo ThisBoot() {
  static const uint64_t id = ReadBootId();
  timespec up{};
  clock_gettime(CLOCK_BOOTTIME, &up);
  return {id, std::chrono::seconds(up.tv_sec) + Duration(up.tv_nsec) - Now().time_since_epoch()};
}

}  // namespace pgdiode
