// Removes what no restore within the window needs. Time here is the vault's age, which counts only while a
// mirror keeps the vault, so no jump of any clock can shorten the window.
#pragma once

#include "past/vault/snapshot_format.h"

namespace pgdiode::vault {

// Of a period's snapshots, each with its age, those that are no longer needed for the moments since `since`.
// The newest signed copy is always needed, and one a week within the window.
std::vector<SnapshotId> ExpiredSnapshots(const std::map<SnapshotId, Duration>& ages, Duration since);

// For one thread, which writes no snapshot while Run() runs. WAL may be written meanwhile.
class Expiry {
 public:
  explicit Expiry(Store store) : store_(std::move(store)) {}

  // `since` is the vault's age at the start of the window, and may be negative. It also removes what an
  // interrupted snapshot has left.
  Result<> Run(Duration since);

 private:
  // Each snapshot is read once as it appears, and once as it is removed.
  struct Census {
    std::map<SnapshotId, Duration> ages;
    std::set<SnapshotId> damaged;  // Or missing. What these need is unknown, so no data file may be removed.
    std::map<DataId, uint32_t> users;
  };

  static Result<> Count(const Period& period, Census& census);
  static Result<> RemoveSnapshot(const Period& period, const SnapshotId& id, Census& census);
  static Result<> Trim(const Period& period, const std::vector<SnapshotId>& expired, Census& census);

  Store store_;
  std::map<std::string, Census> censuses_;  // By the period's name.
};

// The size of all the period's files but its catalogues.
Result<uint64_t> PeriodBytes(const Period& period);

}  // namespace pgdiode::vault
