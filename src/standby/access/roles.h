// Decides which of the plant's roles may read the mirror. No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "pgformat/rights.h"
#include "standby/feed/wal_records.h"

namespace pgdiode {

// For each role, those of which it is a direct member.
using Graph = std::map<uint32_t, std::set<uint32_t>>;
// The role and all that it is a member of. Whether it inherits or must use SET ROLE makes no difference.
std::set<uint32_t> Reach(const Graph& graph, uint32_t role);

// Each is a role, and a database in which the plant has taken a right from it, or 0 for all.
using Losses = std::set<std::pair<Oid, Oid>>;

// Objects that a reader may not begin to use until replay has caught up with the plant.
struct Withdrawal {
  Securable first;
  Oid last = 0;         // Only large objects come in ranges.
  Oid role = kPublic;   // The one that logs in, or kPublic for all.
  uint32_t column = 0;  // Or 0 for all.

  bool operator==(const Withdrawal&) const = default;
  bool operator<(const Withdrawal& other) const {
    return std::tie(first, last, role, column) < std::tie(other.first, other.last, other.role, other.column);
  }
};
using Withdrawals = std::set<Withdrawal>;

struct PostgresRole {
  std::string name;
  bool login = false;
  bool superuser = false;
  bool replication = false;
  bool admin = false;  // It may grant some role to others.
  std::set<Oid> member_of;
  std::set<Oid> only_administers;  // Of those, the ones that it neither inherits from nor may become.
  std::set<Oid> not_inherited;     // And the ones that it does not inherit from.
  bool inherits_any = false;       // Before version 16 the role decides that, and not each membership.
};

struct Roles {
  std::map<Oid, PostgresRole> by_oid;
  std::map<Oid, std::string> dangerous_grants;  // Something that the role, or kPublic, must not do.
  std::map<Oid, std::string> databases;
  std::map<Oid, Oid> owners;  // Of each database.
  std::map<Oid, std::set<Oid>>
      granted_in;         // The databases where a role owns or was granted anything, by name.
  std::set<Oid> revoked;  // Roles that a commit alters or drops which is not yet replayed.
  std::set<std::pair<uint32_t, uint32_t>> dropped;  // As in Revocations.
  Losses losses;                                    // Ahead of replay too.
  std::set<Oid> unverified;                         // As in Revocations.
  std::set<Oid> closed_databases;  // Those that the plant has dropped or closed to all, ahead of replay.
};

// One reader may enter one database.
struct Admission {
  Oid role = 0;
  Oid database = 0;
  std::string role_name;
  std::string database_name;

  bool operator==(const Admission&) const = default;
  bool operator<(const Admission& other) const {
    return std::tie(role, database, role_name, database_name) <
           std::tie(other.role, other.database, other.role_name, other.database_name);
  }
};
using Admissions = std::set<Admission>;

struct Readers {
  Admissions admissions;
  std::set<Oid> open_to_all;  // Databases in which no grant could let a further reader in.
  std::vector<std::string> warnings;
};

bool FitsHbaFile(const std::string& name);

// The members of `group` that can log in, and that neither have nor can assume any power over the server.
// Each may enter the databases in which something has been granted to it, or to a role of which it is a
// member.
Readers ChooseReaders(const Roles& roles, const std::string& group);

// The roles that `change`, which has yet to be replayed, may give such power or take a membership from. It
// may name too many, but never too few. `harmless` is as from HarmlessRoleChanges().
std::set<Oid> RolesAtRisk(const Roles& roles, const CatalogChange& change, int major_version,
                          const std::set<uint32_t>& harmless = {});

// The roles that `change` alters or drops, or whose membership it may end.
std::set<Oid> RolesRevoked(const Roles& roles, const CatalogChange& change, int major_version);

}  // namespace pgdiode
