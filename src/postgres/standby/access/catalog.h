// What we ask the standby about the plant's roles and functions.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "postgres/client/connection.h"
#include "postgres/standby/access/answerability.h"
#include "postgres/standby/access/roles.h"

namespace pgdiode {

// Opens a superuser's session in a database.
using Connect = std::function<Result<Connection>(const std::string& database)>;

struct FunctionAudit {
  std::set<Oid> dangerous;  // Functions that control the server or reach its files, and views of secrets.
  std::set<Oid> secret_tables;
  std::map<Oid, std::string> grants;  // As Roles::dangerous_grants.
  std::set<std::string> skipped;      // Databases.
  bool by_ownership = false;          // Whoever comes to own some database gains one of `grants`.
};

Result<std::map<Oid, PostgresRole>> ReadRoles(Connection& session);
// Sets `databases`, `owners` and `granted_in`, unless it fails.
Result<> ReadGrants(Connection& session, Roles& roles);
// Visits every database that accepts connections. One that is closed to readers is skipped if that fails.
Result<FunctionAudit> AuditFunctions(Connection& session, const Connect& connect, const Refusals& refusals);
// Whether replay holds one of the plant's locks, on a relation whose OID is below that.
Result<bool> ReplayHoldsLock(Connection& session, uint32_t below = UINT32_MAX);
// Whether a transaction that has yet to commit may have changed who can read a table of secrets there.
Result<bool> SecretsAreChanging(Connection& session, const std::set<Oid>& secret_tables);
// By HashOid(), the roles that transactions which have yet to commit create with no power of their own, or
// alter in nothing that bears on an open session.
Result<std::set<uint32_t>> HarmlessRoleChanges(Connection& session);

}  // namespace pgdiode
