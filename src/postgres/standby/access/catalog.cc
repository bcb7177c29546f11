#include "postgres/standby/access/catalog.h"

#include <fmt/format.h>

#include "postgres/standby/process/preload/every_version.h"

namespace pgdiode {
namespace {

// Each is closed to PUBLIC when it is made, so only an explicit grant opens it.
constexpr const char* kDangerousFunctions = R"(
  SELECT p.oid, p.proname, a.grantee FROM pg_proc p LEFT JOIN aclexplode(p.proacl) a ON true
  WHERE p.proacl IS NOT NULL AND p.proname IN (
    'pg_promote', 'pg_wal_replay_pause', 'pg_wal_replay_resume', 'pg_reload_conf', 'pg_start_backup',
    'pg_backup_start', 'pg_read_file', 'pg_read_binary_file', 'lo_import', 'lo_export', 'pg_file_write',
    'pg_file_rename', 'pg_file_unlink', 'dblink_connect_u', 'pg_ls_dir', 'pg_get_wal_block_info'))";

// These hold password hashes, samples of them, or passwords in the clear. All are closed to PUBLIC.
constexpr const char* kSecretCatalogs = R"(
  SELECT relname, a.grantee, c.oid, relkind FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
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
constexpr const char* kFileWriters = R"(
  SELECT 'language ' || lanname FROM pg_language WHERE lanispl AND NOT lanpltrusted
  UNION ALL SELECT 'extension adminpack' FROM pg_extension WHERE extname = 'adminpack')";

// Nothing but replay can have a relation's lock in this mode.
constexpr const char* kLockOfReplay = R"(
  SELECT FROM pg_lock_status() WHERE mode = 'AccessExclusiveLock' AND relation < $1 LIMIT 1)";

// No transaction that has yet to commit is older.
constexpr const char* kAgeOfOldestOpen = "age(pg_snapshot_xmin(pg_current_snapshot())::xid)";

// `query` ends in a WHERE clause.
std::string InEveryVersion(const std::string& query) {
  return fmt::format("{} AND (SELECT pg_read_file('{}', 0, 0, true) IS NULL)", query, kEveryVersion);
}

struct Findings {
  FunctionAudit audit;
  std::map<Oid, std::string> superuser_functions;  // One for each role that may call any.
  bool functions_by_ownership = false;
  std::string file_writer;
};

Result<Oid> ParseOid(const std::string& text) { return static_cast<Oid>(TRY(ParseInteger(text))); }

Result<> AuditDatabase(const std::string& database, Oid owner, const Connect& connect, Findings& findings) {
  FunctionAudit& audit = findings.audit;
  const auto grantee = [&](const std::string& text, bool& by_ownership) -> Result<Oid> {
    const Oid role = TRY(ParseOid(text));
    by_ownership |= role == kDatabaseOwner;
    return role == kDatabaseOwner ? owner : role;
  };
  Connection session = TRY(connect(database));
  for (const Row& row : TRY(session.Query(kDangerousFunctions))) {
    audit.dangerous.insert(TRY(ParseOid(row[0])));
    if (!row[2].empty())
      audit.grants[TRY(grantee(row[2], audit.by_ownership))] =
          fmt::format("execute {} in database {}", row[1], database);
  }
  for (const Row& row : TRY(session.Query(kSecretCatalogs))) {
    (row[3] == "v" ? audit.dangerous : audit.secret_tables).insert(TRY(ParseOid(row[2])));
    if (!row[1].empty())
      audit.grants[TRY(grantee(row[1], audit.by_ownership))] =
          fmt::format("read passwords in {} of database {}", row[0], database);
  }
  for (const Row& row : TRY(session.Query(kSuperuserFunctions))) {
    findings.superuser_functions[TRY(grantee(row[1], findings.functions_by_ownership))] =
        fmt::format("{} in database {}", row[0], database);
  }
  for (const Row& row : TRY(session.Query(kFileWriters)))
    findings.file_writer = fmt::format("{} in database {}", row[0], database);
  return {};
}

}  // namespace

Result<std::map<Oid, PostgresRole>> ReadRoles(Connection& session) {
  std::map<Oid, PostgresRole> roles;
  for (const Row& row : TRY(session.Query(
           "SELECT r.oid, r.rolname, r.rolcanlogin, r.rolsuper, r.rolreplication, m.admin_option, m.roleid, "
           // The options are new in version 16. Read through JSON, a missing column is NULL.
           "bool_or((j->'inherit_option')::bool OR (j->'set_option')::bool) OVER (PARTITION BY r.oid, "
           "m.roleid) "
           "FROM pg_authid r LEFT JOIN pg_auth_members m ON m.member = r.oid, to_jsonb(m) j"))) {
    PostgresRole& role = roles[TRY(ParseOid(row[0]))];
    role.name = row[1];
    role.login = row[2] == "t";
    role.superuser = row[3] == "t";
    role.replication = row[4] == "t";
    role.admin |= row[5] == "t";
    if (!row[6].empty()) role.member_of.insert(TRY(ParseOid(row[6])));
    if (row[7] == "f") role.only_administers.insert(TRY(ParseOid(row[6])));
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

Result<FunctionAudit> AuditFunctions(Connection& session, const Connect& connect, const Refusals& refusals) {
  Findings findings;
  // A limit of -2 marks a database whose DROP was interrupted.
  for (const Row& row : TRY(session.Query("SELECT datname, datdba FROM pg_database WHERE datallowconn AND "
                                          "datconnlimit <> -2 ORDER BY oid"))) {
    const Result<> audited = AuditDatabase(row[0], TRY(ParseOid(row[1])), connect, findings);
    if (audited) continue;
    if (!refusals.Of(row[0], "")) return Fail(audited.error());
    findings.audit.skipped.insert(row[0]);
  }
  if (findings.file_writer.empty()) return findings.audit;
  findings.audit.by_ownership |= findings.functions_by_ownership;
  // With dblink, a function in one database reaches the others.
  for (const auto& [grantee, function] : findings.superuser_functions) {
    findings.audit.grants[grantee] =
        fmt::format("execute {}, which runs as a superuser and so could write files with {}", function,
                    findings.file_writer);
  }
  return findings.audit;
}

Result<bool> ReplayHoldsLock(Connection& session, uint32_t below) {
  return !TRY(session.Query(kLockOfReplay, {std::to_string(below)})).empty();
}

// A grant writes a new version of a row. ANALYZE and VACUUM write theirs in place. The old version's xmax
// would not tell, since it may be a multixact, whose number has no age.
Result<bool> SecretsAreChanging(Connection& session, const std::set<Oid>& secret_tables) {
  // Of a row's versions on one page, a bitmap scan finds only the first.
  TRY(session.Query("SET enable_bitmapscan = off"));
  const std::string recent = fmt::format(R"(
      SELECT count(*) FROM (SELECT oid, xmin FROM pg_class UNION ALL SELECT attrelid, xmin FROM pg_attribute) rows
      WHERE oid = ANY ('{{{}}}') AND age(xmin) BETWEEN 0 AND {})",
                                         fmt::join(secret_tables, ","), kAgeOfOldestOpen);
  const std::string committed = TRY(session.QueryValue(recent));
  return committed != TRY(session.QueryValue(InEveryVersion(recent)));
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
