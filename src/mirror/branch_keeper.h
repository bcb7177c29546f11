#pragma once

#include <atomic>

#include "base/thread.h"
#include "link/spool/spool.h"
#include "mirror/branch_record.h"
#include "mirror/holdings.h"

namespace pgdiode {

// Makes a branch durable before any of it is given out. It goes on growing meanwhile, so one sync covers all
// that came during the last. The saved branch is never ahead of the synced spool, and names every run that
// has been given out. Thread-safe.
class BranchKeeper {
 public:
  // The most WAL that a power cut can take from the tip: 10 s at 50 MB/s.
  static constexpr Lsn kMaxUnsynced = 512 << 20;

  BranchKeeper(Spool& spool, Guarded<Holdings>& holdings, BranchRecord record, Lsn tip)
      : spool_(spool), holdings_(holdings), synced_(tip), record_(std::move(record)) {}

  // Call before `longer` is published. It waits for the disk only for a new run, beyond the bound, or after a
  // failure.
  Result<> Admit(const Branch& longer, bool new_run);
  // How far the branch may be given out. It syncs first if that is all that holds back the WAL at `from`.
  Lsn Secure(Lsn from);
  // Makes the frames durable, up to the tip of the holdings. Those that a failure has cost are asked for
  // again.
  Result<> Sync() { return Sync(Snapshot()); }
  // The same, and saves that tip.
  Result<> Save();

  // As in BranchRecord.
  Result<bool> Adopt(const Branch& branch, const Path& pgdata, Lsn end);
  Result<bool> Owns();
  Lsn saved_tip();

 private:
  Branch Snapshot();
  Result<> Sync(const Branch& branch);
  Result<> Record(const Branch& branch);

  Spool& spool_;
  Guarded<Holdings>& holdings_;
  std::mutex syncing_;
  std::atomic<Lsn> synced_;
  std::atomic<bool> sync_failed_ = false;
  Guarded<BranchRecord> record_;
  std::atomic<bool> in_doubt_ = false;  // As `record_` says, whose lock is held while the disk works.
};

}  // namespace pgdiode
