#pragma once

#include <atomic>

#include "base/thread.h"
#include "link/spool/spool.h"
#include "mirror/branch_record.h"
#include "mirror/holdings.h"

namespace pgdiode {

// Makes a branch durable some time after it has grown, so that new WAL waits for no disk. The saved branch is
// never ahead of the synced spool, and names every run that has been given out. Thread-safe.
class BranchKeeper {
 public:
  // The most WAL that a power cut can take from the tip: 10 s at 50 MB/s. It is usually under a second's.
  static constexpr Lsn kMaxUnsynced = 512 << 20;

  BranchKeeper(Spool& spool, Guarded<Holdings>& holdings, BranchRecord record, Lsn tip)
      : spool_(spool), holdings_(holdings), synced_(tip), record_(std::move(record)) {}

  // Call before `longer` is given out. It waits for the disk only for a new run, beyond the bound, or after a
  // failure.
  Result<> Admit(const Branch& longer, bool new_run);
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
