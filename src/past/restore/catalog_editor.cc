#include "past/restore/catalog_editor.h"

#include <fmt/ranges.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <iomanip>
#include <regex>
#include <sstream>

namespace pgdiode {
namespace {

using Columns = std::map<std::string, std::string>;  // An empty value is NULL.
using Oids = std::map<std::string, Oid>;

// OIDs need be unique only within one catalog. These are counted down from here.
constexpr Oid kLastOid = 4'000'000'000;
constexpr const char* kBootstrapSuperuser = "10";

// Names may be in any encoding, so they travel in hexadecimal, and rows are chosen by numbers alone.
std::string Encode(const Columns& columns) {
  std::string text;
  for (const auto& [name, value] : columns)
    text += fmt::format("{}{}{}{}", name, value.empty() ? "" : "=", value, '\0');
  return boost::algorithm::hex(text);
}

std::string ArrayOf(const std::set<std::string>& items) {
  std::ostringstream text;
  for (const std::string& item : items) text << (text.tellp() > 0 ? "," : "") << std::quoted(item);
  return '{' + text.str() + '}';
}

Result<> Insert(Connection& session, const std::string& catalog, const Columns& columns) {
  TRY(session.Query("SELECT binary_upgrade_set_missing_value($1::regclass, '', $2)",
                    {catalog, Encode(columns)}));
  return {};
}

// With no columns, it deletes the rows.
Result<> Update(Connection& session, std::string_view catalog, std::string_view where,
                const Columns& columns) {
  TRY(session.Query(
      fmt::format("SELECT count(binary_upgrade_set_missing_value(tableoid, ctid::text, $1)) FROM {} WHERE {}",
                  catalog, where),
      {Encode(columns)}));
  return {};
}

Result<std::string> FreeOid(Connection& session, std::string_view catalog) {
  return session.QueryValue(
      fmt::format("SELECT max(n) FROM generate_series({1} - (SELECT count(*) FROM {0}), {1}) n "
                  "WHERE n::oid NOT IN (SELECT oid FROM {0})",
                  catalog, kLastOid));
}

Result<std::string> OidOf(const Oids& roles, const std::string& role) {
  const auto found = roles.find(role);
  if (found == roles.end()) return Fail(fmt::format("there is no role {}", role));
  return std::to_string(found->second);
}

Result<> WriteMemberships(Connection& session, const Oids& roles, const std::string& member,
                          const RoleDefinition& definition) {
  TRY(Update(session, "pg_auth_members", "member = " + member, {}));
  for (const auto& [group, membership] : definition.member_of) {
    Columns row = {{"roleid", TRY(OidOf(roles, group))},
                   {"member", member},
                   {"grantor", kBootstrapSuperuser},
                   {"admin_option", "f"}};
    if (session.server_version() >= 160000) {
      row["oid"] = TRY(FreeOid(session, "pg_auth_members"));
      row["inherit_option"] = fmt::to_string(membership.inherit);
      row["set_option"] = fmt::to_string(membership.set);
    } else if (!membership.set) {
      continue;  // Before version 16, every member may use SET ROLE.
    }
    TRY(Insert(session, "pg_auth_members", row));
  }
  return {};
}

// A custom setting can be a right, since a policy may go by it. The listed ones change no answer, but an old
// value could shut a reader out, or escape today's limits and logging. All others belong to the past.
bool IsTakenFromToday(const std::string& setting) {
  static const std::regex listed(
      "role|(default_)?transaction_.*|.*_preload_libraries|dynamic_library_path|.*_timeout|temp_.*|"
      ".*work_mem|max_stack_depth|max_parallel_.*|jit.*|log_.*");
  const std::string name = setting.substr(0, setting.find('='));
  return name.find('.') != std::string::npos || DecidesOnLargeObjects(setting) ||
         std::regex_match(name, listed);
}

RoleDefinition::Settings WithTodaysRights(const RoleDefinition::Settings& then,
                                          const RoleDefinition::Settings& today) {
  RoleDefinition::Settings mixed;
  const auto take = [&](const RoleDefinition::Settings& from, bool rights) {
    for (const auto& [database, settings] : from) {
      for (const std::string& setting : settings) {
        if (IsTakenFromToday(setting) == rights) mixed[database].insert(setting);
      }
    }
  };
  take(then, false);
  take(today, true);
  return mixed;
}

Result<> WriteSettings(Connection& session, const std::string& role, const RoleDefinition::Settings& all) {
  TRY(Update(session, "pg_db_role_setting", "setrole = " + role, {}));
  Oids databases = TRY(ReadOpenDatabases(session));
  databases[""] = 0;
  for (const auto& [database, settings] : all) {
    if (!databases.contains(database)) continue;
    TRY(Insert(session, "pg_db_role_setting",
               {{"setdatabase", std::to_string(databases[database])},
                {"setrole", role},
                {"setconfig", ArrayOf(settings)}}));
  }
  return {};
}

// The text of an aclitem[] with the grants on one column, or on the whole object.
std::string Acl(const Privileges& privileges, int column) {
  const auto name = [](const std::string& role) {
    return role.empty() ? "" : '"' + boost::replace_all_copy(role, "\"", "\"\"") + '"';
  };
  std::map<std::string, std::string> letters;
  for (const Grant& grant : privileges.grants) {
    if (grant.column == column) letters[grant.role] += grant.privilege;
  }
  std::set<std::string> items;
  for (const auto& [role, held] : letters)
    items.insert(fmt::format("{}={}/{}", name(role), held, name(privileges.owner)));
  return ArrayOf(items);
}

Result<> WriteColumnGrants(Connection& session, Oid relation, const CatalogObject& had, Privileges wanted) {
  std::map<int, std::string> columns;
  for (const Grant& grant : wanted.grants) columns[grant.column] = grant.column_name;
  for (const Grant& grant : had.other_grants) {
    if (columns.emplace(grant.column, grant.column_name).first->second == grant.column_name)
      wanted.grants.insert(grant);
  }
  columns.erase(0);
  if (std::ranges::any_of(had.privileges.grants, &Grant::column))
    TRY(Update(session, "pg_attribute", fmt::format("attrelid = {} AND attacl IS NOT NULL", relation),
               {{"attacl", ""}}));
  for (const auto& [number, name] : columns) {
    TRY(Update(session, "pg_attribute",
               fmt::format("attrelid = {} AND attnum = {} AND namesend(attname) = decode('{}', 'hex')",
                           relation, number, boost::algorithm::hex(name)),
               {{"attacl", Acl(wanted, number)}}));
  }
  return {};
}

struct CatalogOfKind {
  const char* name;
  const char* owner;
  const char* acl;
};

CatalogOfKind CatalogOf(ObjectId::Kind kind) {
  static const std::map<ObjectId::Kind, CatalogOfKind> catalogs = {
      {ObjectId::kDatabase, {"pg_database", "datdba", "datacl"}},
      {ObjectId::kSchema, {"pg_namespace", "nspowner", "nspacl"}},
      {ObjectId::kRelation, {"pg_class", "relowner", "relacl"}},
      {ObjectId::kFunction, {"pg_proc", "proowner", "proacl"}},
      {ObjectId::kLargeObject, {"pg_largeobject_metadata", "lomowner", "lomacl"}}};
  return catalogs.at(kind);
}

Result<> WriteGrants(Connection& session, const std::map<ObjectId, Privileges>& wanted) {
  const Oids roles = TRY(ReadRoleOids(session));
  std::vector<Oid> built_ins;
  for (const auto& [id, privileges] : wanted) {
    if (id.kind == ObjectId::kFunction && id.IsBuiltIn()) built_ins.push_back(id.oid);
  }
  // One query serves all that get the same, as thousands of partitions may.
  std::map<std::pair<ObjectId::Kind, Columns>, std::vector<Oid>> batches;
  for (const auto& [id, object] : TRY(ReadObjects(session, built_ins, /*other_grants=*/true))) {
    const auto found = wanted.find(id);
    if (found == wanted.end() || found->second == object.privileges) continue;
    Privileges privileges = found->second;
    privileges.grants.insert(object.other_grants.begin(), object.other_grants.end());
    const CatalogOfKind catalog = CatalogOf(id.kind);
    const Columns row = {{catalog.owner, TRY(OidOf(roles, privileges.owner))},
                         {catalog.acl, Acl(privileges, 0)}};
    batches[{id.kind, row}].push_back(id.oid);
    TRY(WriteColumnGrants(session, id.oid, object, found->second));
  }
  for (const auto& [edit, oids] : batches) {
    const auto& [kind, row] = edit;
    const std::string any = fmt::format("ANY ('{{{}}}')", fmt::join(oids, ","));
    // pg_stats shows the samples of an index's expressions to the index's owner.
    if (kind == ObjectId::kRelation) {
      TRY(Update(
          session, "pg_class",
          fmt::format("relowner <> {} AND oid IN (SELECT indexrelid FROM pg_index WHERE indrelid = {})",
                      row.at("relowner"), any),
          {{"relowner", row.at("relowner")}}));
    }
    TRY(Update(session, CatalogOf(kind).name, "oid = " + any, row));
  }
  return {};
}

std::string ClosureOf(ObjectId id) {
  return fmt::format("(objoid, classoid, objsubid) = ({}, 0, {})", id.oid, static_cast<int>(id.kind));
}

Result<> WriteClosure(Connection& session, ObjectId id, const std::string& owner,
                      const std::set<std::string>& users, bool exists) {
  Privileges privileges{owner};
  for (const std::string& user : users) privileges.grants.insert({.role = user});
  const Columns row = {{"objoid", std::to_string(id.oid)},
                       {"classoid", "0"},
                       {"objsubid", std::to_string(static_cast<int>(id.kind))},
                       {"privtype", "i"},
                       {"initprivs", Acl(privileges, 0)}};
  // pg_stats and pg_stats_ext show samples of a table to all who have a grant on it.
  if (id.kind == ObjectId::kRelation) {
    TRY(Update(
        session, "pg_statistic",
        fmt::format("starelid IN (SELECT indexrelid FROM pg_index WHERE indrelid = {0} UNION SELECT {0})",
                    id.oid),
        {}));
    TRY(Update(session, "pg_statistic_ext_data",
               fmt::format("stxoid IN (SELECT oid FROM pg_statistic_ext WHERE stxrelid = {})", id.oid), {}));
  }
  return exists ? Update(session, "pg_init_privs", ClosureOf(id), row)
                : Insert(session, "pg_init_privs", row);
}

}  // namespace

Result<> WriteRoles(Connection& session, const RoleDefinitions& roles) {
  const std::string own = TRY(session.QueryValue("SELECT session_user"));
  RoleDefinitions had = TRY(ReadRoleDefinitions(session));
  Oids oids = TRY(ReadRoleOids(session));
  for (const auto& [name, role] : roles) {
    if (name == own || had[name].attributes == role.attributes) continue;
    if (oids.contains(name)) {
      TRY(Update(session, "pg_authid", fmt::format("oid = {}", oids[name]), role.attributes));
      continue;
    }
    Columns row = role.attributes;
    row["oid"] = TRY(FreeOid(session, "pg_authid"));
    row["rolname"] = name;
    TRY(Insert(session, "pg_authid", row));
  }
  oids = TRY(ReadRoleOids(session));
  for (const auto& [name, role] : roles) {
    const std::string oid = TRY(OidOf(oids, name));
    if (had[name].member_of != role.member_of) TRY(WriteMemberships(session, oids, oid, role));
    const bool is_new = had[name].attributes.empty();
    const auto settings = is_new ? role.settings : WithTodaysRights(had[name].settings, role.settings);
    if (had[name].settings != settings) TRY(WriteSettings(session, oid, settings));
  }
  return {};
}

Result<> WritePrivileges(Connection& session, const PrivilegePlan& plan) {
  // Readers are at work meanwhile, so a grant never stands without its closure.
  const Closures had = TRY(ReadClosures(session));
  for (const auto& [id, users] : plan.closures) {
    if (!had.contains(id) || had.at(id) != users)
      TRY(WriteClosure(session, id, plan.privileges.at(id).owner, users, had.contains(id)));
  }
  TRY(WriteGrants(session, plan.privileges));
  for (const auto& [id, users] : had) {
    if (!plan.closures.contains(id)) TRY(Update(session, "pg_init_privs", ClosureOf(id), {}));
  }
  return {};
}

}  // namespace pgdiode
