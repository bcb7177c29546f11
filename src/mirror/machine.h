// All that a mirror's lifecycle needs from outside itself. src/mirror/node gives it threads, sockets and
// PostgreSQL, and the simulator gives it models of them.
#pragma once

#include "base/troubles.h"
#include "mirror/copy_fetcher.h"
#include "mirror/seed_order.h"
#include "mirror/waiting_wal.h"
#include "mirror/workshop.h"
#include "standby/standby.h"

namespace pgdiode {

class Replica;

// Work that goes on by itself until this is destroyed.
class Activity {
 public:
  virtual ~Activity() = default;
};

// The filling of a new database's directory.
class Transfer : public Activity {
 public:
  // Nothing while it goes on.
  virtual std::optional<Result<>> outcome() const = 0;
  virtual uint64_t bytes() const = 0;  // That have come.

  // How far it has got with the whole database, where bytes() does not tell.
  struct Stage {
    bool checking = false;  // It reads files that it could not check as they arrived.
    uint64_t bytes = 0;
    uint64_t total_bytes = 0;

    bool operator==(const Stage&) const = default;
  };
  virtual std::optional<Stage> stage() const { return std::nullopt; }
};

// A database that is halted at a gap, or may turn out to be.
struct Patient {
  Path pgdata;
  std::string conninfo;  // For a superuser.
  uint64_t system_id = 0;
  Lsn tip = 0;
  Lsn replayed = 0;
  bool checking = false;  // Its own files, before it replays.
  bool ready = false;     // It is, and has replayed all that it holds.
};

// Stores a patch in the workshop, and checks it against a patient's files, which it only reads.
class PatchCheck : public Transfer {
 public:
  // After a good outcome: where the replay of the patched files would begin.
  virtual Lsn redo() const = 0;
  // After a good outcome, once the standby has stopped: whether the check still holds.
  virtual Result<> Confirm() = 0;
};

class Clocks {
 public:
  virtual ~Clocks() = default;
  virtual Instant now() const = 0;
  virtual WallTime wall() const = 0;
};

// Thread-safe.
class Machine : public Clocks {
 public:
  virtual Disk& disk() = 0;
  // For the logbook. A `lasting` entry is written before this returns, if it can be.
  virtual void Log(const std::string& event, const std::string& text, bool lasting) = 0;

  // Where the standby would begin to replay after a crash. 0 if unknown.
  virtual Lsn RestartPoint(const Path& pgdata) = 0;
  // How much WAL a stopped standby is known to have had.
  virtual Lsn EndOfStandby(const Path& pgdata) = 0;
  // `feed` outlives the result.
  virtual Result<std::unique_ptr<Standby>> StartStandby(const Path& pgdata, const Branch& branch,
                                                        WalFeed& feed, bool for_readers) = 0;
  // Calls Maintain() each second, and offers the replica's other services.
  virtual Result<std::unique_ptr<Activity>> Attend(Replica& replica) = 0;

  // Runs a Pull for each receiver.
  virtual std::unique_ptr<Activity> StartPulls(FrameSink& sink) = 0;
  // For a copy that is a tar archive. It ends with FinishDatabase().
  virtual std::unique_ptr<Transfer> UnpackCopy(CopyFetcher& fetcher, const Path& directory) = 0;
  // Goes on from what the workshop holds, and delivers it.
  virtual std::unique_ptr<Transfer> CopySibling(size_t sibling, const Workshop& workshop,
                                                const Path& directory) = 0;

  // For copies in pieces. The first leaves the workshop stocked, and the last delivers it.
  virtual std::unique_ptr<Transfer> Assemble(const Workshop& workshop, CopyFetcher& fetcher) = 0;
  virtual std::unique_ptr<PatchCheck> CheckPatch(const Workshop& workshop, CopyFetcher& fetcher,
                                                 const Patient& patient) = 0;
  virtual std::unique_ptr<Transfer> Finish(const Workshop& workshop, const Path& directory) = 0;

  // Replaces the damaged pages of one file with a sibling's. After a good outcome, start the replica anew,
  // which checks that file.
  virtual std::unique_ptr<Transfer> Repair(Replica& replica) = 0;

  // Of the disk that has the databases, less the standby's reserve.
  virtual uint64_t FreeBytes() = 0;
  virtual uint64_t DiskId() = 0;
  virtual uint64_t SizeOf(const Path& pgdata) = 0;
};

struct MirrorSettings {
  std::string name;
  Path data_dir;
  std::vector<std::string> receivers;  // Their names, for messages.
  std::vector<std::string> siblings;
  Verifier verifier;
  Duration max_skew{};
  uint64_t quick_replay = kQuickReplay;
  // It reseeds by itself when it is halted at a gap, which saves the wait for an operator. That is off
  // because the WAL of the gap is then passed over unasked. Turn it on where being current matters more than
  // a whole archive. See journal/copies-that-resume-and-patch.md.
  bool skips_gaps = false;
};

// What the parts of a running mirror share.
struct MirrorContext {
  const MirrorSettings& settings;
  Machine& machine;
  Sources& sources;
  Troubles& troubles;
  WaitingWal& waiting_wal;
};

}  // namespace pgdiode
