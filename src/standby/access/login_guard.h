#pragma once

#include <map>
#include <optional>

#include "base/thread.h"
#include "standby/access/catalog.h"
#include "standby/access/data_directory.h"
#include "standby/access/database_names.h"
#include "standby/access/login_pause.h"
#include "standby/access/lookout.h"
#include "standby/access/losses.h"
#include "standby/access/role_settings.h"
#include "standby/feed/wal_filter.h"
#include "standby/process/process.h"

namespace pgdiode {

// Keeps one postmaster's pg_hba.conf and sessions to the roles that have the right, or to none while the
// AdmissionPolicy keeps readers out.
//
// While anybody may log in, a commit that changes roles, functions, languages or a catalog of passwords is
// not sent to the standby until the roles that it could empower are locked out and their sessions are gone.
// Those that it left harmless are let back in once it has been replayed. New connections wait from just
// before such a commit, or one that could open a database, until pg_hba.conf agrees with it. So whoever has
// seen the commit can use what it grants. They wait for one that sets something for a role or a database too,
// so none gets a value that is rejected here.
class LoginGuard {
 public:
  // Notifies `wake` when Tend() has work.
  LoginGuard(const DataDirectory& directory, Postmaster& server, std::string reader_group, Connect connect,
             std::function<Result<Observation>()> observe, Signal& wake);

  // For WalServer. The only method that another thread may call.
  bool MaySend(const CatalogCommit& commit);

  // Call often. `replayed` is a position that replay has reached. Pass `admit` only once the standby takes
  // its WAL from the stream. After a failure, nothing unchecked has been let through, and a later call goes
  // on.
  Result<> Tend(Connection& session, Lsn replayed, bool admit, const Refusals& refusals,
                const std::shared_ptr<const Revocations>& ahead);
  // Replay may keep a catalog locked until after the held commit, so that Tend() cannot read what that commit
  // does. This locks out whomever it might empower, and lets it go.
  Result<> ReleaseUnread(Lsn replayed);
  // Afterwards every new session gets what the configuration files held before the call.
  Result<> Reload();

  // Whether a login to this database would wait for a lock, as another is doing.
  bool LoginWouldWait(const std::string& database) const;
  bool open() const { return open_; }
  // Whether a session that is not admitted has outlasted the order to end for so long that it never will.
  bool ignored() const { return ignored_; }
  // Whether a commit is held back.
  bool holding() const;
  // Whether one is held back or on its way, so that the next Tend() should come soon.
  bool busy() const;
  const Admissions& admissions() const { return readers_.admissions; }
  // The end of the last commit that changed a catalog, once it has been replayed.
  // Each change by a RightsOverride adds one.
  Lsn last_change() const { return last_change_ + override_changes_; }
  const std::vector<std::string>& warnings() const { return readers_.warnings; }

 private:
  struct Shared {
    bool guarding = false;
    // From PrivilegeAudit.
    std::set<uint32_t> watched;  // By HashOid().
    bool has_file_writer = false;
    bool owners_gain = false;

    std::optional<CatalogCommit> held;
    bool held_to_audit = false;       // Only its rows can tell whether it grants something dangerous.
    bool held_only_to_audit = false;  // Nothing else in it is sensitive.
    // The ends of the last commits let through, of three kinds that each include the next.
    Lsn catalog_commit = 0;
    Lsn sensitive_commit = 0;
    Lsn grant_commit = 0;
    Lsn admission_commit = 0;   // And of the last that may change who has been granted something where.
    Lsn settings_commit = 0;    // And of the last that may change the settings of roles and databases.
    std::set<Oid> open_to_all;  // As in Readers.
    Instant tended;
    Instant paused_until;  // Runs ahead by ten times the length of each pause.

    // Returns whether more commits are dangerous than were thought to be.
    bool Learn(const PrivilegeAudit& privileges);
    bool NeedsAudit(const CatalogChange& change) const;
    bool MayPause(const CatalogChange& change) const;
    void Pass(const CatalogCommit& commit, bool sensitive, bool grant);
  };

  Result<> FollowOverride(Connection& session, const Refusals& refusals);
  void AuditHeld(Connection& session, Shared& seen, const Refusals& refusals);
  Result<> Audit(Connection& session, Lsn replayed, const Refusals& refusals);
  Result<> ChooseAnew(Connection& session, Lsn replayed, const Shared& seen, bool paused);
  void TrySettings(Connection& session, Lsn replayed);
  Shared LetGo(const CatalogCommit& commit);
  Result<> Release(Connection& session, const Shared& seen, const Refusals& refusals);
  void Intend(const Admissions& admissions, Refusals refusals);
  Result<> Allow(const Admissions& admissions, Refusals refusals,
                 std::unique_ptr<LoginPause> pause = nullptr);
  bool MayStay(const Backend& reader, const Refusals& for_all) const;
  Result<> EndOtherSessions();

  const DataDirectory& directory_;
  Postmaster& server_;
  const std::string reader_group_;
  const Connect connect_;
  const std::function<Result<Observation>()> observe_;
  Signal& wake_;
  mutable Guarded<Shared> shared_;

  std::unique_ptr<RightsOverride> override_;  // Only in a server of the past.
  uint64_t override_changes_ = 0;
  Lsn replayed_ = 0;
  Lsn last_change_ = 0;
  std::optional<Lsn> audited_at_;
  PrivilegeAudit privileges_;  // Of all that is replayed or let through. It may have too many.
  Instant next_audit_;
  std::optional<Lsn> roles_read_at_;
  Lsn roles_as_of_ = 0;  // The same, but it stays when another reading is due.
  Instant next_roles_read_;
  std::optional<Lsn> grants_read_at_;
  Instant next_grants_read_;
  std::shared_ptr<const Revocations> ahead_;
  LossFinder losses_;
  Roles roles_;
  DatabaseNames names_;
  Readers readers_;
  Admissions allowed_;  // What pg_hba.conf is meant to hold.
  Refusals refused_;
  Withdrawals closed_;
  RoleSettings role_settings_;
  Lsn settings_tried_at_ = 0;
  Refusals refused_for_settings_;  // Our caller learns of these only a second later.
  bool reload_owed_ = false;
  bool sweep_owed_ = false;
  std::map<pid_t, Instant> refused_since_;
  bool ignored_ = false;
  bool open_ = false;
};

}  // namespace pgdiode
