#include "ops/audit/disclosure.h"

#include <boost/algorithm/string/trim.hpp>

#include "primary/backup/backup_files.h"
#include "primary/failover/find_primary.h"
#include "primary/inventory/plant_survey.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "primary/visit.h"

namespace pgdiode {
namespace {

namespace fs = std::filesystem;

Result<std::vector<std::string>> Column(Connection& sql, const char* query) {
  std::vector<std::string> values;
  for (const Row& row : TRY(sql.Query(query))) values.push_back(row.at(0));
  return values;
}

Result<std::vector<Disclosure::Role>> ReadRoles(Connection& sql) {
  const bool may_look = TRY(sql.QueryValue("SELECT has_table_privilege('pg_authid', 'SELECT')")) == "t";
  std::vector<Disclosure::Role> roles;
  for (const Row& row : TRY(sql.Query(
           may_look ? "SELECT rolname, CASE WHEN rolpassword IS NULL THEN 'none' WHEN rolpassword ~ '^md5' "
                      "THEN 'md5'"
                      " ELSE 'scram-sha-256' END FROM pg_authid WHERE rolname !~ '^pg_' ORDER BY 1"
                    : "SELECT rolname, 'unknown' FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1"))) {
    roles.push_back({row.at(0), row.at(1)});
  }
  return roles;
}

// As the server does in a base backup, this follows no link but a tablespace's.
Result<> Walk(const Path& top, const std::string& prefix, std::vector<PlantFile>& files,
              std::set<std::string>& links) {
  std::error_code error;
  for (fs::recursive_directory_iterator it(top, error), end; !error && it != end; it.increment(error)) {
    const std::string path = prefix + it->path().lexically_relative(top).string();
    std::error_code gone;  // Files come and go while the server runs.
    const fs::file_type type = it->symlink_status(gone).type();
    const uint64_t bytes = type == fs::file_type::regular ? it->file_size(gone) : 0;
    if (gone || type == fs::file_type::directory) continue;
    if (type == fs::file_type::symlink && Path(path).parent_path() == "pg_tblspc") {
      links.insert(path);
    } else {
      files.push_back({path, bytes, type == fs::file_type::regular && IsBackupFile(path)});
    }
  }
  if (!error) return {};
  return Fail(fmt::format("cannot list {}: {}", top.string(), error.message()),
              "run this as the user that owns the data directory, or as root");
}

}  // namespace

Result<Disclosure> SurveyDisclosure(const std::string& conninfo, const Shipped& shipped) {
  Connection sql = TRY(Connection::Open(conninfo, PlantSession(TRY(FindPrimary(conninfo, {}, shipped)))));
  TRY(CheckVersion(sql.server_version()));
  Disclosure disclosure{
      .roles = TRY(ReadRoles(sql)),
      .subscriptions = TRY(Column(sql, "SELECT subname FROM pg_subscription ORDER BY 1")),
      .inventory = TRY(PlantSurvey(conninfo).Take(sql)),
  };
  for (const Row& row : TRY(sql.Query(R"(
      SELECT datname, CASE WHEN has_database_privilege(oid, 'CONNECT') THEN pg_database_size(oid) END,
             datallowconn AND has_database_privilege(oid, 'CONNECT'), oid
      FROM pg_database ORDER BY 1)"))) {
    Disclosure::Database& database = disclosure.databases.emplace_back(Disclosure::Database{row.at(0)});
    if (!row.at(1).empty()) database.bytes = TRY(ParseInteger(row[1]));
    if (row.at(2) != "t") continue;
    bool entered = false;
    const auto list = [&](Connection& inside) -> Result<> {
      entered = true;
      database.user_mappings =
          TRY(Column(inside, "SELECT usename || ' for ' || srvname FROM pg_user_mappings ORDER BY 1"));
      return {};
    };
    const Result<> listed =
        Visit(conninfo, sql, TRY(ParseInteger(row.at(3))), VisitBeside(sql, database.name), list, {});
    if (entered && !listed && listed.error().code != kGaveWay) TRY(listed);
  }
  return disclosure;
}

Result<std::vector<PlantFile>> ListPlantFiles(const Path& pgdata) {
  const std::string major = boost::trim_copy(
      TRY(WithHint(RealDisk().ReadFile(pgdata / "PG_VERSION"),
                   "give the primary's data directory, and run this as the user that owns it, or as root")));
  std::vector<PlantFile> files;
  std::set<std::string> tablespaces;
  TRY(Walk(pgdata, "", files, tablespaces));
  for (const std::string& link : std::set(tablespaces))
    TRY(Walk(pgdata / link, link + "/", files, tablespaces));
  std::ranges::sort(files, {}, &PlantFile::path);

  // The server leaves out some that our own list would let through.
  for (PlantFile& file : files) {
    const std::string& path = file.path;
    const std::string init = path.substr(0, path.find_first_of("._", path.rfind('/') + 1)) + "_init";
    const bool unlogged = path != init && std::ranges::binary_search(files, init, {}, &PlantFile::path);
    const bool other_version =
        path.starts_with("pg_tblspc/") && path.find("/PG_" + major + "_") == std::string::npos;
    if (unlogged || other_version || path == "backup_label") file.crosses = false;
  }
  return files;
}

}  // namespace pgdiode
