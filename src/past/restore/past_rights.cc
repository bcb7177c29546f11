#include "past/restore/past_rights.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "past/restore/catalog_editor.h"

namespace pgdiode {
namespace {

// Whether a role and all of its groups are on both sides, and `holds` is true of the two definitions of each.
bool HoldsWithGroups(const std::string& name, const RoleDefinitions& before, const RoleDefinitions& after,
                     const auto& holds) {
  std::set<std::string> seen;
  for (std::vector<std::string> next = {name}; !next.empty();) {
    const std::string role = std::move(next.back());
    next.pop_back();
    if (!seen.insert(role).second) continue;
    if (!before.contains(role) || !after.contains(role) || !holds(before.at(role), after.at(role)))
      return false;
    for (const auto& [group, membership] : before.at(role).member_of) next.push_back(group);
  }
  return true;
}

// Whether the role could still log in `then` with the password, and had each membership, that it had
// `earlier`.
bool KeptItsAccount(const std::string& name, const RoleDefinitions& earlier, const RoleDefinitions& then) {
  const auto is_kept = [&](const RoleDefinition& before, const RoleDefinition& after) {
    return std::ranges::all_of(before.member_of, [&](const auto& group) {
      const auto kept = after.member_of.find(group.first);
      return kept != after.member_of.end() && kept->second.inherit >= group.second.inherit &&
             kept->second.set >= group.second.set;
    });
  };
  return HoldsWithGroups(name, earlier, then, is_kept) &&
         std::ranges::all_of(std::array{"rolcanlogin", "rolpassword"}, [&](const char* column) {
           return earlier.at(name).attributes.at(column) == then.at(name).attributes.at(column);
         });
}

std::map<std::string, std::string> RenamedRoles(const std::map<std::string, Oid>& then,
                                                const TodaysRights& today) {
  std::map<Oid, std::string> names;
  for (const auto& [name, oid] : today.role_oids) {
    if (today.roles.contains(name)) names[oid] = name;
  }
  std::map<std::string, std::string> renamed;
  for (const auto& [name, oid] : then) {
    if (names.contains(oid) && names[oid] != name) renamed[name] = names[oid];
  }
  return renamed;
}

std::string ClosedWarning(const std::string& database, const std::vector<std::string>& names) {
  return fmt::format(
      "in database {}, some or all readers may not read {}: dropped or redefined since, or perhaps "
      "restricted by rows that have changed. Hint: --allow NAME or the mirror's past.allow opens one to "
      "those "
      "who could read it then",
      database, fmt::join(names, ", "));
}

}  // namespace

Result<bool> PastRights::Update(Connection& session, const Connect& connect, const AdmitOnly& admit_only) {
  const std::shared_ptr<const TodaysRights> today = poller_.Latest().value_or(nullptr);
  if (today == written_) return false;

  // A session keeps a role that it has set, and outlives its password. So those whose roles change go first.
  const std::shared_ptr<const TodaysRights> before = std::exchange(written_, nullptr);
  Logins staying = std::exchange(logins_, {});
  std::erase_if(staying, [&](const auto& login) {
    return !today || !today->logins.contains(login) || !Admits(*today, login) ||
           !HoldsWithGroups(login.first, before->roles, today->roles, std::equal_to());
  });
  TRY(admit_only(staying));
  if (!today) return true;
  TRY(Write(*today, session, connect));
  written_ = today;
  logins_ = today->logins;
  std::erase_if(logins_, [&](const auto& login) { return !Admits(*today, login); });
  return true;
}

// A mirror from before the moment cannot tell what the plant had taken away by then.
bool PastRights::Admits(const TodaysRights& today, const Logins::value_type& login) const {
  return SpeaksFor(today, login.second) &&
         (!today.predate_moment || KeptItsAccount(login.first, today.roles, original_roles_));
}

bool PastRights::SpeaksFor(const TodaysRights& today, const std::string& database) const {
  const auto then = originals_.find(database);
  return then != originals_.end() &&
         (then->second.rows.empty() || today.unchanged_tables.contains(database)) &&
         std::ranges::none_of(today.database_oids, [&](const auto& other) {
           return other.second == then->second.oid && other.first != database;
         });
}

Result<> PastRights::Write(const TodaysRights& today, Connection& session, const Connect& connect) {
  if (original_roles_.empty()) original_roles_ = TRY(ReadRoleDefinitions(session));
  TRY(WriteRoles(session, today.roles));
  const auto renamed = RenamedRoles(TRY(ReadRoleOids(session)), today);
  std::set<std::string> unknown = allowed_;
  for (const auto& [database, oid] : TRY(ReadOpenDatabases(session))) {
    if (!today.databases.contains(database)) continue;
    Connection inside = TRY(connect(database));
    if (!originals_.contains(database)) {
      Original original{oid, TRY(ReadObjects(inside))};
      TRY(ReadQueryTraits(inside, original.objects));
      original.dependents = TRY(ReadDependents(inside));
      original.rows = TRY(DigestRows(inside, original.objects));
      if (!original.rows.empty()) poller_.Watch(database, original.rows);
      originals_[database] = std::move(original);
    }
    Original& then = originals_[database];
    std::set<std::string> allowed;
    for (const std::string& pattern : allowed_) {
      std::set<std::string> names = AllowedNames(then.objects, pattern);
      if (!names.empty()) unknown.erase(pattern);
      allowed.merge(names);
    }
    if (!then.rows.empty() && !today.unchanged_tables.contains(database)) continue;
    for (const RowsDigest& rows : then.rows) {
      then.objects.at({ObjectId::kRelation, rows.table}).proof =
          today.unchanged_tables.at(database).contains(rows.table) ? CatalogObject::kPlain
                                                                   : CatalogObject::kItsRows;
    }
    CatalogObjects mirrors = today.databases.at(database);
    if (today.predate_moment) KeepOnlyRightsOf(then.objects, mirrors);
    PrivilegePlan plan =
        PlanPrivileges(then.objects, then.dependents, mirrors, today.roles, allowed, renamed);
    TRY(WritePrivileges(inside, plan));
    std::set<std::string>& named = named_[database];
    std::erase_if(plan.closed, [&](const std::string& name) { return !named.insert(name).second; });
    if (!plan.closed.empty()) Warn(ClosedWarning(database, plan.closed));
  }
  for (const std::string& name : unknown)
    Warn(
        fmt::format("the allowed {} names no table, view or function of that time. Hint: give SCHEMA.NAME, "
                    "without quotes, or SCHEMA.NAME(TYPE,TYPE)",
                    name));
  return {};
}

void PastRights::Warn(const std::string& warning) {
  if (warned_.insert(warning).second) spdlog::warn("{}", warning);
}

}  // namespace pgdiode
