#include "postgres/client/backup_auditor.h"

#include "postgres/client/plant_session.h"
#include "postgres/client/visit.h"

namespace pgdiode {
namespace {

constexpr int64_t kControlFileBytes = 8192;

// Whether the session's database has no relation for the file.
Result<bool> HasNoRelation(Connection& sql, const FileOwner& owner) {
  // An open transaction may have made the file, and holds a lock until the catalogs show that.
  const Rows locks = TRY(sql.Query(R"(
      SELECT FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
         AND database IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) LIMIT 1)"));
  const std::string relation = TRY(sql.QueryValue(R"(
      SELECT pg_filenode_relation($1::oid, n::int8::oid) FROM least($2::numeric, 4294967295) n)",
                                                  {owner.tablespace, owner.filenode}));
  return locks.empty() && relation.empty();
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
    if (!owner.database.empty()) {
      const Rows found = TRY(sql_->Query(
          "SELECT datname, current_database() FROM pg_database WHERE oid::text = $1", {owner.database}));
      if (found.empty() || owner.filenode.empty()) return found.empty();
      if (found[0][0] != found[0][1]) return IsStrayIn(found[0][0], owner);
    }
    if (owner.filenode.empty()) return false;
    return HasNoRelation(*sql_, owner);
  }

  Result<bool> IsStrayIn(const std::string& database, const FileOwner& owner) {
    ConnectOptions options = server_.options;
    options.keywords["dbname"] = database;
    bool stray = false;
    const auto ask = [&](Connection& inside) -> Result<> {
      stray = TRY(HasNoRelation(inside, owner));
      return {};
    };
    TRY(Visit(server_.conninfo, *sql_, TRY(ParseInteger(owner.database)), options, ask, server_.stop));
    return stray;
  }

  const BackupAuditor::Server& server_;
  std::optional<Connection> sql_;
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
