// Reads roles and privileges from a server's catalogs, as a superuser. No query locks a user's table.
#pragma once

#include "past/restore/privileges.h"
#include "primary/connection.h"

namespace pgdiode {

Result<RoleDefinitions> ReadRoleDefinitions(Connection& session);
// The OIDs of roles, or of databases, by name.
Result<std::map<std::string, Oid>> ReadRoleOids(Connection& session);
Result<std::map<std::string, Oid>> ReadAllDatabases(Connection& session);
Result<std::map<std::string, Oid>> ReadOpenDatabases(Connection& session);

// The objects of the session's database, and that database itself. Of the 3,000 built-in functions with
// default privileges, it lists only `built_ins`.
Result<CatalogObjects> ReadObjects(Connection& session, const std::vector<Oid>& built_ins = {},
                                   bool other_grants = false);
// Adds what is needed only of the past.
Result<> ReadQueryTraits(Connection& session, CatalogObjects& objects);
Result<Dependents> ReadDependents(Connection& session);
// What WriteClosures() has written.
Result<Closures> ReadClosures(Connection& session);

}  // namespace pgdiode
