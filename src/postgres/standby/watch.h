#pragma once

#include <optional>

#include "instance/restart_cause.h"
#include "postgres/standby/access/gate.h"
#include "postgres/standby/access/reader_prober.h"
#include "postgres/standby/access/setback.h"
#include "postgres/standby/feed/wal_server.h"
#include "postgres/standby/file_copy_guard.h"
#include "postgres/standby/process/installation.h"
#include "postgres/standby/process/replay_effort.h"
#include "postgres/standby/process/spell.h"
#include "postgres/standby/process/stall_detector.h"
#include "postgres/standby/readers/adopter.h"
#include "postgres/standby/readers/audit_guard.h"
#include "postgres/standby/readers/buffer_room.h"
#include "postgres/standby/readers/last_commit.h"
#include "postgres/standby/readers/lock_room.h"
#include "postgres/standby/readers/rebuild_guard.h"
#include "postgres/standby/readers/replay_wait.h"
#include "postgres/standby/readers/shedder.h"
#include "postgres/standby/readers/stranded_lock.h"
#include "postgres/standby/standby.h"
#include "postgres/standby/storage/storage.h"

namespace pgdiode {

// Looks after one postmaster, from its start to its end: feeds it, guards it and reports on it.
class Watch {
 public:
  // A Tick() that takes longer may be waiting for a server that is frozen.
  static constexpr Duration kLongRound = 1500ms;

  struct Orders {
    std::shared_ptr<const Inventory> inventory;  // A new object for every change.
    std::optional<Lsn> admit_at;
    std::string
        superuser;       // One that an earlier start logged in as. The inventory's may be newer than replay.
    bool drain = false;  // Bring about a moment in which no reader has a transaction open.
  };
  struct Libraries {
    std::vector<std::string> loaded;
    std::set<std::string> unloadable;  // They stopped an earlier start.
  };

  // `limits` and `preloaded` are what the server was started with.
  static Result<std::unique_ptr<Watch>> Start(const StandbyConfig& config, const DataDirectory& directory,
                                              Postmaster& server, Limits limits, Libraries preloaded,
                                              WalFeed& feed, Storage& storage, FileCopyGuard& file_copies,
                                              Signal& wake, std::stop_token stop);

  // One round of looking and acting. Call again after interval(), or when `wake` is notified.
  void Tick(const Orders& orders);
  Duration interval() const;

  // All but `starts`.
  const StandbyStatus& status() const { return status_; }
  // The reasons to restart the server that the last round found.
  std::vector<RestartCause> RestartCauses() const;
  // Whether the last round brought about the moment that Orders::drain asks for.
  bool drained() const { return drained_; }
  // The last inventory that it has acted on.
  const std::shared_ptr<const Inventory>& checked() const { return checked_; }
  const std::string& database() const { return database_; }
  const std::string& superuser() const { return superuser_; }

 private:
  Watch(const StandbyConfig& config, const DataDirectory& directory, Postmaster& server, WalFeed& feed,
        Storage& storage, FileCopyGuard& file_copies, Signal& wake, std::stop_token stop);

  std::vector<WalServer::Guard> Guards();

  Result<Observation> Observe(const ActivityRequest& request = {}) const;
  // The half of a round that needs no query, and so works whatever replay has locked.
  Result<> Supervise(const Orders& orders, const WalServer::Progress& progress,
                     StallDetector::Sample& sample);
  StallDetector::Activity JudgeActivity() const;
  Terminations GuardReplay(const WalServer::Progress& progress, StallDetector::Activity activity, bool drain);
  void ResumeStoppedReaders();
  bool IsQuiet() const;

  Result<Connection> ConnectTo(const std::string& database) const;
  Result<> OpenSession(const Orders& orders);
  Result<> KeepAWayIn();
  void CheckSharedMemory();
  // The half that reads the catalogs and the settings, when they may have changed.
  Result<> Examine(const Orders& orders, const WalServer::Progress& progress);
  Result<> CheckInventory(const std::shared_ptr<const Inventory>& inventory);
  Result<> CheckLibraries(const Inventory& inventory);
  bool RestartBarsReaders() const;
  void ReportOnReaders();
  void RenewIdentity();
  Result<> HandlePause();
  void EndLargestSpiller();
  std::optional<Error> Verdict(const std::optional<std::string>& stall, const Result<>& examined,
                               const WalServer::Progress& progress) const;

  const DataDirectory& directory_;
  Postmaster& server_;
  WalFeed& feed_;
  const Storage& storage_;
  FileCopyGuard& file_copies_;
  Signal& wake_;
  const std::stop_token stop_;
  Limits limits_;
  Libraries preloaded_;
  std::set<std::string> absent_;   // Unloadable libraries that no start has tried.
  std::set<std::string> awaited_;  // Libraries that are installed, for the next start to try.
  const bool audit_;
  const bool has_port_;
  Gate gate_;
  Adopter adopter_{directory_, [this] { return gate_.Reload(); }, [this] { return ConnectTo(database_); }};
  LastCommit last_commit_{directory_};
  AuditGuard audits_;
  RebuildGuard rebuilds_;
  Shedder shedder_;
  BlockedClients blocked_clients_;
  LockRoom lock_room_;
  StrandedLock stranded_lock_;
  BufferRoom buffer_room_;
  Lookout lookout_;
  StallDetector stalls_;
  ReplayEffort effort_;
  std::atomic<bool> quiet_ = false;        // Rounds are rare, so new WAL must wake us.
  std::unique_ptr<WalServer> wal_server_;  // Uses the guards above.

  const Lsn backup_checkpoint_;  // A base copy's replay begins only once it has the record here. Otherwise 0.
  Observation seen_{};           // In this round.
  std::string superuser_;
  Lsn superuser_as_of_ = 0;
  Instant next_superuser_;
  Instant next_way_in_;
  std::string database_ = "postgres";
  std::optional<Connection> session_;
  Installation installation_;
  std::shared_ptr<const Inventory> checked_;
  uint64_t inventories_ = 0;
  std::optional<Error> objection_;
  std::map<int64_t, Error> unfit_;  // Databases, by OID.
  Instant next_check_;
  Instant next_renewal_;
  Instant next_spill_check_;
  Instant next_resume_;
  Result<> renewed_;
  std::optional<uint64_t> reserved_for_;  // The stream whose walreceiver may use every core.
  bool admitted_ = false;
  bool drained_ = false;
  bool no_superuser_ = false;     // None may log in any more, so our session is the last.
  bool own_query_waits_ = false;  // In the last round, for a catalog that replay has locked.
  std::optional<ReaderProber> prober_;
  Instant last_round_ = Now();
  Spell frozen_;
  Spell paused_;
  Spell failing_;
  Spell faulty_;  // It fails for a cause that does not pass by itself.
  Spell no_snapshot_;
  Spell looping_;
  Spell syncing_;
  Instant last_advance_;
  Instant advance_before_;
  std::optional<std::string> unusable_;      // Why this postmaster can be of no more use.
  std::optional<std::string> raised_limit_;  // Why replay has paused itself.
  std::optional<std::string> stall_;
  StandbyStatus status_;
};

}  // namespace pgdiode
