#pragma once

#include "base/disk_watch.h"
#include "base/troubles.h"
#include "link/clocks/this_boot.h"
#include "link/spool/space_limit.h"
#include "primary/failover/find_primary.h"
#include "sender/backfill.h"
#include "sender/copy_pass.h"
#include "sender/copy_schedule.h"
#include "sender/log_shipper.h"
#include "sender/quota_gauge.h"

namespace pgdiode {

struct SenderSettings {
  Path data_dir;
  LinkBudget budget;
  uint64_t quota = 0;  // Of the spool, in bytes.
  CopySchedule copy_schedule;
  uint64_t patch_from_bytes = 1'000'000'000;  // After a gap, a smaller database is sent whole.
  std::shared_ptr<SymbolPool> pool;           // That of the process, if it has other historians.
};

// The logic of `pgdiode send`, with no sockets, clocks or threads of its own. Its caller runs these side by
// side: log() and backfill() against the primary, a CopyPass whenever CopyDue(), the transmitter's Prepare(),
// the Poll() of a Link that the transmitter is attached to, and, each every kTick, Announce() and Maintain().
class Sender {
 public:
  static constexpr Duration kTick = 200ms;

  // `random` must be thread-safe, and never repeat itself across starts.
  static Result<std::unique_ptr<Sender>> Open(Disk& disk, const SenderSettings& settings,
                                              const KeyRing& link_key, const Signer& signer,
                                              const std::function<uint64_t()>& random, Instant now);

  LogShipper& log() { return log_; }
  Backfill& backfill() { return backfill_; }
  Transmitter& transmitter() { return transmitter_; }
  const Shipyard& yard() const { return yard_; }
  Ledger ledger() const {
    return yard_.board.With([](const Board& board) { return board.ledger; });
  }
  const LinkBudget& budget() const { return settings_.budget; }
  Troubles& troubles() { return troubles_; }

  // Without `its_turn`, a copy that would merely pay does not fall due.
  bool CopyDue(WallTime wall = {}, bool its_turn = true);
  // Makes the next copy one for removable disks, in place of any that is owed. It builds on the passes of
  // `resumes`, if that is the one under way. Returns whether it can begin now.
  Result<bool> TurnToDisks(RunId resumes);
  std::unique_ptr<CopyPass> NewCopyPass(WallTime wall, CopyCarrier* carrier = nullptr) const;
  // Waits for the disk, so that the request outlives a crash. With `since`, a patch will do. Unless this
  // sender `works`, its partner may have begun a copy already, which does not count.
  void RequestCopy(Lsn since = 0, bool works = true);
  // Repairs the WAL in `range` at once.
  void Resend(const Interval& range);
  void NotePlant(const std::string& inventory, uint64_t slot_bytes, uint64_t slot_limit_bytes);
  // From the first call on, beacons call the plant no fresher than the lease allows.
  void NoteLease(const InventoryLease& lease);
  // Another server has just been seen to take writes, which it may have done since `since`.
  void NoteSuspicion(Instant since);
  // Call after each Find(), and after each Review() that succeeds.
  void NoteFindings(const PrimaryFinder& finder);

  // The sender as its next beacon would describe it.
  Beacon Describe(Instant now, WallTime wall);
  void Announce(Instant now, WallTime wall, const BootInfo& boot = {});
  void Announce(Beacon beacon, Instant now, const BootInfo& boot);
  // Only before the first beacon of a run.
  void CountBeaconsAnew() { beacons_ = 0; }

  // Makes the spool and the ledger durable, and holds the quota. It waits for the disk.
  void Maintain(Instant now);
  // Whether Maintain() may leave out this tick. A plant that writes nothing but our heartbeats is worth one
  // round of syncs a second, since the slot keeps its WAL anyway. For the thread that calls Maintain().
  bool IsQuiet(Instant now) const;
  // Only the first part of Maintain().
  Result<> Save();
  // Fails while a call of Maintain() has lasted for seconds.
  Result<> DiskAnswers(Instant now) const { return disk_watch_.Answers("sender", now); }
  // Reports an error of the shippers. If the disk is full, old segments give way to new ones.
  void NoteError(const std::string& subject, const Error& error);

 private:
  Sender(Disk& disk, SenderSettings settings, std::unique_ptr<Spool> spool, const Ledger& ledger,
         std::set<RunId> oversize, const KeyRing& link_key, Signer signer,
         const std::function<uint64_t()>& random, Instant now);

  bool CanRepairLastCopy() const;
  void SaveOrReport();
  Result<> DropOldCopies();
  uint64_t FrameLimit() const;
  bool FrameFits();
  void HastenLastRepairs(Instant now);
  void JudgeQuota(Instant now);
  // Returns false if the disk fails.
  bool Trim(uint64_t limit);
  std::optional<SegmentId> NextToEvict() const;

  Disk& disk_;
  const SenderSettings settings_;
  const Signer signer_;
  const Instant clock_origin_;
  std::unique_ptr<Spool> spool_;
  const std::set<RunId> oversize_;  // Runs whose symbols no packet may carry.
  Guarded<Board> board_;
  Transmitter transmitter_;
  Shipyard yard_;
  OwedWal owed_;
  LogShipper log_;
  Backfill backfill_;
  Troubles troubles_;
  SpaceLimit space_;
  std::mutex save_mutex_;
  std::mutex trim_mutex_;
  std::atomic<uint64_t> beacons_ = 0;
  QuotaGauge quota_gauge_;
  std::atomic<Instant> maintained_at_;
  DiskWatch disk_watch_;
  Instant scrub_at_;
  Bytes maintained_facts_;  // As of the last Maintain().
};

}  // namespace pgdiode
