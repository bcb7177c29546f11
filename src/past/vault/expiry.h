// Removes what no restore within the window needs. Time here is the vault's age, which counts only while a
// mirror keeps the vault, so no jump of any clock can shorten the window.
#pragma once

#include "past/vault/snapshot_format.h"

namespace pgdiode::vault {

// Of a period's snapshots, those that are proven not to be needed for the moments since `since`. Those that
// can be read come with their ages. Only one that `is_fit` takes the place of another. The newest signed copy
// is always needed, and one a week within the window.
std::vector<SnapshotId> ExpiredSnapshots(const std::map<SnapshotId, Duration>& ages,
                                         const std::set<SnapshotId>& damaged, Duration since,
                                         const std::function<bool(const SnapshotId&)>& is_fit);

// For one thread, which writes no snapshot while Run() runs. WAL may be written meanwhile.
class Expiry {
 public:
  explicit Expiry(Store store) : store_(std::move(store)) {}

  // `since` is the vault's age at the start of the window, and may be negative. It also removes what an
  // interrupted snapshot has left. `damaged` are the data files that a scrub has found to be so.
  Result<> Run(Duration since, const std::set<DataId>& damaged = {});
  // Names a file that the last Run() could not read, and has kept.
  const Result<>& readable() const { return readable_; }

 private:
  // Each snapshot is read once as it appears, and once as it is removed.
  struct Census {
    std::map<SnapshotId, Duration> ages;
    std::set<SnapshotId> damaged;  // Or missing. What these need is unknown.
    std::map<DataId, uint32_t> users;

    std::vector<SnapshotId> All() const;
  };

  static Result<> Count(const Period& period, Census& census);
  static Result<> RemoveSnapshot(const Period& period, const SnapshotId& id, Census& census);
  static Result<> Trim(const Period& period, const std::vector<SnapshotId>& expired, Census& census);
  Result<size_t> CountPeriodsThatMayBeOld(const std::vector<Period>& periods, Duration since);

  Store store_;
  Result<> readable_;
  std::map<std::string, Census> censuses_;  // By the period's name.
};

// The greatest age that the end of its WAL and its snapshots give, if they can be read.
Result<Duration> PeriodAge(const Period& period);
// The size of all the period's files but its catalogues.
Result<uint64_t> PeriodBytes(const Period& period);

}  // namespace pgdiode::vault
