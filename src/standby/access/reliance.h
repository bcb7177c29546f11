// Asks a standby whose view of the data depends on something, by way of parents, views, policies and
// functions.
#pragma once

#include "pgformat/rights.h"
#include "primary/connection.h"

namespace pgdiode {

// Roles that can log in, by a relation or a function, or by kAllSettings or kMemberships with the OID 0,
// which stand for the role's own. Each key names a database.
using RolesByCause = std::map<Securable, std::set<Oid>>;

// What the plant's grants and policies leave a role of a relation.
struct Remainder {
  bool all_rows = false;
  std::set<uint32_t> columns;  // 0 if it loses none.

  bool operator==(const Remainder&) const = default;
};
using Remainders = std::map<Securable, std::map<Oid, Remainder>>;

// For each of `causes`, all in the session's database, those from whom a change of it may hide something.
// Only a cause of the kind kLent needs roles: those that have lost all but their `remainders`.
Result<RolesByCause> ReadReliance(Connection& session, const RolesByCause& causes, Remainders remainders);

}  // namespace pgdiode
