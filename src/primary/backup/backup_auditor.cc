#include "primary/backup/backup_auditor.h"

#include <set>

#include "primary/plant_session.h"
#include "primary/visit.h"

namespace pgdiode {
namespace {

constexpr int64_t kControlFileBytes = 8192;

// The relations' files in one database, each as "TABLESPACE/FILENODE".
using Filenodes = std::set<std::string>;

Result<Filenodes> ListFilenodes(Connection& sql) {
  // An open transaction may have made a file, and holds a lock until the catalogs show that.
  const Rows locks = TRY(sql.Query(R"(
      SELECT FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
         AND database IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) LIMIT 1)"));
  if (!locks.empty()) return Fail("a relation may be in the making");
  constexpr const char* kFiles = R"(
      SELECT concat(coalesce(nullif(reltablespace, 0), dattablespace), '/', pg_relation_filenode(c.oid))
      FROM pg_class c, pg_database WHERE datname = current_database())";
  Filenodes files;
  for (const Row& row : TRY(QueryInPieces(sql, kFiles, 1))) files.insert(row.at(0));
  return files;
}

// An Omissions::IsStray.
class Catalogs {
 public:
  explicit Catalogs(const BackupAuditor::Server& server) : server_(server) {}

  bool operator()(const FileOwner& owner) { return IsStray(owner).value_or(false); }

 private:
  // A name may be too long for an OID, and then matches none.
  Result<bool> IsStray(const FileOwner& owner) {
    if (owner.tablespace.empty()) return false;
    if (!sql_) sql_ = TRY(server_.Connect());
    if (TRY(sql_->Query("SELECT FROM pg_tablespace WHERE oid::text = $1", {owner.tablespace})).empty())
      return true;
    std::string name;
    if (!owner.database.empty()) {
      const Rows found =
          TRY(sql_->Query("SELECT datname FROM pg_database WHERE oid::text = $1", {owner.database}));
      if (found.empty()) return true;
      name = found[0][0];
    }
    if (owner.filenode.empty()) return false;
    if (listed_ != owner.database) {
      files_ = TRY(name.empty() ? ListFilenodes(*sql_) : ListInside(name, TRY(ParseInteger(owner.database))));
      listed_ = owner.database;
    }
    return !files_.contains(owner.tablespace + '/' + owner.filenode);
  }

  Result<Filenodes> ListInside(const std::string& name, int64_t oid) {
    ConnectOptions options = VisitBeside(*sql_, name);
    options.keywords["target_session_attrs"] = "any";
    options.timeout = server_.options.timeout;
    Filenodes files;
    const auto list = [&](Connection& inside) -> Result<> {
      files = TRY(ListFilenodes(inside));
      return {};
    };
    TRY(Visit(server_.conninfo, *sql_, oid, options, list, server_.stop));
    return files;
  }

  const BackupAuditor::Server& server_;
  std::optional<Connection> sql_;
  std::optional<std::string> listed_;  // The database of `files_`.
  Filenodes files_;
};

}  // namespace

Result<Connection> BackupAuditor::Server::Connect() const {
  return OpenPlantSession(conninfo, options, Need::kOptional, stop);
}

BackupAuditor::BackupAuditor(Connection& replication, Server server) : server_(std::move(server)) {
  replication.OnWarning([kept = warnings_](std::string_view text) { kept->emplace_back(text); });
}

Result<> BackupAuditor::Begin(std::vector<BackupTablespace> tablespaces) {
  omissions_ = Omissions(std::move(tablespaces));
  Catalogs catalogs(server_);
  return CheckWarnings(std::ref(catalogs));
}

Result<> BackupAuditor::CheckTablespace(const std::string& path, const std::optional<TarEntry>& first) {
  if (first && first->kind == TarEntry::Kind::kDirectory) return {};
  Catalogs catalogs(server_);
  return omissions_.LeftOut(path, "is a tablespace whose directory is missing, or is itself a link",
                            std::ref(catalogs));
}

Result<> BackupAuditor::CheckEntry(const TarEntry& entry) {
  // The server reads this one file through a link, but only for the link's own length.
  if (entry.path == "global/pg_control" && entry.size != kControlFileBytes)
    return omissions_.LeftOut(entry.path, "is a symbolic link");
  return CheckWarnings();
}

Result<> BackupAuditor::CheckWarnings(const Omissions::IsStray& is_stray) {
  for (const std::string& warning : std::exchange(*warnings_, {})) TRY(omissions_.Warned(warning, is_stray));
  return {};
}

}  // namespace pgdiode
