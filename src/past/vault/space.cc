#include "past/vault/space.h"

#include <sys/stat.h>

#include "base/units.h"
#include "standby/process/disk_reserve.h"

namespace pgdiode::vault {

// The vault stops well before the mirror would, so that an operator has time to act on the warning.
uint64_t Space::RoomOnDisk() const {
  const auto measure = [directory = config_.directory, left = left_.load()]() -> Result<uint64_t> {
    std::error_code error;  // What is unknown counts as plenty.
    const std::filesystem::space_info disk = std::filesystem::space(directory, error);
    const uint64_t spared = left + std::max(3 * DiskReserve(disk.capacity), disk.capacity / 50);
    return disk.available - std::min(disk.available, spared);
  };
  return disk_.Call(measure).value_or(UINT64_MAX);
}

Result<bool> Space::SharesDiskWith(const Path& directory) const {
  const auto compare = [directory, vault = config_.directory]() -> Result<bool> {
    struct stat own {};
    struct stat other {};
    return stat(vault.c_str(), &own) == 0 && stat(directory.c_str(), &other) == 0 &&
           own.st_dev == other.st_dev;
  };
  return disk_.Call(compare);
}

bool Space::HasDiskApartFrom(const Path& directory) const {
  return !SharesDiskWith(directory).value_or(true);
}

void Space::LeaveRoom(const Path& directory, uint64_t bytes) {
  if (const Result<bool> same_disk = SharesDiskWith(directory)) left_ = *same_disk ? bytes : 0;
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
