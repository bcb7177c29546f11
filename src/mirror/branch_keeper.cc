#include "mirror/branch_keeper.h"

#include <spdlog/spdlog.h>

namespace pgdiode {

Branch BranchKeeper::Snapshot() {
  return holdings_.With([](const Holdings& held) { return held.branch; });
}

Result<> BranchKeeper::Admit(const Branch& longer, bool new_run) {
  // After a restart, frames are found again only in the runs that are on record.
  const bool record = new_run || in_doubt_;
  if (record || sync_failed_ || longer.tip.point.lsn > synced_ + kMaxUnsynced) TRY(Sync(longer));
  return record ? Record(longer) : Result<>();
}

Lsn BranchKeeper::Secure(Lsn from) {
  // After a failure, Admit() and Save() try again, and report it for as long as it lasts.
  if (from >= synced_ && !sync_failed_ && from < holdings_.With(std::mem_fn(&Holdings::tip))) {
    if (const Result<> synced = Sync(); !synced) spdlog::error("{}", synced.error().Text());
  }
  return synced_;
}

Result<> BranchKeeper::Sync(const Branch& branch) {
  const std::lock_guard lock(syncing_);
  // A spool forgets the frames that it has failed to sync.
  const Lsn tip = branch.tip.point.lsn;
  Lsn held = synced_;
  while (held < tip) {
    const auto [run, leg_end] = *branch.LegAt(held);
    const Intervals frames = spool_.Held(run);
    if (!Holds(frames, held)) break;
    held = std::min({ReachFrom(frames, held), leg_end, tip});
  }
  Result<> outcome = spool_.Sync();
  if (outcome) {
    holdings_.With([&](Holdings& holdings) {
      synced_ = std::min(held, holdings.tip());
      if (held < std::min(tip, holdings.tip())) holdings.lost = held;
    });
  }
  if (outcome && held < tip) {
    outcome = Fail(fmt::format("the disk has lost the WAL at {}, so it is fetched again", FormatLsn(held)),
                   "check the disk");
  }
  sync_failed_ = !outcome;
  return outcome;
}

Result<> BranchKeeper::Record(const Branch& branch) {
  return record_.With([&](BranchRecord& record) -> Result<> {
    // A longer one, with another run, may have been saved since this was taken.
    if (branch.tip.point.lsn < record.saved_tip() + (record.in_doubt() ? 0 : 1)) return {};
    Result<> saved = record.Save(branch);
    in_doubt_ = record.in_doubt();
    return saved;
  });
}

Result<> BranchKeeper::Save() {
  const Branch branch = Snapshot();
  TRY(Sync(branch));
  return Record(branch);
}

Result<bool> BranchKeeper::Adopt(const Branch& branch, const Path& pgdata, Lsn end) {
  return record_.With([&](BranchRecord& record) { return record.Adopt(branch, pgdata, end); });
}

Result<bool> BranchKeeper::Owns() { return record_.With(std::mem_fn(&BranchRecord::Owns)); }

Lsn BranchKeeper::saved_tip() { return record_.With(std::mem_fn(&BranchRecord::saved_tip)); }

}  // namespace pgdiode
