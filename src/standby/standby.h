// A stock PostgreSQL hot standby: configured, run, fed with WAL and guarded by this process.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/disk.h"
#include "base/result.h"
#include "instance/admission_policy.h"
#include "pagestore/withheld.h"
#include "pgext/shared/history.h"
#include "pgformat/inventory.h"
#include "pgformat/lsn.h"
#include "standby/access/standby_config.h"
#include "standby/feed/wal_feed.h"

namespace pgdiode {

// Error::code of a StandbyStatus::stuck that only a newer base copy can cure.
inline constexpr const char* kNeedsNewerCopy = "needs a newer copy";

struct StandbyStatus {
  bool consistent = false;  // It answers our own connection.
  bool open = false;        // It admits readers.
  Lsn flushed = 0;          // The end of the WAL on its disk, or 0 while that is unknown.
  Lsn replayed = 0;         // The end of the last record replayed since this start, or 0 while unknown.
  std::optional<WallTime> replayed_time;  // The plant's clock at the last commit replayed.
  std::optional<Error> stuck;             // Why replay cannot go on, and the cure.
  uint64_t starts = 0;                    // Counts postmaster starts.
  // Its files are damaged, or cannot be proven. It admits no readers, and only a new database cures it.
  std::optional<Error> damage;
  bool checked = true;       // Its files are fit to seed another mirror.
  bool unproven = false;     // A release before 0.4.0 built it, so earlier damage may pass the checks.
  bool flags_pages = false;  // As in DirectoryGuard::Summary.
  std::string checking;      // What a check of its files is doing, while the standby waits for one.
  std::optional<WallTime> scrubbed_at;  // When all its files were last found sound.
  Lsn wal_needed_from = UINT64_MAX;     // By those checks, at its next start.
  // What keeps readers out for now, and will pass by itself or once the plant moves on. Usually empty.
  std::string awaiting;
  // Why no reader at all can be answered, so that it is not `open`. Replay goes on.
  std::optional<Error> unanswerable;
  Lsn unanswerable_from = 0;  // What it had replayed when that began.
  bool adopting = false;      // It has yet to act on the last inventory.
  bool backlog = false;       // Replay is working through one, so other work should leave it the disk.
  bool admitting = false;     // Logins are allowed. It is `open` only while a trial login succeeds too.
  bool owners_turn = false;   // The turn that AskForTurn() wants has come.
  std::vector<std::string> warnings;
  std::string slow_because;            // Why it replays at stock speed, if it does.
  int version = 0, plant_version = 0;  // As server_version_num, or 0 while unknown.
  std::string sender_version;
};

// All methods are safe to call from any thread, and none waits for PostgreSQL.
class Standby {
 public:
  // Returns at once. Fails on what no retry can cure, such as running as root or a missing PostgreSQL.
  // `feed` must outlive the result.
  static Result<std::unique_ptr<Standby>> Start(StandbyConfig config, const Inventory& inventory,
                                                WalFeed& feed);
  // Stops PostgreSQL, cleanly if it can, within a bounded time.
  virtual ~Standby() = default;

  // At most about 100 ms old.
  virtual StandbyStatus Status() const = 0;

  // Tells its AdmissionPolicy what is known of the database's history. Every start of the postmaster begins
  // closed, so call it often. It never closes an open standby.
  virtual AdmissionPolicy::Clearance Admit(const AdmissionPolicy::History& history) = 0;

  // Sets what SHOW pgdiode.state and SHOW pgdiode.reason say, in existing sessions too. From `expiry` on they
  // say `stale`, whatever has frozen or failed. Readers are shut out 10 s after the latest call.
  virtual void Publish(std::string state, std::string reason, Instant expiry) = 0;
  // Sets what SHOW pgdiode.runs says.
  virtual void PublishHistory(const ServedHistory& /*history*/) {}

  // Joins the siblings' queue of restarts on the owner's behalf, or with nothing, leaves it.
  virtual void AskForTurn(const std::optional<RestartCause>& cause) = 0;
  // Its files are about to be removed, so its end need not wait for anything to be written.
  virtual void Abandon() {}

  virtual void SetInventory(const Inventory& inventory) = 0;

  // A libpq connection string for the superuser on the private socket. It allows replication too.
  virtual std::string private_conninfo() const = 0;

  // For TakeInFromSibling(), with a base backup that has just ended. It waits for the disk and for WAL.
  virtual Result<std::function<Result<Bytes>()>> ExportManifest(const std::stop_token& /*stop*/) {
    return Fail("it keeps no manifest");
  }
  // A MiB of a file, for a base backup that starts at `redo`, once it has been compared with the page map.
  // Nothing if the file is gone, and zeros for a visibility map with wrong bits. The file must be of a kind
  // that is checked. It has no torn page that replay from there cannot rebuild. It waits for the disk.
  virtual Result<std::optional<Bytes>> ReadChecked(const std::string& /*path*/, uint32_t /*first_page*/,
                                                   Lsn /*redo*/, const std::stop_token& /*stop*/) {
    return Fail("it keeps no page map");
  }
  // Others have shown that its files are wrong, which is damage like any other. It waits for the disk.
  virtual void Condemn(const std::string& /*what*/) {}
  // Queries that need these pages fail, even after a restart. When replay copies a database's files, the
  // copies of these pages are added.
  virtual WithheldPages withheld() const { return {}; }
  // Replaces them, unless they have changed since they were `seen`. So call it often.
  virtual void Withhold(const WithheldPages& /*seen*/, const WithheldPages& /*pages*/) {}
  // When replay made the database of a file that has just been read, or 0 if that is of no account. `redo` is
  // from before the reading. Fails while the file may be of an earlier database with the same OID.
  virtual Result<Lsn> DatabaseMadeAt(std::string_view /*path*/, Lsn /*redo*/) const { return 0; }
  // From a redo point at or after this, up to `until`, the WAL gave each page whole as it first changed it.
  virtual Lsn ImagesFrom(Lsn /*until*/) const { return 0; }
};

}  // namespace pgdiode
