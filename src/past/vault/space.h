#pragma once

#include <atomic>

#include "past/vault/past_config.h"
#include "past/vault/stoppable_disk.h"

namespace pgdiode::vault {

// Holds a vault to its limit, and keeps it from filling a disk that the mirror may share. Thread-safe.
class Space {
 public:
  Space(PastConfig config, const StoppableDisk& disk) : config_(std::move(config)), disk_(disk) {}

  // Both fail with kDiskFull. Only Reserve() counts the bytes as used.
  Result<> Check(uint64_t bytes) const;
  Result<> Reserve(uint64_t bytes);
  // Takes the size that has been measured.
  void Set(uint64_t bytes) { used_ = bytes; }

  // False if that cannot be told.
  bool HasDiskApartFrom(const Path& directory) const;
  // Keeps so many more bytes free, if that directory is on the vault's disk.
  void LeaveRoom(const Path& directory, uint64_t bytes);

  uint64_t used() const { return used_; }
  uint64_t room() const { return std::min(RoomUnderLimit(), RoomOnDisk()); }

 private:
  uint64_t RoomUnderLimit() const { return config_.max_bytes - std::min(config_.max_bytes, used()); }
  uint64_t RoomOnDisk() const;
  Result<bool> SharesDiskWith(const Path& directory) const;

  const PastConfig config_;
  const StoppableDisk& disk_;
  std::atomic<uint64_t> used_ = 0;
  std::atomic<uint64_t> left_ = 0;
};

}  // namespace pgdiode::vault
