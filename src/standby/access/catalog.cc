#include "standby/access/catalog.h"

#include <fmt/format.h>

#include "pgext/shared/every_version.h"

namespace pgdiode {
namespace {

// Each is closed to PUBLIC when it is made, so only an explicit grant opens it.
constexpr const char* kDangerousFunctions = R"(
  SELECT p.proname, a.grantee, p.oid FROM pg_proc p LEFT JOIN aclexplode(p.proacl) a ON true
  WHERE p.proacl IS NOT NULL AND p.proname IN (
    'pg_promote', 'pg_wal_replay_pause', 'pg_wal_replay_resume', 'pg_reload_conf', 'pg_start_backup',
    'pg_backup_start', 'pg_read_file', 'pg_read_binary_file', 'lo_import', 'lo_export', 'pg_file_write',
    'pg_file_rename', 'pg_file_unlink', 'dblink_connect_u', 'pg_ls_dir', 'pg_get_wal_block_info'))";

// These hold password hashes, samples of them, or passwords in the clear. All are closed to PUBLIC.
constexpr const char* kSecretCatalogs = R"(
  SELECT relname, a.grantee, c.oid FROM pg_class c JOIN pg_attribute t ON attrelid = c.oid
    LEFT JOIN aclexplode(relacl || attacl) a ON a.privilege_type = 'SELECT' AND a.grantee <> relowner
  WHERE relnamespace = 'pg_catalog'::regnamespace
    AND (relname, attname) IN (('pg_authid', 'rolpassword'), ('pg_shadow', 'passwd'), ('pg_statistic', 'stavalues1'),
      ('pg_user_mapping', 'umoptions'), ('pg_subscription', 'subconninfo')))";

// Owners and grantees, default privileges too. PostgreSQL lists neither PUBLIC nor its predefined roles
// there.
constexpr const char* kGrants = R"(
  SELECT role, oid, datname, datdba FROM pg_database JOIN (
    SELECT DISTINCT refobjid, CASE WHEN classid = 'pg_database'::regclass THEN objid ELSE dbid END
    FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND deptype IN ('a', 'o')) grants (role, oid) USING (oid)
  UNION ALL SELECT NULL, oid, datname, datdba FROM pg_database)";

// These may run whatever SQL their caller chooses, as a superuser. No test can tell whether one does.
constexpr const char* kSuperuserFunctions = R"(
  SELECT p.oid::regprocedure, a.grantee FROM pg_proc p JOIN pg_authid owner ON owner.oid = p.proowner
    JOIN pg_language l ON l.oid = p.prolang, aclexplode(coalesce(p.proacl, acldefault('f', p.proowner))) a
  WHERE p.prosecdef AND owner.rolsuper AND p.prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
    AND l.lanname NOT IN ('c', 'internal') AND a.grantee <> p.proowner)";

// The ways for a superuser's SQL to write a file that the Sandbox cannot tell from the server's own work.
constexpr const char* kUntrustedLanguages =
    "SELECT 'language ' || lanname FROM pg_language l WHERE lanispl AND NOT lanpltrusted";
constexpr const char* kAdminpack =
    "SELECT 'extension adminpack' FROM pg_extension e WHERE extname = 'adminpack'";

// A limit of -2 marks a database whose DROP was interrupted.
constexpr const char* kOpenDatabases =
    "SELECT datname, datdba, oid FROM pg_database WHERE datallowconn AND datconnlimit <> -2";

// No transaction that has yet to commit is older.
constexpr const char* kAgeOfOldestOpen = "age(pg_snapshot_xmin(pg_current_snapshot())::xid)";

// `query` ends in a WHERE clause.
std::string InEveryVersion(const std::string& query) {
  return fmt::format("{} AND (SELECT pg_read_file('{}', 0, 0, true) IS NULL)", query, kEveryVersion);
}

// An SQL test of a row's xmin or xmax. A frozen row's xmin can have any age, so only one in the range of the
// open transactions is looked up.
std::string InProgress(const std::string& xid) {
  return fmt::format(R"(CASE WHEN age({0}) BETWEEN 1 AND (SELECT {1}) THEN pg_xact_status(
      ((SELECT pg_snapshot_xmin(pg_current_snapshot())::text::int8 + {1}) - age({0}))::text::xid8)
      = 'in progress' ELSE false END)",
                     xid, kAgeOfOldestOpen);
}

// Narrows `query` to the rows of which a part, from one of `tables`, was written by a transaction in
// progress.
std::string Uncommitted(const std::string& query, std::initializer_list<const char*> tables) {
  std::vector<std::string> tests;
  for (const char* table : tables) tests.push_back(InProgress(fmt::format("{}.xmin", table)));
  return InEveryVersion(fmt::format("{} AND ({})", query, fmt::join(tests, " OR ")));
}

// Narrows a query of pg_proc to the versions that their own transaction has not replaced. A function is open
// to PUBLIC between its CREATE and its REVOKE, which no reader will see. A mere row lock sets xmax too, so
// the newer version must be found.
std::string WithoutReplacedFunctions(const char* query) {
  return fmt::format(
      "{} AND NOT ({} AND EXISTS (SELECT FROM pg_proc n WHERE n.oid = p.oid AND {} AND NOT {}))", query,
      InProgress("p.xmax"), InProgress("n.xmin"), InProgress("n.xmax"));
}

Result<Oid> ParseOid(const std::string& text) { return static_cast<Oid>(TRY(ParseInteger(text))); }

enum class Versions { kCommitted, kUncommitted };

Result<> AuditDatabase(const Connect& connect, const std::string& database, Oid owner, Versions versions,
                       PrivilegeAudit& audit) {
  Connection session = TRY(connect(database));
  // Of a row's versions on one page, a bitmap scan finds only the first.
  if (versions == Versions::kUncommitted) TRY(session.Query("SET enable_bitmapscan = off"));
  const auto select = [&](const char* query, std::initializer_list<const char*> tables) {
    return session.Query(versions == Versions::kCommitted ? query : Uncommitted(query, tables));
  };
  const auto select_functions = [&](const char* query) {
    return versions == Versions::kCommitted
               ? session.Query(query)
               : session.Query(Uncommitted(WithoutReplacedFunctions(query), {"p"}));
  };
  const auto grantee = [&](const std::string& text, bool& to_owner) -> Result<Oid> {
    const Oid role = TRY(ParseOid(text));
    to_owner |= role == kDatabaseOwner;
    return role == kDatabaseOwner ? owner : role;
  };
  for (const Row& row : TRY(select_functions(kDangerousFunctions))) {
    audit.watched.insert(TRY(ParseOid(row[2])));
    if (!row[1].empty())
      audit.grants[TRY(grantee(row[1], audit.grants_to_owner))] =
          fmt::format("execute {} in database {}", row[0], database);
  }
  for (const Row& row : TRY(select(kSecretCatalogs, {"c", "t"}))) {
    audit.watched.insert(TRY(ParseOid(row[2])));
    if (!row[1].empty())
      audit.grants[TRY(grantee(row[1], audit.grants_to_owner))] =
          fmt::format("read passwords in {} of database {}", row[0], database);
  }
  for (const Row& row : TRY(select_functions(kSuperuserFunctions))) {
    audit.superuser_functions[TRY(grantee(row[1], audit.functions_to_owner))] =
        fmt::format("{} in database {}", row[0], database);
  }
  for (const Rows& writers : {TRY(select(kUntrustedLanguages, {"l"})), TRY(select(kAdminpack, {"e"}))}) {
    for (const Row& row : writers) audit.file_writer = fmt::format("{} in database {}", row[0], database);
  }
  return {};
}

Result<> AuditDatabases(const Rows& databases, const Connect& connect, const Refusals& refusals,
                        Versions versions, PrivilegeAudit& audit) {
  for (const Row& row : databases) {
    const Result<> audited = AuditDatabase(connect, row[0], TRY(ParseOid(row[1])), versions, audit);
    if (audited) continue;
    if (!refusals.Of(row[0], "")) return Fail(audited.error());
    audit.skipped.insert(row[0]);
  }
  return {};
}

}  // namespace

Result<std::map<Oid, PostgresRole>> ReadRoles(Connection& session) {
  std::map<Oid, PostgresRole> roles;
  for (const Row& row : TRY(session.Query(
           "SELECT r.oid, r.rolname, r.rolcanlogin, r.rolsuper, r.rolreplication, m.admin_option, m.roleid, "
           // The options are new in version 16. Read through JSON, a missing column is NULL.
           "bool_or((j->'inherit_option')::bool OR (j->'set_option')::bool) OVER (PARTITION BY r.oid, "
           "m.roleid), r.rolinherit AND current_setting('server_version_num')::int < 160000, "
           "bool_or((j->'inherit_option')::bool) OVER (PARTITION BY r.oid, m.roleid) "
           "FROM pg_authid r LEFT JOIN pg_auth_members m ON m.member = r.oid, to_jsonb(m) j"))) {
    PostgresRole& role = roles[TRY(ParseOid(row[0]))];
    role.name = row[1];
    role.login = row[2] == "t";
    role.superuser = row[3] == "t";
    role.replication = row[4] == "t";
    role.admin |= row[5] == "t";
    if (!row[6].empty()) role.member_of.insert(TRY(ParseOid(row[6])));
    if (row[7] == "f") role.only_administers.insert(TRY(ParseOid(row[6])));
    role.inherits_any = row[8] == "t";
    if (!row[6].empty() && !role.inherits_any && row[9] != "t")
      role.not_inherited.insert(TRY(ParseOid(row[6])));
  }
  return roles;
}

Result<> ReadGrants(Connection& session, Roles& roles) {
  Roles read;
  for (const Row& row : TRY(session.Query(kGrants))) {
    const Oid database = TRY(ParseOid(row[1]));
    read.databases[database] = row[2];
    read.owners[database] = TRY(ParseOid(row[3]));
    if (!row[0].empty()) read.granted_in[TRY(ParseOid(row[0]))].insert(database);
  }
  roles.databases = std::move(read.databases);
  roles.owners = std::move(read.owners);
  roles.granted_in = std::move(read.granted_in);
  return {};
}

std::map<Oid, std::string> PrivilegeAudit::DangerousGrants() const {
  std::map<Oid, std::string> dangerous = grants;
  if (file_writer.empty()) return dangerous;
  // With dblink, a function in one database reaches the others.
  for (const auto& [grantee, function] : superuser_functions) {
    dangerous[grantee] = fmt::format("execute {}, which runs as a superuser and so could write files with {}",
                                     function, file_writer);
  }
  return dangerous;
}

Result<PrivilegeAudit> AuditPrivileges(Connection& session, const Connect& connect,
                                       const Refusals& refusals) {
  PrivilegeAudit audit;
  const Rows databases = TRY(session.Query(fmt::format("{} ORDER BY oid", kOpenDatabases)));
  TRY(AuditDatabases(databases, connect, refusals, Versions::kCommitted, audit));
  for (const Row& row : databases) audit.open_databases.insert(TRY(ParseOid(row[2])));
  audit.some_closed =
      !TRY(session.Query("SELECT FROM pg_database WHERE NOT datallowconn AND datname <> 'template0'"))
           .empty();
  return audit;
}

Result<> AuditUncommitted(Connection& session, const Connect& connect, const Refusals& refusals, Oid database,
                          PrivilegeAudit& audit) {
  const Rows one = TRY(session.Query(fmt::format("{} AND oid = {}", kOpenDatabases, database)));
  const bool had_file_writer = !audit.file_writer.empty();
  TRY(AuditDatabases(one, connect, refusals, Versions::kUncommitted, audit));
  if (had_file_writer || audit.file_writer.empty()) return {};
  // While there was no file writer, a superuser's new functions passed unaudited, in any database.
  return AuditDatabases(TRY(session.Query(kOpenDatabases)), connect, refusals, Versions::kCommitted, audit);
}

Result<bool> RoleBecomesSuperuser(Connection& session, const Roles& roles) {
  for (const Row& row :
       TRY(session.Query(Uncommitted("SELECT oid FROM pg_authid r WHERE rolsuper", {"r"})))) {
    const auto role = roles.by_oid.find(TRY(ParseOid(row[0])));
    if (role != roles.by_oid.end() && !role->second.superuser) return true;
  }
  return false;
}

Result<std::set<uint32_t>> HarmlessRoleChanges(Connection& session) {
  const std::string query = R"(
      SELECT oid, ctid, rolsuper OR rolreplication OR starts_with(rolname, 'pg_'), hashtextextended(concat_ws(' ',
        rolsuper, rolinherit, rolcreaterole, rolcanlogin, rolreplication, rolbypassrls, rolconnlimit = 0,
        coalesce(rolvaliduntil < now(), false), rolname, rolpassword), 0) FROM pg_authid)";
  std::map<std::string, Row> committed;
  for (const Row& row : TRY(session.Query(query))) committed[row[0]] = row;
  std::set<uint32_t> harmless;
  std::set<uint32_t> others;
  for (const Row& row :
       TRY(session.Query(InEveryVersion(fmt::format("{} WHERE age(xmin) <= {}", query, kAgeOfOldestOpen))))) {
    const auto before = committed.find(row[0]);
    const bool is_new = before == committed.end();
    if (!is_new && before->second[1] == row[1]) continue;
    const bool fine = is_new ? row[2] == "f" : before->second[3] == row[3];
    (fine ? harmless : others).insert(HashOid(TRY(ParseOid(row[0]))));
  }
  for (const uint32_t role : others) harmless.erase(role);
  return harmless;
}

}  // namespace pgdiode
