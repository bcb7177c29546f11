#include "past/vault/space.h"

#include "base/units.h"
#include "postgres/standby/process/disk_reserve.h"

namespace pgdiode::vault {

// The vault stops well before the mirror would, so that an operator has time to act on the warning.
uint64_t Space::RoomOnDisk() const {
  std::error_code error;  // What is unknown counts as plenty.
  const std::filesystem::space_info disk = std::filesystem::space(config_.directory, error);
  const uint64_t spared = std::max(3 * DiskReserve(disk.capacity), disk.capacity / 50);
  return disk.available - std::min(disk.available, spared);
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
