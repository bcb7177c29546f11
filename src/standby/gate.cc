#include "standby/gate.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

namespace pgdiode {
namespace {

constexpr Duration kRolesInterval = 1s;
constexpr Duration kAuditInterval = 2s;  // At the most often, and only while catalogs change.
constexpr Duration kLoginPatience = 250ms;
constexpr Duration kTimeout = 2s;

}  // namespace

Gate::Gate(const DataDirectory& directory, Postmaster& server, std::string reader_group, Connect connect,
           Signal& wake)
    : directory_(directory),
      server_(server),
      reader_group_(std::move(reader_group)),
      connect_(std::move(connect)),
      wake_(wake) {}

void Gate::Shared::Pass(const CatalogCommit& commit, bool sensitive, bool grant) {
  catalog_commit = std::max(catalog_commit, commit.end);
  if (sensitive) sensitive_commit = std::max(sensitive_commit, commit.end);
  if (grant) grant_commit = std::max(grant_commit, commit.end);
}

bool Gate::MaySend(const CatalogCommit& commit) {
  return shared_.With([&](Shared& shared) {
    const CatalogChange& change = commit.change;
    const bool grant =
        change.unknown || std::any_of(shared.watched.begin(), shared.watched.end(),
                                      [&](uint32_t hash) { return change.others.contains(hash); });
    const bool sensitive = grant || !change.roles.empty() || !change.memberships.empty();
    if (!shared.guarding || !sensitive || commit.end <= shared.sensitive_commit) {
      shared.Pass(commit, sensitive, grant);
      return true;
    }
    if (!shared.held) {
      shared.held = commit;
      shared.held->change.unknown = grant;  // The record does not say to whom.
      wake_.Notify();
    }
    return false;
  });
}

bool Gate::holding() const {
  return shared_.With([](const Shared& shared) { return shared.held.has_value(); });
}

bool Gate::busy() const {
  return shared_.With([&](const Shared& shared) {
    return shared.held || (shared.guarding && shared.sensitive_commit > replayed_);
  });
}

Result<> Gate::Tend(Connection& session, Lsn replayed, bool admit, const Refusals& refusals) {
  replayed_ = replayed;
  const Shared seen = shared_.With([&](Shared& shared) {
    shared.guarding |= admit;
    return shared;
  });
  if (replayed >= seen.catalog_commit) last_change_ = seen.catalog_commit;
  if (std::ranges::any_of(unaudited_, [&](const auto& database) { return !refusals.Of(database, ""); }))
    audited_at_.reset();
  if (!admit) {
    open_ = false;
    TRY(Allow(session, {}, refusals));
  }
  // What we read of the catalogs stays true only if no sensitive commit is on its way.
  if (!seen.guarding || replayed < seen.sensitive_commit) return {};

  if (!audited_at_ || *audited_at_ < seen.grant_commit) return Audit(session, replayed, refusals);
  if (*audited_at_ < seen.catalog_commit && Now() >= next_audit_) {
    const Result<> audited = Audit(session, replayed, refusals);
    if (audited) return {};
    // This one was not needed for safety, and may have met a database that is being dropped.
    spdlog::debug("cannot audit the standby's functions: {}", audited.error().Text());
  }
  if (!roles_read_at_ || *roles_read_at_ < seen.sensitive_commit || Now() >= next_roles_read_) {
    roles_.by_oid = TRY(ReadRoles(session));
    readers_ = ChooseReaders(roles_, reader_group_);
    roles_read_at_ = replayed;
    next_roles_read_ = Now() + kRolesInterval;
  }

  std::map<Oid, std::string> allowed;
  if (admit) allowed = readers_.names;
  // Nobody is turned away until replay stands right before the commit.
  const bool release = seen.held && replayed >= seen.held->after;
  // Newcomers wait for a gap, so that a script that makes 400 readers does not cost 400 reloads.
  if (release && open_)
    std::erase_if(allowed, [&](const auto& reader) { return !allowed_.contains(reader.first); });
  if (release && replayed < seen.held->end) {
    for (const Oid oid : RolesAtRisk(roles_, seen.held->change, directory_.major_version()))
      allowed.erase(oid);
  }
  TRY(Allow(session, allowed, refusals));
  open_ = admit;
  if (release) {
    shared_.With([](Shared& shared) {
      shared.Pass(*shared.held, /*sensitive=*/true, /*grant=*/shared.held->change.unknown);
      shared.held.reset();
    });
  }
  return {};
}

Result<> Gate::Audit(Connection& session, Lsn replayed, const Refusals& refusals) {
  const Instant began = Now();
  Result<FunctionAudit> result = AuditFunctions(session, connect_, refusals);
  next_audit_ = Now() + std::max<Duration>(kAuditInterval, 20 * (Now() - began));
  FunctionAudit audit = TRY(std::move(result));
  roles_.dangerous_grants = std::move(audit.grants);
  unaudited_ = std::move(audit.skipped);
  audited_at_ = replayed;
  roles_read_at_.reset();
  shared_.With([&](Shared& shared) {
    const size_t known = shared.watched.size();
    for (const Oid oid : audit.dangerous) shared.watched.insert(HashOid(oid));
    // Any commit that is already on its way may touch a function that was not watched then.
    if (shared.watched.size() > known) shared.grant_commit = shared.sensitive_commit = shared.catalog_commit;
  });
  wake_.Notify();
  return {};
}

// Afterwards no other role has a session or can begin one, and none has one where it is refused.
Result<> Gate::Allow(Connection& session, const std::map<Oid, std::string>& readers,
                     const Refusals& refusals) {
  if (refusals.Places() != refused_.Places() || refusals.Sentences() != refused_.Sentences()) {
    reload_owed_ = true;
    sweep_owed_ |= !allowed_.empty() && !std::ranges::includes(refused_.Places(), refusals.Places());
    refused_ = refusals;
  }
  if (readers != allowed_) {
    reload_owed_ = true;
    sweep_owed_ |= !std::includes(readers.begin(), readers.end(), allowed_.begin(), allowed_.end());
    allowed_ = readers;
  }
  if (reload_owed_) {
    std::vector<std::string> names;
    for (const auto& reader : allowed_) names.push_back(reader.second);
    TRY(directory_.WriteReaders(names, refused_));
    TRY(Reload(session));
    reload_owed_ = false;
  }
  if (sweep_owed_) TRY(EndOtherSessions(session));
  sweep_owed_ = false;
  return {};
}

Result<> Gate::Reload(Connection& session) {
  // Our session may owe the first mark to a reload that began before the files were written. It can owe the
  // second only to one that began later, and the postmaster accepts nobody during a reload.
  for (int marks = 0; marks < 2; ++marks) {
    TRY(directory_.WriteReloadMark(++reload_mark_));
    server_.Send(SIGHUP);
    const Instant deadline = Now() + kTimeout;
    while (TRY(session.QueryValue("SHOW pgdiode.reload")) != std::to_string(reload_mark_)) {
      if (Now() > deadline) return Fail("the postmaster does not reload pg_hba.conf");
      Sleep(1ms, {});
    }
  }
  return {};
}

Result<> Gate::EndOtherSessions(Connection& session) {
  // A process that is still logging in goes by the rules from before the reload, and is nobody's yet. So
  // every process that exists now must prove harmless or end.
  std::set<pid_t> suspects = ServerProcesses(directory_.path());
  std::erase_if(suspects, [&](pid_t pid) {
    return pid == server_.pid() ||
           ProcessTitle(pid) == "postgres: stats collector";  // Version 14 lists it nowhere.
  });
  std::set<pid_t> told;
  for (const Instant began = Now();; Sleep(1ms, {})) {
    std::set<pid_t> refused;
    for (const Row& row : TRY(session.Query(
             "SELECT pid, usesysid, client_addr IS NOT NULL, (SELECT datname FROM pg_database WHERE oid = "
             "datid) "
             "FROM pg_stat_get_activity(NULL) "
             "WHERE usesysid IS NOT NULL OR backend_type NOT IN ('client backend', 'not initialized')"))) {
      const auto pid = static_cast<pid_t>(TRY(ParseInteger(row[0])));
      const auto reader = allowed_.find(ParseInteger(row[1]).value_or(kPublic));
      if (row[2] == "t" && (reader == allowed_.end() || refused_.Of(row[3], reader->second))) {
        refused.insert(pid);
      } else {
        suspects.erase(pid);
      }
    }
    const std::set<pid_t> alive = ServerProcesses(directory_.path());
    std::erase_if(suspects, [&](pid_t pid) { return !alive.contains(pid); });
    if (suspects.empty()) return {};
    if (Now() > began + kTimeout) {
      return Fail(fmt::format("the session in process {} does not end", *suspects.begin()));
    }
    for (const pid_t pid : suspects) {
      if ((refused.contains(pid) || Now() > began + kLoginPatience) && told.insert(pid).second) {
        spdlog::info("ending the standby's session in process {}, whose role may have changed", pid);
        kill(pid, SIGTERM);
      }
    }
  }
}

}  // namespace pgdiode
