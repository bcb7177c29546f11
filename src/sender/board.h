#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/thread.h"
#include "link/wire/beacon.h"
#include "pgformat/changed_relations.h"
#include "sender/inventory_lease.h"
#include "sender/ledger.h"
#include "sender/overflow.h"
#include "sender/transmitter.h"

namespace pgdiode {

// What the parts of a sender tell each other.
struct Board {
  Ledger ledger;  // As it will next be saved.

  RunId log_run = 0;
  Lsn log_start = 0;       // Of that run.
  Lsn log_durable = 0;     // The ledger on disk says that the run was sent this far.
  RunId backfill_run = 0;  // While one is being shipped.
  std::optional<Beacon::Plant>
      plant;  // While the primary streams, and is known to continue what was shipped.
  Instant plant_heard;
  // Another server may have been the plant since then, so beacons vouch for nothing later.
  std::optional<Instant> doubted_since;
  std::optional<Instant> subscription_stopped_since;
  WallTime plant_origin;  // As LogSource::clock_origin().
  Timeline timeline = 0;  // The primary's, with its history file.
  std::string history;
  std::string inventory;
  std::optional<InventoryLease> inventory_lease;  // Without one, the inventory never grows old.
  ChangedRelations changed_databases;  // Whose catalogs the log has changed since their rights were read.
  uint64_t catalog_commits = 0;        // Counts those changes.
  std::set<uint32_t> unsurveyed;    // The databases of those that the plant's monitor has yet to be told of.
  std::deque<Bytes> rights_pieces;  // Each waits for a WAL frame to carry it.

  int major_version = 0;                   // The primary's, once its rights have been read.
  std::deque<CommitScope> latest_commits;  // Of those changes.
  static constexpr size_t kMostCommits = 10'000;

  void NoteCatalogCommit(CommitScope commit) {
    AddRelations(changed_databases[commit.database], commit.relations);
    ++catalog_commits;
    unsurveyed.insert(commit.database);
    constexpr size_t kMostRemembered = 64;
    if (commit.relations.size() > kMostRemembered) commit.relations = {kAnyRelation};
    latest_commits.push_back(std::move(commit));
    if (latest_commits.size() > kMostCommits) latest_commits.pop_front();
  }

  uint64_t copy_requests =
      0;              // Counts the reasons for a copy, so that one which comes during a copy stays owed.
  Beacon::Copy copy;  // The one being sent, if any.
  uint64_t copy_durable = 0;  // How much of it the spool has synced.
  uint64_t copy_read = 0;     // Of the plant's files, for it.
  Lsn copy_waits_for = 0;     // All of it has been read, and it ends once the log has been sent this far.
  // Where the log went on over a new connection, by how much of the copy had been read then.
  std::map<uint64_t, Lsn> reconnections;
  std::set<Lsn> file_copies;  // Where the log has had such a record since that copy was asked for.
  // That copy, once all of it has left. It counts as sent only when the ledger on disk says so.
  struct FinishedCopy {
    WallTime time;
    uint64_t requests = 0;  // `copy_requests` when it began.
    Lsn start = 0;
    bool patch = false;
    bool on_disks = false;
  };
  std::optional<FinishedCopy> finished_copy;

  std::map<Lsn, Lsn> checkpoints;  // The redo points of those that may not have been sent, by their ends.
  uint64_t patch_from_bytes = 0;   // After a gap, a smaller database is sent whole.

  bool spare = false;               // See Duty.
  Lsn partner_sent = 0;             // How far the sender that works says that it has sent the log.
  bool partner_owes_flood = false;  // And whether it has WAL to send again in rounds.
  MachineId spare_machine = 0;
  bool has_partner = false;  // One that is there, or has been lately.

  uint64_t slot_bytes = 0;
  uint64_t slot_limit_bytes = 0;

  void OweCopy() {
    ledger.copy_owed = true;
    ledger.copies.patch_since = 0;
    ledger.copies.resumable = ledger.copies.on_disks = false;
    ++copy_requests;
  }

  bool OwesWholeCopy() const { return ledger.copy_owed && ledger.copies.patch_since == 0; }

  // A whole copy that is owed serves as well.
  void OwePatch(Lsn since) {
    if (OwesWholeCopy()) return;
    if (ledger.copy_owed) since = std::min(since, ledger.copies.patch_since);
    OweCopy();
    ledger.copies.patch_since = since;
  }

  // Only a whole copy serves every mirror, empty ones too, so it is sent unless a patch saves much. If the
  // last whole copy was a partner's, the size is unknown, and CopyPass::Begin() decides.
  void OweAfterBreak(bool forked) {
    Ledger::Copies& copies = ledger.copies;
    const Lsn redo = std::exchange(copies.redo, 0);
    checkpoints.clear();
    const bool small = copies.whole_bytes != 0 && copies.whole_bytes < patch_from_bytes;
    if (!forked && redo != 0 && !OwesWholeCopy() && !small) return OwePatch(redo);
    OweCopy();
    copies.needed_at = ledger.clock;
  }

  void NoteSent(Lsn sent) {
    ledger.log->sent = sent;
    for (; !checkpoints.empty() && checkpoints.begin()->first <= sent; checkpoints.erase(checkpoints.begin()))
      ledger.copies.redo = checkpoints.begin()->second;
  }

  void EnterFinishedCopy() {
    ledger.last_copy = copy.run;
    ledger.copies.last_passes = std::exchange(ledger.copies.passes, {});
    if (!finished_copy->patch) {
      ledger.last_copy_clock = ledger.clock;
      ledger.copies.whole_start = finished_copy->start;
      ledger.copies.whole_bytes = copy_read;
    }
    // Whoever carries the disks can tell whether they arrive, so that copy is not repeated.
    if (finished_copy->on_disks) ledger.copies.needed_at = {};
    ledger.copies.on_disks = false;
    ledger.last_copy_time = finished_copy->time;
    ledger.copy_owed = copy_requests != finished_copy->requests;
    if (!ledger.copy_owed) ledger.ordered_after.reset();
    if (ledger.ordered_after) ledger.ordered_after = ledger.last_copy_time;
    finished_copy.reset();
  }
};

// What the two shippers work with.
struct Shipyard {
  Guarded<Board>& board;
  Spool& spool;
  Transmitter& transmitter;
  const Signer& signer;
  uint64_t quota;
  std::function<RunId()> new_run;
  std::function<void(size_t bytes)> make_room = [](size_t) {};
  // Whether the quota leaves room for the largest frame, once all that may be evicted has been.
  std::function<bool()> frame_fits = [] { return true; };
  std::optional<Overflow> overflow;  // An empty one, for each cutter.

  // The log's shipper calls this for every record that it reads, with a checkpoint's redo point.
  void NoteRecord(const WalRecord& record, std::optional<Lsn> redo = {}) const {
    if (redo) board.With([&](Board& b) { b.checkpoints[record.end] = *redo; });
    if (CopiesFiles(record.rmid, record.info))
      board.With([&](Board& b) { b.file_copies.insert(record.start); });
  }

  Result<> Ship(const Frame& frame, Instant now) const {
    make_room(frame.header().place.bytes());
    TRY(spool.Put(frame));
    transmitter.Enqueue(frame, now);
    return {};
  }
};

}  // namespace pgdiode
