// What we ask the standby about the plant's roles and functions.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "primary/connection.h"
#include "standby/access/answerability.h"
#include "standby/access/roles.h"

namespace pgdiode {

// Opens a superuser's session in a database.
using Connect = std::function<Result<Connection>(const std::string& database)>;

// The privileges, in all databases, that would give a reader power over the server or its secrets.
struct PrivilegeAudit {
  // By grantee, what it may do: read passwords, or call a function that controls the server or its files.
  std::map<Oid, std::string> grants;
  std::map<Oid, std::string>
      superuser_functions;       // By grantee, one SECURITY DEFINER function of a superuser.
  std::string file_writer;       // An untrusted language or adminpack, which makes those functions dangerous.
  bool grants_to_owner = false;  // One of `grants` is to pg_database_owner.
  bool functions_to_owner = false;  // One of `superuser_functions` is.
  std::set<Oid> watched;            // Those functions, and the catalogs that hold passwords.
  std::set<std::string> skipped;    // Databases.
  std::set<Oid> open_databases;
  // A database refuses connections, so any grant may come to light when the plant opens or copies it.
  bool some_closed = false;

  std::map<Oid, std::string> DangerousGrants() const;  // As in Roles.
  // Whether a role gains one of those by becoming the owner of a database.
  bool OwnersGain() const { return grants_to_owner || (functions_to_owner && !file_writer.empty()); }
};

Result<std::map<Oid, PostgresRole>> ReadRoles(Connection& session);
// Sets `databases`, `owners` and `granted_in`, unless it fails.
Result<> ReadGrants(Connection& session, Roles& roles);
// Visits every database that accepts connections. One that is closed to readers is skipped if that fails.
Result<PrivilegeAudit> AuditPrivileges(Connection& session, const Connect& connect, const Refusals& refusals);
// Adds to `audit` what transactions that have yet to commit would grant in one database.
Result<> AuditUncommitted(Connection& session, const Connect& connect, const Refusals& refusals, Oid database,
                          PrivilegeAudit& audit);
// Whether a transaction that has yet to commit makes a superuser of a role that exists.
Result<bool> RoleBecomesSuperuser(Connection& session, const Roles& roles);
// By HashOid(), the roles that transactions which have yet to commit create with no power of their own, or
// alter in nothing that bears on an open session.
Result<std::set<uint32_t>> HarmlessRoleChanges(Connection& session);

}  // namespace pgdiode
