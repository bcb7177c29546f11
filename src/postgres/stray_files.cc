#include "postgres/stray_files.h"

namespace pgdiode {

bool StrayFiles::IsStray(const FileOwner& owner) { return Ask(owner).value_or(false); }

// No session is kept, since one would stand in the way of CREATE DATABASE and DROP DATABASE.
Result<bool> StrayFiles::Ask(const FileOwner& owner) {
  if (owner.tablespace.empty()) return false;
  Connection sql = TRY(Connection::Open(conninfo_, options_, stop_));
  // No OID is as long as some names, so the names are compared as text.
  if (TRY(sql.Query("SELECT FROM pg_tablespace WHERE oid::text = $1", {owner.tablespace})).empty())
    return true;
  if (!owner.database.empty()) {
    const Rows names =
        TRY(sql.Query("SELECT datname FROM pg_database WHERE oid::text = $1", {owner.database}));
    if (names.empty() || owner.filenode.empty()) return names.empty();
    ConnectOptions options = options_;
    options.keywords["dbname"] = names[0][0];
    sql = TRY(Connection::Open(conninfo_, options, stop_));
  }
  if (owner.filenode.empty()) return false;
  // An open transaction may have made the file, and holds a lock until the catalogs show that.
  const std::string locked = TRY(sql.QueryValue(R"(
      SELECT count(*) FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
         AND database IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))"));
  return locked == "0" && TRY(sql.QueryValue("SELECT CASE WHEN $2::numeric < 2 ^ 32 THEN "
                                             "pg_filenode_relation($1::oid, $2::numeric::int8::oid) END",
                                             {owner.tablespace, owner.filenode}))
                              .empty();
}

}  // namespace pgdiode
