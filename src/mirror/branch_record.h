#pragma once

#include "mirror/origin.h"

namespace pgdiode {

// Keeps a branch on disk, together with the Origin of the standby's files. They are written in such an order
// that the origin never names a run that the saved branch lacks. For one thread at a time.
class BranchRecord {
 public:
  BranchRecord(Disk& disk, const Path& directory) : disk_(disk), path_(directory / "branch") {}

  bool Exists() const { return disk_.Exists(path_); }
  // Nothing if it is missing or damaged.
  Result<std::optional<Branch>> Load();
  Result<> Save(const Branch& branch);
  Result<> Remove();

  // False unless `branch` is known to continue the standby's files. Their origin is then kept up to date.
  Result<bool> Adopt(const Branch& branch, const Path& pgdata, Lsn end);
  // Whether the files that were adopted are still there, to judge by their origin.
  Result<bool> Owns() const;

  // Whether recording a new run failed, so that the disk may name it or not.
  bool in_doubt() const { return !doubtful_.empty(); }
  Lsn saved_tip() const { return saved_tip_; }

 private:
  Disk& disk_;
  Path path_;
  std::optional<Path> pgdata_;
  Origin origin_;                 // Of the branch, when it was last loaded or saved.
  std::vector<Origin> doubtful_;  // Whose saving has failed since.
  Lsn saved_tip_ = 0;
};

}  // namespace pgdiode
