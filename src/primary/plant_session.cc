#include "primary/plant_session.h"

#include <fmt/ranges.h>

#include <boost/algorithm/hex.hpp>
#include <sstream>

#include "primary/plant_checks.h"

namespace pgdiode {

Result<Connection> OpenPlantSession(const std::string& conninfo, ConnectOptions options, Need need,
                                    const std::stop_token& stop) {
  // libpq gives no SQLSTATE for a refusal, and the words may be in any language.
  const Instant began = Now();
  Result<Connection> ordinary = Connection::Open(conninfo, options, stop);
  if (ordinary || Now() - began >= options.timeout) return ordinary;
  options.keywords["replication"] = "database";
  Result<Connection> walsender = Connection::Open(conninfo, options, stop);
  if (!walsender && ordinary.error().message.find("permission denied for schema") != std::string::npos) {
    ordinary.error().hint =
        "PostgreSQL lets a role log in only if it may use the schema of the default_text_search_config that "
        "is "
        "set for the database. There, GRANT USAGE ON SCHEMA to the sender's role";
  }
  if (!walsender) return ordinary;
  if (need == Need::kOptional &&
      TRY(walsender->QueryValue(
          "SELECT count(*) < current_setting('max_wal_senders')::int FROM pg_stat_replication")) != "t") {
    return ordinary;
  }
  return walsender;
}

Result<std::set<int64_t>> LockedDatabases(Connection& sql) {
  std::set<int64_t> locked;
  for (const Row& row :
       TRY(sql.Query("SELECT objid FROM pg_locks WHERE classid = 'pg_database'::regclass AND mode IN"
                     " ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock') AND "
                     "locktype = 'object'")))
    locked.insert(TRY(ParseInteger(row.at(0))));
  return locked;
}

// An ordinary role cannot see that, but it sees the lock that the commands hold meanwhile.
Result<bool> CommandMayWait(Connection& sql) {
  return TRY(sql.QueryValue(R"(
      SELECT EXISTS (SELECT FROM pg_locks WHERE mode = 'RowExclusiveLock'
                        AND relation IN ('pg_database'::regclass, 'pg_tablespace'::regclass))
          OR EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event = 'ProcSignalBarrier'))")) ==
         "t";
}

ConnectOptions VisitBeside(const Connection& peer, const std::string& database) {
  ConnectOptions options = PlantSessionBeside(peer);
  options.keywords["dbname"] = database;
  options.settings["idle_session_timeout"] = "3s";  // DROP DATABASE waits 5 s for us to leave.
  return options;
}

Result<Rows> QueryInPieces(Connection& sql, const std::string& query, size_t columns) {
  constexpr size_t kPieceBytes = 16 << 10;
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (size_t i = 0; i < columns; ++i) {
    names.push_back(fmt::format("c{}", i));
    values.push_back(fmt::format("textsend(concat(c{})) || decode('00', 'hex')", i));
  }
  // The first FETCH does the work, within statement_timeout.
  Rows piece =
      TRY(sql.Query(fmt::format(R"(
      CLOSE ALL; DECLARE pieces NO SCROLL CURSOR WITH HOLD FOR
      WITH whole AS MATERIALIZED (SELECT string_agg({2}, '') bytes FROM ({0}) found ({1}))
      SELECT encode(substr(bytes, i, {3}), 'hex') FROM whole, generate_series(1, length(bytes), {3}) i;
      FETCH pieces)",
                                query, fmt::join(names, ", "), fmt::join(values, " || "), kPieceBytes)));
  std::string whole;
  for (; !piece.empty(); piece = TRY(sql.Query("FETCH pieces")))
    boost::algorithm::unhex(piece[0].at(0), std::back_inserter(whole));
  Rows rows;
  std::istringstream in(whole);
  for (std::string value; std::getline(in, value, '\0');) {
    if (rows.empty() || rows.back().size() == columns) rows.emplace_back();
    rows.back().push_back(value);
  }
  return rows;
}

}  // namespace pgdiode
