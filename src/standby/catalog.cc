#include "standby/catalog.h"

namespace pgdiode {
namespace {

// Each is closed to PUBLIC when it is made, so only an explicit grant opens it.
constexpr const char* kDangerousFunctions = R"(
  SELECT p.oid, p.proname, a.grantee FROM pg_proc p LEFT JOIN aclexplode(p.proacl) a ON true
  WHERE p.proacl IS NOT NULL AND p.proname IN (
    'pg_promote', 'pg_wal_replay_pause', 'pg_wal_replay_resume', 'pg_reload_conf', 'pg_start_backup',
    'pg_backup_start', 'pg_read_file', 'pg_read_binary_file', 'lo_import', 'lo_export', 'pg_file_write',
    'pg_file_rename', 'pg_file_unlink', 'dblink_connect_u'))";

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

struct Findings {
  FunctionAudit audit;
  std::map<Oid, std::string> superuser_functions;  // One for each role that may call any.
  std::string file_writer;
};

Result<Oid> ParseOid(const std::string& text) { return static_cast<Oid>(TRY(ParseInteger(text))); }

Result<> AuditDatabase(const std::string& database, const Connect& connect, Findings& findings) {
  FunctionAudit& audit = findings.audit;
  Connection session = TRY(connect(database));
  for (const Row& row : TRY(session.Query(kDangerousFunctions))) {
    audit.dangerous.insert(TRY(ParseOid(row[0])));
    if (!row[2].empty())
      audit.grants[TRY(ParseOid(row[2]))] = fmt::format("{} in database {}", row[1], database);
  }
  for (const Row& row : TRY(session.Query(kSuperuserFunctions))) {
    findings.superuser_functions[TRY(ParseOid(row[1]))] = fmt::format("{} in database {}", row[0], database);
  }
  for (const Row& row : TRY(session.Query(kFileWriters)))
    findings.file_writer = fmt::format("{} in database {}", row[0], database);
  return {};
}

}  // namespace

Result<std::map<Oid, PostgresRole>> ReadRoles(Connection& session) {
  std::map<Oid, PostgresRole> roles;
  for (const Row& row : TRY(session.Query(
           "SELECT r.oid, r.rolname, r.rolcanlogin, r.rolsuper, r.rolreplication, m.admin_option, m.roleid "
           "FROM pg_authid r LEFT JOIN pg_auth_members m ON m.member = r.oid"))) {
    PostgresRole& role = roles[TRY(ParseOid(row[0]))];
    role.name = row[1];
    role.login = row[2] == "t";
    role.superuser = row[3] == "t";
    role.replication = row[4] == "t";
    role.admin |= row[5] == "t";
    if (!row[6].empty()) role.member_of.insert(TRY(ParseOid(row[6])));
  }
  return roles;
}

Result<FunctionAudit> AuditFunctions(Connection& session, const Connect& connect, const Refusals& refusals) {
  Findings findings;
  // A limit of -2 marks a database whose DROP was interrupted.
  for (const Row& row : TRY(session.Query(
           "SELECT datname FROM pg_database WHERE datallowconn AND datconnlimit <> -2 ORDER BY oid"))) {
    const Result<> audited = AuditDatabase(row[0], connect, findings);
    if (audited) continue;
    if (!refusals.Of(row[0], "")) return Fail(audited.error());
    findings.audit.skipped.insert(row[0]);
  }
  if (findings.file_writer.empty()) return findings.audit;
  // With dblink, a function in one database reaches the others.
  for (const auto& [grantee, function] : findings.superuser_functions) {
    findings.audit.grants[grantee] = fmt::format(
        "{}, which runs as a superuser and so could write files with {}", function, findings.file_writer);
  }
  return findings.audit;
}

}  // namespace pgdiode
