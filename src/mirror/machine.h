// All that a mirror's lifecycle needs from outside itself. src/mirror/node gives it threads, sockets and
// PostgreSQL, and the simulator gives it models of them.
#pragma once

#include "base/troubles.h"
#include "mirror/copy_fetcher.h"
#include "mirror/seed_order.h"
#include "postgres/standby/standby.h"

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
  virtual uint64_t bytes() const = 0;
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
  // How far a stopped standby's WAL or data files reach. It need not look at WAL before `from`.
  virtual Lsn EndOfStandby(const Path& pgdata, const WalLayout& layout, Lsn from) = 0;
  // `feed` outlives the result.
  virtual Result<std::unique_ptr<Standby>> StartStandby(const Path& pgdata, const Branch& branch,
                                                        WalFeed& feed, bool for_readers) = 0;
  // Calls Maintain() each second, and offers the replica's other services.
  virtual Result<std::unique_ptr<Activity>> Attend(Replica& replica) = 0;

  // Runs a Pull for each receiver.
  virtual std::unique_ptr<Activity> StartPulls(FrameSink& sink) = 0;
  // These two end with FinishDatabase().
  virtual std::unique_ptr<Transfer> UnpackCopy(CopyFetcher& fetcher, const Path& directory) = 0;
  virtual std::unique_ptr<Transfer> CopySibling(size_t sibling, const Path& directory) = 0;
};

struct MirrorSettings {
  std::string name;
  Path data_dir;
  std::vector<std::string> receivers;  // Their names, for messages.
  std::vector<std::string> siblings;
  Verifier verifier;
  Duration max_skew{};
  uint64_t quick_replay = kQuickReplay;
};

// What the parts of a running mirror share.
struct MirrorContext {
  const MirrorSettings& settings;
  Machine& machine;
  Sources& sources;
  Troubles& troubles;
};

}  // namespace pgdiode
