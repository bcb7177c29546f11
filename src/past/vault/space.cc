#include "past/vault/space.h"

#include <sys/stat.h>

#include "base/units.h"
#include "postgres/standby/process/disk_reserve.h"

namespace pgdiode::vault {

// The vault stops well before the mirror would, so that an operator has time to act on the warning.
uint64_t Space::RoomOnDisk() const {
  std::error_code error;  // What is unknown counts as plenty.
  const std::filesystem::space_info disk = std::filesystem::space(config_.directory, error);
  const uint64_t spared = left_ + std::max(3 * DiskReserve(disk.capacity), disk.capacity / 50);
  return disk.available - std::min(disk.available, spared);
}

void Space::LeaveRoom(const Path& directory, uint64_t bytes) {
  struct stat own {};
  struct stat other {};
  const bool known = stat(config_.directory.c_str(), &own) == 0 && stat(directory.c_str(), &other) == 0;
  left_ = known && own.st_dev == other.st_dev ? bytes : 0;
}

Result<> Space::Check(uint64_t bytes) const {
  if (bytes > RoomUnderLimit()) {
    return Fail(Error{fmt::format("the vault is full, at its limit of {}",
                                  FormatBytes(static_cast<double>(config_.max_bytes))),
                      "raise past.max_gb, or lower past.keep_days", kDiskFull});
  }
  if (bytes > RoomOnDisk())
    return Fail(Error{"the vault's disk is full", "enlarge it, or lower past.keep_days", kDiskFull});
  return {};
}

Result<> Space::Reserve(uint64_t bytes) {
  TRY(Check(bytes));
  used_ += bytes;
  return {};
}

}  // namespace pgdiode::vault
