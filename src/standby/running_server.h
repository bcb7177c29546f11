#pragma once

#include "standby/access/reader_access.h"
#include "standby/file_copy_guard.h"
#include "standby/process/installation.h"
#include "standby/readers/conflict_guards.h"
#include "standby/readers/inventory_check.h"
#include "standby/readers/last_commit.h"
#include "standby/readers/memory_budget.h"
#include "standby/replay_monitor.h"
#include "standby/standby.h"

namespace pgdiode {

// The parts that look after one postmaster, and the order in which a round runs them. The AdmissionPolicy
// decides between the two halves of a round, and the Supervisor after it.
class RunningServer {
 public:
  // A round that takes longer may be waiting for a server that is frozen.
  static constexpr Duration kLongRound = 1500ms;

  // They outlive it.
  struct Parts {
    const StandbyConfig& config;
    const DataDirectory& directory;
    Postmaster& server;
    WalFeed& feed;
    Storage& storage;
    FileCopyGuard& file_copies;
    Signal& wake;
  };
  struct Orders {
    std::shared_ptr<const Inventory> inventory;  // A new object for every change.
    std::string superuser;  // One that an earlier start logged in as. The inventory's may be ahead of replay.
    bool drain = false;     // As in Supervisor::Actions.
  };

  // `limits` and `preloaded` are what the server was started with.
  RunningServer(const Parts& parts, Limits limits, CLibrary libc, InventoryCheck::Libraries preloaded,
                std::stop_token stop);
  Result<> StartFeeding();

  // The two halves of a round. Begin the next after interval(), or when `wake` is notified.
  AdmissionPolicy::Server Observe(const Orders& orders);
  StandbyStatus Act(const AdmissionPolicy::Actions& actions);
  Duration interval() const;

  std::vector<RestartCause> RestartCauses() const;
  // Whether the last round brought about the moment that Orders::drain asks for.
  bool drained() const { return drained_; }
  const InventoryCheck& inventory() const { return inventory_; }
  const AdminSession& admin() const { return admin_; }

 private:
  // How far a round has got: not to the worker's report, to that, or through all queries.
  enum class Reach { kNothing, kActivity, kCatalogs };

  bool audit() const { return parts_.config.role == StandbyConfig::kAudit; }
  bool connected() const { return admin_.get() != nullptr; }
  Result<Observation> AskWorker(const ActivityRequest& request = {}) const;
  Result<> ObserveActivity(bool drain);
  Result<> ObserveCatalogs(const Orders& orders);
  Result<> FindServersRoot();
  Result<> KeepAWayIn();
  void CheckSharedMemory();
  void HandleFailure(bool admit);
  void ReportOnReaders();
  std::optional<Error> Stuck() const;
  bool IsQuiet() const;

  const Parts parts_;
  const DataDirectory& directory_ = parts_.directory;
  const Limits limits_;
  const std::stop_token stop_;
  // What the server finds at "/", known once it is connected. It keeps the directories that it started with,
  // even if postgres.root has since become another's name.
  Fd servers_root_fd_;
  RootDirectory servers_root_;
  AdminSession admin_;
  ReaderAccess access_;
  Adopter adopter_;
  InventoryCheck inventory_;
  ConflictGuards guards_;
  ReadersBudget memory_{directory_.bulletin().page().activity,
                        !directory_.past() || directory_.past()->ticket.empty()};
  ReplayMonitor replay_;
  LastCommit last_commit_{directory_};
  Installation installation_{directory_.root()};
  std::atomic<bool> quiet_ = false;         // Rounds are rare, so new WAL must wake us.
  std::atomic<bool> holds_replay_ = false;  // As InventoryCheck says.
  std::unique_ptr<WalServer> wal_server_;   // Uses the guards above.

  // Of the latest round.
  Instant began_;
  Observation seen_{};
  Reach reach_ = Reach::kNothing;
  Result<> outcome_;
  bool drained_ = false;
  bool own_query_waits_ = false;  // For a catalog that replay has locked.
  Instant reported_ = Now();
  StandbyStatus status_;

  Instant next_way_in_;
  std::optional<uint64_t> reserved_for_;  // The stream whose walreceiver may use every core.
  Spell frozen_;
  Spell failing_;
  Spell faulty_;  // Rounds fail for a cause that does not pass by itself.
  Spell no_snapshot_;
  std::optional<std::string> unusable_;  // Why this postmaster can be of no more use.
};

}  // namespace pgdiode
