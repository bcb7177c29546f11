#include "standby/access/roles.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

namespace pgdiode {
namespace {

constexpr Oid kBootstrapSuperuser = 10;

// Roles are known by HashOid() here, since that is all that a commit tells of one that it creates.
Graph Memberships(const Roles& roles) {
  Graph graph;
  for (const auto& [oid, role] : roles.by_oid) {
    std::set<uint32_t>& parents = graph[HashOid(oid)];
    parents.insert(HashOid(kPublic));
    for (const Oid parent : role.member_of) parents.insert(HashOid(parent));
  }
  return graph;
}

// A list of the harmless ones, so that a role which a later PostgreSQL adds is refused. pg_read_all_data is
// not among them: it reads password hashes, and the passwords of user mappings and subscriptions.
bool IsPowerfulBuiltIn(const std::string& name) {
  static const std::set<std::string> only_read = {"pg_monitor", "pg_read_all_settings", "pg_read_all_stats",
                                                  "pg_stat_scan_tables"};
  return name.starts_with("pg_") && !only_read.contains(name);
}

// The roles that have power of their own, and what it is.
std::map<uint32_t, std::string> Powers(const Roles& roles) {
  std::map<uint32_t, std::string> powers;
  for (const auto& [oid, deed] : roles.dangerous_grants) {
    const auto role = roles.by_oid.find(oid);
    powers[HashOid(oid)] =
        fmt::format("{} may {}", role == roles.by_oid.end() ? "PUBLIC" : role->second.name, deed);
  }
  for (const auto& [oid, role] : roles.by_oid) {
    if (IsPowerfulBuiltIn(role.name)) powers[HashOid(oid)] = "it is a member of " + role.name;
    if (role.replication) powers[HashOid(oid)] = role.name + " has REPLICATION";
    if (role.superuser) powers[HashOid(oid)] = role.name + " is a superuser";
  }
  return powers;
}

// Finds the (member, role) pairs with this hash by trying each member and grantor.
std::vector<std::pair<uint32_t, uint32_t>> Explain(uint32_t hash, const Graph& graph,
                                                   const std::set<uint32_t>& grantors) {
  std::vector<std::pair<uint32_t, uint32_t>> pairs;
  for (const uint32_t grantor : grantors) {
    for (const auto& member : graph) {
      const uint32_t role = std::rotr(hash ^ member.first ^ std::rotl(grantor, 16), 8);
      if (graph.contains(role)) pairs.emplace_back(member.first, role);
    }
  }
  return pairs;
}

std::set<uint32_t> Grantors(const Roles& roles, int major_version) {
  if (major_version < 16) return {0};  // No part of the key.
  std::set<uint32_t> grantors = {HashOid(kBootstrapSuperuser)};
  for (const auto& [oid, role] : roles.by_oid) {
    if (role.admin) grantors.insert(HashOid(oid));
  }
  return grantors;
}

}  // namespace

std::set<uint32_t> Reach(const Graph& graph, uint32_t role) {
  std::set<uint32_t> reached;
  for (std::vector<uint32_t> next{role}; !next.empty();) {
    const auto parents = graph.find(next.back());
    const bool fresh = reached.insert(next.back()).second;
    next.pop_back();
    if (fresh && parents != graph.end())
      next.insert(next.end(), parents->second.begin(), parents->second.end());
  }
  return reached;
}

// Even in quotes, pg_hba.conf takes a leading slash for a regular expression, and has no way to write a
// newline.
bool FitsHbaFile(const std::string& name) {
  return !name.starts_with('/') && std::none_of(name.begin(), name.end(), [](uint8_t c) { return c < ' '; });
}

Readers ChooseReaders(const Roles& roles, const std::string& group) {
  const auto named = std::find_if(roles.by_oid.begin(), roles.by_oid.end(),
                                  [&](const auto& role) { return role.second.name == group; });
  if (named == roles.by_oid.end()) {
    return {
        .warnings = {fmt::format(
            "nobody can log in, since there is no role {}: create it on the plant and grant it to readers",
            group)}};
  }
  const Graph graph = Memberships(roles);
  const auto powers = Powers(roles);
  std::map<uint32_t, std::set<Oid>> granted_in;
  for (const auto& [oid, databases] : roles.granted_in) granted_in[HashOid(oid)] = databases;
  Readers readers;
  for (const auto& database : roles.databases) readers.open_to_all.insert(database.first);
  for (const auto& [oid, role] : roles.by_oid) {
    const std::set<uint32_t> reach = Reach(graph, HashOid(oid));
    if (!role.login || !reach.contains(HashOid(named->first))) continue;
    std::string objection = FitsHbaFile(role.name) ? "" : "pg_hba.conf cannot hold its name";
    std::set<Oid> databases;
    for (const uint32_t reached : reach) {
      if (const auto power = powers.find(reached); power != powers.end()) objection = power->second;
      if (const auto granted = granted_in.find(reached); granted != granted_in.end())
        databases.insert(granted->second.begin(), granted->second.end());
    }
    std::erase_if(databases, [&](Oid database) {
      return !roles.databases.contains(database) || !FitsHbaFile(roles.databases.at(database));
    });
    if (objection.empty()) {
      std::erase_if(readers.open_to_all, [&](Oid database) { return !databases.contains(database); });
      if (databases.empty()) objection = "nothing is granted to it or its groups by name, not even CONNECT";
    }
    if (!objection.empty()) {
      readers.warnings.push_back(
          fmt::format("role {} is refused until this is changed on the plant: {}", role.name, objection));
      continue;
    }
    const bool everywhere =
        roles.losses.contains({oid, 0}) ||
        std::ranges::any_of(roles.revoked, [&](Oid lost) { return reach.contains(HashOid(lost)); });
    const auto shut_out = [&, reader = oid](Oid database) {
      return everywhere || roles.losses.contains({reader, database});
    };
    // A database that the plant has dropped is worth a warning only if the reader has no other.
    const bool lost_a_right = std::ranges::any_of(databases, [&](Oid database) {
      return shut_out(database) && !roles.closed_databases.contains(database);
    });
    std::erase_if(databases, shut_out);
    if (lost_a_right || databases.empty()) {
      readers.warnings.push_back(
          fmt::format("role {} is refused{} until replay reaches the plant's change to its rights", role.name,
                      databases.empty() ? "" : " in some databases"));
    }
    for (const Oid database : databases)
      readers.admissions.insert({oid, database, role.name, roles.databases.at(database)});
  }
  return readers;
}

std::set<Oid> RolesAtRisk(const Roles& roles, const CatalogChange& change, int major_version,
                          const std::set<uint32_t>& harmless) {
  const Graph before = Memberships(roles);
  Graph after = before;
  std::set<uint32_t> suspects = change.roles;
  for (const uint32_t role : harmless) suspects.erase(role);
  for (const uint32_t role : change.roles) after[role];
  for (const auto& power : Powers(roles)) suspects.insert(power.first);
  if (change.unknown) suspects.insert(HashOid(kPublic));

  const std::set<uint32_t> grantors = Grantors(roles, major_version);
  for (const uint32_t hash : change.memberships) {
    const auto pairs = Explain(hash, after, grantors);
    if (pairs.empty()) suspects.insert(HashOid(kPublic));
    for (const auto& [member, role] : pairs) {
      // A session keeps a role that it has set even once that is revoked, where no later check would see it.
      if (before.contains(member) && before.at(member).contains(role)) suspects.insert(member);
      after[member].insert(role);
    }
  }

  std::set<Oid> at_risk;
  for (const auto& role : roles.by_oid) {
    for (const uint32_t reached : Reach(after, HashOid(role.first))) {
      if (suspects.contains(reached)) at_risk.insert(role.first);
    }
  }
  return at_risk;
}

std::set<Oid> RolesRevoked(const Roles& roles, const CatalogChange& change, int major_version) {
  const Graph graph = Memberships(roles);
  const std::set<uint32_t> grantors = Grantors(roles, major_version);
  std::set<uint32_t> changed = change.roles;
  for (const uint32_t hash : change.memberships) {
    for (const auto& [member, role] : Explain(hash, graph, grantors)) {
      if (graph.at(member).contains(role)) changed.insert(member);
    }
  }
  std::set<Oid> revoked;
  for (const auto& role : roles.by_oid) {
    if (changed.contains(HashOid(role.first))) revoked.insert(role.first);
  }
  return revoked;
}

}  // namespace pgdiode
