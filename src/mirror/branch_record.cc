#include "mirror/branch_record.h"

#include "link/spool/state_file.h"

namespace pgdiode {

Result<std::optional<Branch>> BranchRecord::Load() {
  const auto saved = TRY(LoadState(disk_, path_));
  auto branch = saved ? Branch::Parse(*saved) : std::nullopt;
  if (branch) origin_ = Origin::Of(*branch);
  return branch;
}

Result<> BranchRecord::Save(const Branch& branch) {
  const Origin origin = Origin::Of(branch);
  // Files that have been put in the standby's place must not be given its origin.
  if ((in_doubt() || origin != origin_) && !TRY(Owns())) pgdata_.reset();
  if (in_doubt() && pgdata_) TRY(origin_.Save(disk_, *pgdata_));
  if (origin != origin_ && std::ranges::count(doubtful_, origin) == 0) doubtful_.push_back(origin);
  TRY(SaveState(disk_, path_, branch.Encode()));
  if (origin != origin_ && pgdata_) TRY(origin.Save(disk_, *pgdata_));
  origin_ = origin;
  doubtful_.clear();
  saved_tip_ = branch.tip.point.lsn;
  return {};
}

Result<bool> BranchRecord::Owns() const {
  if (!pgdata_) return false;
  const std::vector<Origin> found = TRY(Origin::Load(disk_, *pgdata_));
  return !found.empty() && std::all_of(found.begin(), found.end(), [&](const Origin& origin) {
    return origin == origin_ || std::ranges::count(doubtful_, origin) > 0;
  });
}

Result<> BranchRecord::Remove() {
  TRY(disk_.Remove(path_));
  return disk_.SyncDirectory(path_.parent_path());
}

Result<bool> BranchRecord::Adopt(const Branch& branch, const Path& pgdata, Lsn end) {
  const std::vector<Origin> found = TRY(Origin::Load(disk_, pgdata));
  const auto fits = [&](const Origin& origin) { return origin.Fits(branch, end); };
  if (found.empty() || !std::all_of(found.begin(), found.end(), fits)) return false;
  if (found != std::vector(2, Origin::Of(branch))) {
    TRY(Save(branch));  // After a kill, its last leg may be in the page cache alone.
    TRY(Origin::Of(branch).Save(disk_, pgdata));
  }
  pgdata_ = pgdata;
  return true;
}

}  // namespace pgdiode
