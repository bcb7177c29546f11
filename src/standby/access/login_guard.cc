#include "standby/access/login_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

namespace pgdiode {
namespace {

// Roles are read after each commit that changes them, and also this often.
constexpr Duration kRolesInterval = 10s;
constexpr Duration kUnsettledInterval =
    1s;                                  // While a revocation is ahead of replay, or a setting is in doubt.
constexpr Duration kAuditInterval = 2s;  // At the most often, and only while catalogs change.
constexpr Duration kLoginPatience = 250ms;
constexpr Duration kTimeout = 2s;
constexpr Duration kIgnoredAfter = 10s;
// In a storm of changes, logins and replay wait for us a tenth of the time at most, after the first 300 ms.
constexpr int kPauseShare = 10;
constexpr Duration kPauseCredit = 3s;
constexpr Duration kTendedWithin = 1s;

// A VACUUM that rebuilds or truncates a catalog of passwords names that catalog as a grant does, and its lock
// blocks the audit. It passes unasked, and the standby's extension withholds a privilege that came with it.
bool MayOnlyVacuum(const CatalogChange& change) {
  return (change.drops_files || change.like_vacuum) && change.functions == 0 && !change.languages;
}

Admissions Among(Admissions admissions, const RightsOverride::Logins& logins) {
  std::erase_if(admissions, [&](const Admission& one) {
    return !logins.contains({one.role_name, one.database_name});
  });
  return admissions;
}

// The cures come first, since the first warning is the hint when nobody may log in.
void ExplainBlindSpots(const Revocations& ahead, const Roles& roles, std::vector<std::string>& warnings) {
  for (const auto& [oid, name] : roles.databases) {
    const auto insight = ahead.rights.find({oid, Securable::kInsight, oid});
    if (insight == ahead.rights.end() || !insight->second.rights.empty()) continue;
    warnings.insert(
        warnings.begin(),
        fmt::format("database {} is closed while replay lags, since the sender cannot see its "
                    "revocations: on the plant, grant the sender CONNECT and admit it in pg_hba.conf",
                    name));
  }
  const auto versions = ahead.rights.find(kAllRoleVersions);
  if (versions != ahead.rights.end() && !versions->second.rights.empty()) return;
  if (ahead.unverified.contains(kPublic)) {
    warnings.insert(warnings.begin(),
                    "a password may have been changed in lost WAL: reseed, or on the plant, grant the sender "
                    "SELECT (oid, xmin) ON pg_authid");
  } else if (ahead.hole) {
    warnings.emplace_back(
        "some of the plant's WAL is on no receiver, so a password that was changed in it does not count yet");
  }
}

}  // namespace

LoginGuard::LoginGuard(const DataDirectory& directory, Postmaster& server, std::string reader_group,
                       Connect connect, std::function<Result<Observation>()> observe, Signal& wake)
    : directory_(directory),
      server_(server),
      reader_group_(std::move(reader_group)),
      connect_(std::move(connect)),
      observe_(std::move(observe)),
      wake_(wake) {
  if (directory.past() && directory.past()->rights) override_ = directory.past()->rights();
}

void LoginGuard::Shared::Pass(const CatalogCommit& commit, bool sensitive, bool grant) {
  catalog_commit = std::max(catalog_commit, commit.end);
  if (sensitive) sensitive_commit = std::max(sensitive_commit, commit.end);
  if (grant) grant_commit = std::max(grant_commit, commit.end);
  if (commit.change.grants || commit.change.databases || commit.change.unknown)
    admission_commit = std::max(admission_commit, commit.end);
  if (commit.change.settings) settings_commit = std::max(settings_commit, commit.end);
}

bool LoginGuard::Shared::Learn(const PrivilegeAudit& privileges) {
  const size_t known = watched.size();
  for (const Oid oid : privileges.watched) watched.insert(HashOid(oid));
  const bool had_file_writer = std::exchange(has_file_writer, !privileges.file_writer.empty());
  const bool owners_gained = std::exchange(owners_gain, privileges.OwnersGain());
  return watched.size() > known || (has_file_writer && !had_file_writer) || (owners_gain && !owners_gained);
}

// An audit takes 20 ms, so a script that makes functions one by one is spared where it can do no harm. An
// extension that brings a dangerous function also revokes it from PUBLIC, which is a second write.
bool LoginGuard::Shared::NeedsAudit(const CatalogChange& change) const {
  return change.languages || change.functions > (has_file_writer ? 0 : 1) ||
         std::ranges::any_of(watched, [&](uint32_t hash) { return change.others.contains(hash); });
}

// A database may take the name of an open one, so a change to any is always worth a pause. So is a
// setting, which could make answers wrong.
bool LoginGuard::Shared::MayPause(const CatalogChange& change) const {
  return Now() < tended + kTendedWithin &&
         (change.databases || change.settings || paused_until < Now() + kPauseCredit);
}

bool LoginGuard::MaySend(const CatalogCommit& commit) {
  return shared_.With([&](Shared& shared) {
    const CatalogChange& change = commit.change;
    const bool grant = change.unknown || (shared.owners_gain && change.databases && change.grants);
    const bool auditable = shared.NeedsAudit(change);
    const bool opens = change.databases || (change.grants && !shared.open_to_all.contains(change.database));
    const bool evident = grant || change.settings || !change.roles.empty() || !change.memberships.empty() ||
                         (opens && shared.MayPause(change));
    const bool sensitive = evident || auditable;
    if (!shared.guarding || !sensitive || commit.end <= shared.sensitive_commit) {
      shared.Pass(commit, sensitive, grant);
      if (shared.held && shared.held->end == commit.end) shared.held.reset();
      return true;
    }
    if (!shared.held) {
      shared.held = commit;
      shared.held->change.unknown = grant;  // The record does not say to whom.
      shared.held_to_audit = auditable;
      shared.held_only_to_audit = !evident;
      wake_.Notify();
    }
    return false;
  });
}

bool LoginGuard::holding() const {
  return shared_.With([](const Shared& shared) { return shared.held.has_value(); });
}

bool LoginGuard::busy() const {
  return shared_.With([&](const Shared& shared) {
    return shared.held || (shared.guarding && shared.sensitive_commit > replayed_);
  });
}

Result<> LoginGuard::Tend(Connection& session, Lsn replayed, bool admit, const Refusals& refusals,
                          const std::shared_ptr<const Revocations>& ahead) {
  replayed_ = replayed;
  if (std::exchange(ahead_, ahead) != ahead) roles_read_at_.reset();
  Shared seen = shared_.With([&](Shared& shared) {
    shared.guarding |= admit;
    return shared;
  });
  if (replayed >= seen.catalog_commit) last_change_ = seen.catalog_commit;
  if (std::ranges::any_of(privileges_.skipped,
                          [&](const auto& database) { return !refusals.ForAll().Of(database, ""); }))
    audited_at_.reset();
  if (!admit) {
    open_ = false;
    TRY(Allow({}, refusals));
  }
  // What we read of the catalogs stays true only if no sensitive commit is on its way.
  if (!seen.guarding || replayed < seen.sensitive_commit) return {};

  if (override_) TRY(FollowOverride(session, refusals));
  if (!audited_at_ || *audited_at_ < seen.grant_commit) return Audit(session, replayed, refusals);
  if (*audited_at_ < seen.catalog_commit && Now() >= next_audit_) {
    const Result<> audited = Audit(session, replayed, refusals);
    if (audited) return {};
    // This one was not needed for safety, and may have met a database that is being dropped.
    spdlog::debug("cannot audit the standby's functions: {}", audited.error().Text());
  }
  TRY(ChooseAnew(session, replayed, seen, /*paused=*/false));

  Admissions allowed = admit ? readers_.admissions : Admissions();
  // Nobody is turned away until replay stands right before the commit.
  const bool release = seen.held && replayed >= seen.held->after;
  // Newcomers wait for a gap, so that a script that makes 400 readers does not cost 400 reloads.
  if (release && open_ && !seen.MayPause({}))
    std::erase_if(allowed, [&](const Admission& admission) { return !allowed_.contains(admission); });
  if (release && replayed < seen.held->end) {
    AuditHeld(session, seen, refusals);
    std::set<uint32_t> harmless;
    if (!seen.held->change.roles.empty()) harmless = HarmlessRoleChanges(session).value_or(harmless);
    const std::set<Oid> at_risk =
        RolesAtRisk(roles_, seen.held->change, directory_.major_version(), harmless);
    std::erase_if(allowed, [&](const Admission& admission) { return at_risk.contains(admission.role); });
  }
  TRY(Allow(allowed, refusals));
  open_ = admit;
  shared_.With([](Shared& shared) { shared.tended = Now(); });
  return release ? Release(session, seen, refusals) : Result<>();
}

// Those whom it shuts out come back only after the catalogs have been audited and read again.
Result<> LoginGuard::FollowOverride(Connection& session, const Refusals& refusals) {
  const Result<bool> changed = override_->Update(
      session, connect_,
      [&](const RightsOverride::Logins& logins) { return Allow(Among(allowed_, logins), refusals); });
  if (changed && !*changed) return {};
  audited_at_.reset();
  grants_read_at_.reset();
  ++override_changes_;
  if (!changed) {
    TRY(Allow({}, refusals));
    return Fail(changed.error());
  }
  TrySettings(session, replayed_);
  return {};
}

Result<> LoginGuard::ReleaseUnread(Lsn replayed) {
  Shared seen = shared_.Get();
  if (!seen.held || replayed < seen.held->after) return {};
  CatalogChange& change = seen.held->change;
  change.unknown |= (seen.held_to_audit && !MayOnlyVacuum(change)) ||
                    (!change.roles.empty() && !privileges_.file_writer.empty());
  if (seen.held_only_to_audit && !change.unknown) {
    LetGo(*seen.held);
    return {};
  }
  // Who is at risk can be told only if the last such commit has been followed.
  const bool known = roles_as_of_ >= seen.sensitive_commit && audited_at_ >= seen.grant_commit;
  const std::set<Oid> at_risk = RolesAtRisk(roles_, change, directory_.major_version());
  Admissions allowed = known ? allowed_ : Admissions();
  std::erase_if(allowed, [&](const Admission& admission) { return at_risk.contains(admission.role); });
  TRY(Allow(allowed, refused_));
  LetGo(*seen.held);
  return {};
}

// Reads what has changed. Unless logins are `paused` for it, the grants may be a moment old, since there can
// be very many. If they are, no other database can be entered, so the caller must have the roles read again.
Result<> LoginGuard::ChooseAnew(Connection& session, Lsn replayed, const Shared& seen, bool paused) {
  const bool roles_due =
      !roles_read_at_ || *roles_read_at_ < seen.sensitive_commit || Now() >= next_roles_read_;
  // What was revoked ahead of replay must not come back for that moment.
  const bool urgent = paused || !roles_.revoked.empty() || !roles_.losses.empty();
  const bool grants_due = !grants_read_at_ || (*grants_read_at_ < std::min(replayed, seen.admission_commit) &&
                                               (urgent || Now() >= next_grants_read_));
  if (!roles_due && !grants_due) return {};
  if (grants_due) {
    const Instant began = Now();
    Result<> read = ReadGrants(session, roles_);
    next_grants_read_ = Now() + kPauseShare * (Now() - began);
    // The plant may have locked the catalog, and its commit may be behind one that we hold.
    if (!read && !grants_read_at_) return read;
    if (read) grants_read_at_ = replayed;
    sweep_owed_ |= names_.Note(roles_.databases);
  }
  if (roles_due) {
    roles_.by_oid = TRY(ReadRoles(session));
    CatalogChange change;
    const auto renewals = TRY(FindRenewals(session, ahead_->role_updates));
    for (const auto& [role, at] : ahead_->roles) {
      if (!ahead_->Replayed(replayed).Includes(at) && !renewals.contains({at, role}))
        change.roles.insert(role);
    }
    if (ahead_->unreported) {
      for (const auto& membership : ahead_->memberships) change.memberships.insert(membership.first);
    }
    roles_.revoked = RolesRevoked(roles_, change, directory_.major_version());
    roles_.unverified = ahead_->unverified;
    roles_.dropped.clear();
    for (const auto& table : ahead_->dropped) roles_.dropped.insert(table.first);
    roles_.closed_databases.clear();
    for (const auto& [securable, holders] : ahead_->rights) {
      if (securable.kind == Securable::kConnect && holders.rights.empty())
        roles_.closed_databases.insert(securable.oid);
    }
    const Connect none = [](const std::string&) -> Result<Connection> { return Fail("logins are paused"); };
    roles_.losses = TRY(losses_.Find(session, paused ? none : connect_, roles_, *ahead_,
                                     std::min(replayed, seen.catalog_commit)));
    if (settings_tried_at_ < seen.settings_commit || !refused_for_settings_.Places().empty())
      TrySettings(session, replayed);
    roles_read_at_ = roles_as_of_ = replayed;
    const bool unsettled = !ahead_->rights.empty() || !ahead_->roles.empty() ||
                           !ahead_->memberships.empty() || settings_tried_at_ < seen.settings_commit ||
                           !refused_for_settings_.Places().empty();
    next_roles_read_ = Now() + (unsettled ? kUnsettledInterval : kRolesInterval);
  }
  if (override_) {
    // It says who may enter which database, in place of pg_shdepend.
    for (const auto& database : roles_.databases) roles_.granted_in[kPublic].insert(database.first);
  }
  readers_ = ChooseReaders(roles_, reader_group_);
  std::erase_if(readers_.admissions, [&](const Admission& admission) {
    return privileges_.some_closed && !privileges_.open_databases.contains(admission.database);
  });
  if (override_) readers_.admissions = Among(readers_.admissions, override_->logins());
  if (ahead_->unreported) {
    readers_.warnings.emplace_back(
        "the sender has not reported the readers' rights since the plant's catalogs changed, so a revoked "
        "privilege counts only once it is replayed: see the sender's status, or upgrade it");
  }
  ExplainBlindSpots(*ahead_, roles_, readers_.warnings);
  shared_.With([&](Shared& shared) { shared.open_to_all = readers_.open_to_all; });
  return {};
}

// If the plant has locked the catalog, the last findings stand. Nobody can log in then.
void LoginGuard::TrySettings(Connection& session, Lsn replayed) {
  Refusals found;
  const auto no_other = []() -> Result<Connection> { return Fail("logins may be paused"); };
  if (!role_settings_.Refuse(session, no_other, found)) return;
  refused_for_settings_ = std::move(found);
  settings_tried_at_ = replayed;
}

LoginGuard::Shared LoginGuard::LetGo(const CatalogCommit& commit) {
  return shared_.With([&](Shared& shared) {
    shared.Pass(commit, /*sensitive=*/true, /*grant=*/commit.change.unknown);
    if (shared.held && shared.held->end == commit.end) shared.held.reset();
    return shared;
  });
}

// Lets the held commit go. If it can, it keeps logins waiting until pg_hba.conf has followed.
Result<> LoginGuard::Release(Connection& session, const Shared& seen, const Refusals& refusals) {
  const CatalogCommit& commit = *seen.held;
  const Instant began = Now();
  if (commit.change.databases && privileges_.some_closed) next_audit_ = began;
  // After one that is unknown, we must log in ourselves to look at the functions.
  const bool pausing =
      open_ && !commit.change.unknown && replayed_ < commit.end && seen.MayPause(commit.change);
  std::unique_ptr<LoginPause> pause = pausing ? LoginPause::Begin(server_.pid()) : nullptr;
  const Shared passed = LetGo(commit);
  if (!pause) return {};

  Lsn replayed = replayed_;
  while (replayed < commit.end && Now() < began + LoginPause::kLongest / 2) {
    Sleep(200us, {});
    replayed = TRY(observe_()).replayed;
  }
  if (replayed >= commit.end) {
    TRY(ChooseAnew(session, replayed, passed, /*paused=*/true));
    if (!ahead_->rights.empty()) roles_read_at_.reset();
    TRY(Allow(readers_.admissions, refusals, std::move(pause)));
  }
  shared_.With([&](Shared& shared) {
    shared.paused_until = std::max(shared.paused_until, began) + kPauseShare * (Now() - began);
  });
  wake_.Notify();
  return {};
}

// Replay stands right before the held commit, so its rows are there to be read. Whatever they would grant
// counts from now on. If they cannot be read, the commit may grant anything.
void LoginGuard::AuditHeld(Connection& session, Shared& seen, const Refusals& refusals) {
  CatalogChange& change = seen.held->change;
  const auto catalog_locked = [&] {
    const Result<Observation> now = observe_();
    return !now || now->ReplayLocksCatalog();
  };
  if (seen.held_to_audit && !change.unknown && !(MayOnlyVacuum(change) && catalog_locked())) {
    change.unknown = !AuditUncommitted(session, connect_, refusals.ForAll(), change.database, privileges_) ||
                     (privileges_.OwnersGain() && change.databases && change.grants);
    roles_.dangerous_grants = privileges_.DangerousGrants();
    shared_.With([&](Shared& shared) { shared.Learn(privileges_); });
  }
  // The functions that such a role owns, in any database, come to run as a superuser.
  if (!change.roles.empty() && !privileges_.file_writer.empty())
    change.unknown |= RoleBecomesSuperuser(session, roles_).value_or(true);
}

Result<> LoginGuard::Audit(Connection& session, Lsn replayed, const Refusals& refusals) {
  const Instant began = Now();
  Result<PrivilegeAudit> result = AuditPrivileges(session, connect_, refusals.ForAll());
  next_audit_ = Now() + std::max<Duration>(kAuditInterval, 20 * (Now() - began));
  privileges_ = TRY(std::move(result));
  roles_.dangerous_grants = privileges_.DangerousGrants();
  audited_at_ = replayed;
  roles_read_at_.reset();
  shared_.With([&](Shared& shared) {
    // A commit that is already on its way was let through without this knowledge.
    if (shared.Learn(privileges_)) shared.grant_commit = shared.sensitive_commit = shared.catalog_commit;
  });
  wake_.Notify();
  return {};
}

void LoginGuard::Intend(const Admissions& admissions, Refusals refusals) {
  refusals.Add(refused_for_settings_);
  if (refusals.Places() != refused_.Places() || refusals.Sentences() != refused_.Sentences()) {
    reload_owed_ = true;
    sweep_owed_ |=
        !allowed_.empty() && !(std::ranges::includes(refused_.Places(), refusals.Places()) &&
                               std::ranges::includes(refused_.ForAll().Places(), refusals.ForAll().Places()));
    refused_ = refusals;
  }
  if (closed_ != losses_.withdrawals()) {
    reload_owed_ = true;
    closed_ = losses_.withdrawals();
  }
  if (admissions != allowed_) {
    reload_owed_ = true;
    sweep_owed_ |= !std::includes(admissions.begin(), admissions.end(), allowed_.begin(), allowed_.end());
    allowed_ = admissions;
  }
}

// Afterwards no other role has a session or can begin one, and none has one where it is refused.
Result<> LoginGuard::Allow(const Admissions& admissions, Refusals refusals,
                           std::unique_ptr<LoginPause> pause) {
  Intend(admissions, std::move(refusals));
  if (reload_owed_) TRY(directory_.WriteReaders(allowed_, refused_, closed_));
  // The postmaster attends to a signal before it accepts a connection.
  if (reload_owed_ && pause) kill(server_.pid(), SIGHUP);
  pause.reset();
  const Result<> reloaded = reload_owed_ ? Reload() : Result<>();
  if (reloaded) reload_owed_ = false;
  // Even if they can come back for now. Then it stays owed.
  if (sweep_owed_) TRY(EndOtherSessions());
  TRY(reloaded);
  sweep_owed_ = false;
  return {};
}

Result<> LoginGuard::Reload() {
  // The worker may owe the first signal to a reload that began before the files were written. It can owe the
  // second only to one that began later, and the postmaster accepts nobody during a reload.
  for (int signals = 0; signals < 2; ++signals) {
    const uint32_t before = TRY(observe_()).reloads;
    server_.Send(SIGHUP);
    const Instant deadline = Now() + kTimeout;
    while (TRY(observe_()).reloads == before) {
      if (Now() > deadline) return Fail("the postmaster does not reload pg_hba.conf");
      Sleep(1ms, {});
    }
  }
  return {};
}

bool LoginGuard::LoginWouldWait(const std::string& database) const {
  const Result<Observation> now = observe_();
  return now && now->ReplayLocksCatalog() && now->Any([&](const Backend& login) {
    // One that has yet to find its database waits for a shared catalog.
    const auto named = roles_.databases.find(login.database);
    return login.type == Backend::Type::kLogin && login.awaited_relation != 0 &&
           (named == roles_.databases.end() || named->second == database);
  });
}

// Where only newcomers are refused, a session in a transaction stays. It ends by itself if it begins another.
bool LoginGuard::MayStay(const Backend& reader, const Refusals& for_all) const {
  const auto found = allowed_.lower_bound({reader.role, reader.database});
  return found != allowed_.end() && found->role == reader.role && found->database == reader.database &&
         !(reader.xact_start == 0 ? refused_ : for_all).Of(found->database_name, found->role_name) &&
         !names_.WasTaken(reader.database, reader.login.database.data());
}

// Ends the sessions that may not stay, and the logins that do not finish within a moment.
Result<> LoginGuard::EndOtherSessions() {
  // A process that is still logging in goes by the rules from before the reload, and PostgreSQL lists it
  // nowhere until its client has spoken. So every process that has a TCP connection now must prove harmless
  // or end.
  const Result<std::set<pid_t>> listed = ServerProcesses(directory_.path());
  std::set<pid_t> suspects = listed.value_or(std::set<pid_t>());
  suspects.erase(server_.pid());
  std::set<pid_t> told;
  const Refusals for_all = refused_.ForAll();
  for (const Instant began = Now();; Sleep(1ms, {})) {
    const Observation now = TRY(observe_());
    std::set<pid_t> refused;
    for (const Backend& backend : now.backends) {
      if (backend.type == Backend::Type::kReader && !MayStay(backend, for_all)) {
        refused.insert(backend.pid);
      } else if (backend.type != Backend::Type::kLogin) {
        suspects.erase(backend.pid);
      }
    }
    for (const pid_t pid : refused) {
      if (told.insert(pid).second) Terminate({pid, "its rights or its database may have changed"});
    }
    if (!listed) return Fail(listed.error());
    std::erase_if(suspects, [&](pid_t pid) { return !HasTcpSocket(pid, directory_.path()); });
    std::erase_if(refused_since_, [&](const auto& entry) { return !refused.contains(entry.first); });
    for (const pid_t pid : refused) refused_since_.try_emplace(pid, Now());
    ignored_ = std::ranges::any_of(refused_since_, [&](const auto& entry) {
      return suspects.contains(entry.first) && Now() > entry.second + kIgnoredAfter;
    });
    if (suspects.empty()) return {};
    if (Now() > began + kTimeout) {
      return Fail(fmt::format("the session in process {} does not end", *suspects.begin()));
    }
    for (const pid_t pid : suspects) {
      if (now.asked_at > began + kLoginPatience && IsServerProcess(pid, directory_.path()) &&
          told.insert(pid).second)
        Terminate({pid, "it is slow to log in"});
    }
  }
}

}  // namespace pgdiode
