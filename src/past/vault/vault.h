// Reads a vault: the sealed files in which a mirror keeps the past. docs/internals/vault-format.md describes
// them. A reader needs only the directory and the keys, writes nothing, and may run beside the mirror.
#pragma once

#include <map>
#include <set>
#include <variant>

#include "base/crypto/key_ring.h"
#include "base/disk.h"
#include "link/wire/frame.h"
#include "pagestore/copy_piece.h"
#include "standby/feed/wal_feed.h"

namespace pgdiode {

// An Error::code. The message names the file, and nothing of the damaged part has been returned.
inline constexpr const char* kVaultDamaged = "vault damaged";
// The same if the disk gives an error for the file, which may pass.
inline constexpr const char* kVaultUnreadable = "vault unreadable";
// Either costs only the moments that need that file.
inline bool IsDamage(const Error& error) {
  return error.code == kVaultDamaged || error.code == kVaultUnreadable;
}

// An Error::code: PostgreSQL could not replay the WAL over a snapshot. An earlier snapshot may do.
inline constexpr const char* kReplayFailed = "replay failed";

struct VaultKeys {
  Verifier verifier;
  KeyRing seals;  // KeyFile::export_keys().
};

// Every moment of a span can be restored. Times are by the plant's clock.
struct VaultSpan {
  // A period is unbroken WAL of one history. A gap or a fork begins another. A period has several spans if
  // the plant's clock was set back, or if some of its WAL is missing or was signed by a revoked key.
  uint32_t period = 0;
  WallTime from;
  WallTime to;
  Lsn from_lsn = 0;
  Lsn to_lsn = 0;
};

struct RestoreTarget {
  std::variant<WallTime, Lsn> at;
  uint32_t period = 0;  // 0 for any. After a fork, a position can be in two.
};

// A base backup: its files include backup_label and global/pg_control.
struct SnapshotId {
  uint32_t period = 0;
  Lsn consistent_at = 0;  // Replay must get this far.
  Lsn start = 0;          // The redo point.
  // The plant's own copy, whose pg_control may say that there are no checksums. Any other snapshot was taken
  // from the mirror's standby.
  bool signed_copy = false;
  // Such a copy that leaves out the pages which an earlier period can give. It is stored only as frames.
  bool patch = false;

  auto operator<=>(const SnapshotId&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

// Which snapshots may serve a restore. See vault::IsProven().
enum class Trust { kProven, kAny };

struct RestorePlan {
  SnapshotId snapshot;
  WalLayout layout;
  // The end of the last record to replay, as pg_last_wal_replay_lsn() will give it. It is never before
  // `snapshot.consistent_at`. For a time, it is otherwise the end of the last transaction by then.
  Lsn stop = 0;
  // The time that was asked for. For a position, that of the last commit before it, or the start of its span.
  WallTime time;
  Timeline first_timeline = 0;                // At `snapshot.start`.
  Timeline timeline = 0;                      // Of the last byte before `stop`.
  std::map<Timeline, std::string> histories;  // The history files that are known, up to `timeline`.
  RunId run = 0;                              // Of that byte too.
  std::string period_name;
  std::string inventory;  // For ParseInventory(): the plant's, as of that moment.
  bool proven = true;     // If not, the result may have wrong rows.

  // The periods that give the WAL, by the position from which each does. After a fork, the first moments of a
  // period start from a snapshot of the one before.
  std::map<Lsn, uint32_t> periods;
  std::shared_ptr<const RestorePlan> basis;  // If the snapshot is a patch: the database that it is laid over.
};

struct RestoreRefusal {
  enum Reason { kEmpty, kTooEarly, kTooLate, kInGap, kAmbiguous, kRevokedKey, kUnproven, kSettingsDue };

  Reason reason = kEmpty;
  Error error;  // In full sentences for the user, with the times below.
  // The nearest times that can be restored.
  std::optional<WallTime> before;
  std::optional<WallTime> after;
};

using RestoreAnswer = std::variant<RestorePlan, RestoreRefusal>;

// The files and the WAL of one plan. While it exists, no process expires any of them. The pin is a file lock,
// so it ends with the process, and works on a read-only copy. Thread-safe, and reads run in parallel.
class RestoreSource {
 public:
  virtual ~RestoreSource() = default;

  // Add StandardDirectories() to these, as PieceWriter::Finish() does.
  virtual const CopyListing& listing() const = 0;
  // Any range within a listed file. It unpacks 16 to 128 neighbouring pages at once, and caches them.
  virtual Result<> Read(const std::string& path, uint64_t offset, MutableBytes out) = 0;

  // The WAL from `from` to the end of its frame, whose signature has been checked. `from` may be anywhere
  // from the first byte of the segment that holds `snapshot.start`. The last chunk is cut at `stop`, and
  // after it comes nothing.
  virtual Result<std::optional<WalFeed::Chunk>> ReadWal(Lsn from) = 0;
};

// The vault as it was when it was opened, up to about a second before. Thread-safe.
class Vault {
 public:
  static Result<std::unique_ptr<Vault>> Open(Disk& disk, const Path& directory, const VaultKeys& keys,
                                             Trust trust = Trust::kProven);
  virtual ~Vault() = default;

  // In the order in which they were recorded.
  virtual Result<std::vector<VaultSpan>> Spans() = 0;
  // The same, with the moments that need a patch which may not fit.
  virtual Result<std::vector<VaultSpan>> SpansIfPatchesFit() = 0;
  // Those two leave out the branches, which have WAL that came late and no place in that order.
  virtual Result<std::vector<VaultSpan>> SpansOfBranches() = 0;
  virtual Result<RestoreAnswer> Find(const RestoreTarget& target) = 0;
  // The same moment from the last snapshot before it that is not one of those. Fails if there is none.
  virtual Result<RestorePlan> PlanWithout(const RestorePlan& plan, const std::set<SnapshotId>& failed) = 0;
  // Fails if the snapshot has expired since. The result may outlive this object. For a patch it has no files.
  virtual Result<std::unique_ptr<RestoreSource>> Pin(const RestorePlan& plan) = 0;
  // Gives the patch's content in order, with its signatures checked.
  virtual Result<> ReadPatch(const SnapshotId& patch, const std::function<Result<>(ByteView)>& visit) = 0;
};

}  // namespace pgdiode
