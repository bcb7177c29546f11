#pragma once

#include "base/text/json.h"
#include "mirror/lifecycle.h"
#include "ops/node/config.h"
#include "past/keeper/abandoned_runs.h"
#include "past/keeper/branch_recorder.h"
#include "past/keeper/copy_archiver.h"
#include "past/keeper/late_wal.h"
#include "past/keeper/vault_scrub_notes.h"
#include "past/keeper/vault_sums.h"
#include "past/keeper/vault_witness.h"
#include "past/vault/expiry.h"
#include "past/vault/signed_copy.h"
#include "past/vault/space.h"
#include "past/vault/wal_writer.h"

namespace pgdiode {

// Keeps a mirror's vault. Nothing that goes wrong here holds the mirror up: it becomes a warning, and is
// tried again. Thread-safe.
class VaultKeeper {
 public:
  static constexpr const char* kSnapshotCommand = "snapshot";
  // In the data directory. It is empty from RequestSnapshot() until it has the outcome, for the operator.
  static constexpr const char* kOutcomeName = "snapshot-outcome";

  VaultKeeper(const MirrorConfig& config, PastConfig past, WaitingWal& waiting_wal);
  ~VaultKeeper();

  // Each needs a thread of its own, and returns on a stop request, even if the vault's disk hangs.
  void RecordWal(Replica& replica, const Sources& sources, const std::stop_token& stop);
  // Stores signed copies, takes snapshots, and expires.
  void Maintain(Lifecycle& lifecycle, const std::stop_token& stop);
  void Scrub(const std::stop_token& stop);

  const Path& directory() const { return past_.directory; }
  Result<> RequestSnapshot();
  // The last moment that it has.
  std::optional<WallTime> until() const;
  // Keeps the moments since then beyond past.keep_days, but at most as long again, or a week if that is more.
  void KeepSince(WallTime time) { keep_since_ = time; }
  // Adds `past`, and any warnings, to the mirror's status. It never waits for the disk.
  void Describe(Json& status) const;

 private:
  // The period that is being written.
  struct Recording {
    const Replica* replica = nullptr;  // Only to be compared. Null if no database has that history.
    vault::Period period;
    WalLayout layout;
    Lsn end = 0;  // Durable.
    WallTime until;
    RunId run = 0;  // At `end`.
  };
  struct Newest {
    SnapshotId id;
    Duration age{};
    bool proven = false;
  };
  struct State {
    std::optional<Recording> recording;
    uint64_t databases = 0;  // That have been recorded.
    bool caught_up = false;
    bool failing = false;  // The last step of recording did.
    Instant caught_up_at = Now();
    std::optional<Instant> stalled_since;  // It has stored nothing since, though it is behind the plant.
    std::optional<Error> full;
    uint64_t room = 0;
    uint64_t closes_asked = 0;  // Of the WAL file that is being written.
    uint64_t closes_done = 0;
    std::optional<Instant> without_copy_since;  // Of the plant's, and none is on its way.
    bool withholding = false;                   // The database that is recorded has pages in doubt.
    bool doubts_changed = false;                // Since the last expiry.
    uint64_t requests = 0;                      // For a snapshot.
    Instant requested_at;
    bool healing = false;  // The newest snapshot may use a damaged file.
    // The sender's last copy, as of the last time that no copy waited to be stored.
    std::optional<RunId> copies_stored_until;
    // What the last period holds.
    bool leads_from_copy = true;  // Its own signed copy, or an earlier period's, does.
    std::string surveyed;
    std::optional<Newest> snapshot;
    std::optional<SnapshotId> signed_copy;
    std::optional<WallTime> from;
    std::optional<WallTime> until;
    std::map<std::string, vault::DataId> damage;  // By its description.
    std::optional<Instant> scrubbed_at;
  };

  Result<> Open();
  Result<> NoticeLostDisk(const Outlook& outlook);
  vault::KeeperTime now() const { return {Now() - born_.load(), WallNow()}; }
  vault::SnapshotWriter::Options WriterOptions() const;
  // Keeps restores from the snapshots that hold a page which the standby withholds.
  void WatchDoubts(Replica& replica, const std::stop_token& stop);
  void CollectCopies(const Sources& sources, const std::stop_token& stop);
  // The waiting WAL that the vault's disk should keep too.
  std::vector<RunSummary> WalToHold(const Sources& sources) const;
  // With the inbox and the waiting WAL.
  Outlook AllThatIsHeld(const Sources& sources) const;
  Result<> WriteRecords();
  Result<> Expire();
  Result<> Survey();
  // Returns whether it has stored any.
  bool StoreLateWal(const Sources& sources, const std::stop_token& stop);
  // False while a copy waits for its WAL.
  Result<bool> StoreCopies(const Recording& recording, const Outlook& outlook, const std::stop_token& stop);
  // Returns whether one failed, and so may have left files to remove.
  bool SnapshotIfDue(Lifecycle& lifecycle, const std::stop_token& stop);
  Result<std::string> TakeSnapshot(const Replica::Loan& loan, const State& state,
                                   const std::stop_token& stop);
  Result<> AwaitRecorder(const vault::Period& period, const std::function<bool(const State&)>& done,
                         const std::stop_token& stop) const;
  Result<> AwaitWal(const vault::Period& period, Lsn end, const std::stop_token& stop) const;
  Result<> Publish(const vault::Period& period, vault::NewSnapshot snapshot, const std::stop_token& stop);
  void Answer(uint64_t requests, const Result<std::string>& outcome);
  Result<> ScrubOnce(VaultScrubNotes& notes, const std::stop_token& stop);

  const MirrorConfig& config_;
  const PastConfig past_;
  WaitingWal& waiting_wal_;
  vault::StoppableDisk disk_{RealDisk()};
  vault::Space space_;
  VaultSums sums_;
  const vault::Store store_;
  VaultInbox inbox_{config_, store_, space_, waiting_wal_};
  Troubles troubles_;
  std::mutex opening_;  // Guards the next three.
  VaultWitness witness_;
  std::vector<std::string> measured_;  // The periods from which the age was taken.
  std::shared_ptr<File> lock_;         // Keeps other mirrors out of the directory.
  std::atomic<Instant> born_ = Now();  // When the vault's age was zero.
  std::atomic<WallTime> keep_since_ = WallTime::max();
  std::mutex recorder_;  // Held by the one RecordWal() that writes.
  Guarded<State> state_;
  Signal changed_;
  Signal close_asked_;
  std::mutex doubts_;                    // Held while snapshots are marked or cleared.
  std::atomic<uint64_t> published_ = 0;  // Counts snapshots.
  std::mutex outcome_;                   // Held while that file is written.

  // Only for Maintain().
  vault::Expiry expiry_;
  CopyArchiver archiver_{config_, store_, inbox_};
  LateWal late_wal_{store_};
  AbandonedRuns abandoned_runs_{store_};
  BranchRecorder branches_{store_};
  Instant next_late_wal_;
  std::pair<std::string, Lsn> last_end_;  // Of the last period, at the last expiry.
  Instant next_copy_;
  Instant next_snapshot_;
  SnapshotId taken_;
  std::pair<uint64_t, uint64_t> taken_in_;  // Which database, and which start of its standby.
  bool snapshot_failed_ = false;
  uint64_t answered_ = 0;
};

}  // namespace pgdiode
