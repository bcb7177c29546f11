#include "past/restore/drill.h"

#include "base/units.h"
#include "past/restore/snapshot_files.h"
#include "past/vault/plant_clock.h"
#include "standby/process/running_standby.h"

namespace pgdiode {
namespace {

// The last column says whether a B-tree has an entry for every row.
constexpr const char* kTables = R"(
  SELECT t.oid::regclass, relkind <> 't' AND t.oid >= 16384, EXISTS (
    SELECT FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = i.relam
    WHERE indrelid = t.oid AND indisvalid AND indpred IS NULL AND amname = 'btree')
  FROM pg_class t WHERE relkind IN ('r', 'm', 't') AND relpersistence = 'p' AND relispopulated)";

struct Totals {
  uint64_t tables = 0;  // These are the plant's own, without the catalogs.
  uint64_t rows = 0;
  uint64_t indexed_tables = 0;
};

Result<int64_t> CountRows(Connection& session, const std::string& table, bool by_index,
                          const std::stop_token& stop) {
  TRY(session.Query(fmt::format("SET enable_seqscan = {}; SET enable_indexscan = {}", !by_index, by_index)));
  TRY(session.Send("SELECT count(*) FROM ONLY " + table));
  while (!TRY(session.Answers(Now() + 100ms))) {
    if (stop.stop_requested()) return Fail("it was interrupted");
  }
  return ParseInteger(TRY(OnlyRow(TRY(session.Finish()), 1))[0]);
}

Result<> CheckTables(Connection& session, Totals& totals, const std::stop_token& stop) {
  TRY(session.Query("SET lock_timeout = '1min'; SET enable_bitmapscan = off"));
  for (const Row& table : TRY(session.Query(kTables))) {
    const int64_t rows = TRY(CountRows(session, table[0], /*by_index=*/false, stop));
    const int64_t entries =
        table[2] == "t" ? TRY(CountRows(session, table[0], /*by_index=*/true, stop)) : rows;
    if (entries != rows)
      return Fail(fmt::format("{} has {} rows, and its index has {}", table[0], rows, entries));
    if (table[1] != "t") continue;
    ++totals.tables;
    totals.rows += rows;
    totals.indexed_tables += table[2] == "t";
  }
  return {};
}

// The vault checks the seal of all that it reads. Returns the size.
Result<uint64_t> ReadSnapshot(RestoreSource& source, const OnRestoreProgress& progress,
                              const std::stop_token& stop) {
  uint64_t total = 0;
  uint64_t done = 0;
  for (const auto& [name, size] : source.listing().files) total += size;
  for (const auto& [name, size] : source.listing().files) {
    TRY(ReadSnapshotFile(source, name, size, [&](uint64_t /*offset*/, ByteView part) {
      progress(done += part.size(), total);
      return stop.stop_requested() ? Fail("it was interrupted") : Result<>();
    }));
  }
  return total;
}

// pg_last_xact_replay_timestamp() would not do, since an abort sets it too.
Result<WallTime> LastCommitTime(const RestorePlan& plan, RestoreSource& source, const std::stop_token& stop) {
  vault::CommitScanner scanner(plan.layout, plan.snapshot.start);
  WallTime last;
  while (const auto chunk = TRY(source.ReadWal(scanner.position()))) {
    if (stop.stop_requested()) return Fail("it was interrupted");
    TRY(scanner.Feed(chunk->bytes, [&](const auto& record) { last = record.committed.value_or(last); }));
  }
  return last;
}

}  // namespace

Result<std::string> CheckRestore(const RestorePlan& plan, RestoreSource& source, const PastServer& server,
                                 const OnRestoreProgress& progress, const std::stop_token& stop) {
  const uint64_t bytes = TRY(ReadSnapshot(source, progress, stop));
  const Connect connect = TRY(ConnectToRunningStandby(server.pgdata()));
  Result<Connection> first = connect("postgres");
  Connection home = TRY(first ? std::move(first) : connect("template1"));
  const std::string reached = TRY(home.QueryValue("SELECT pg_last_wal_replay_lsn()"));
  if (TRY(ParseLsn(reached)) != plan.stop) return Fail("replay stopped at " + reached);
  if (TRY(LastCommitTime(plan, source, stop)) > plan.time) return Fail("a later commit was replayed");

  Totals totals;
  const auto databases = TRY(ReadOpenDatabases(home));
  for (const auto& [database, oid] : databases) {
    Connection session = TRY(connect(database));
    if (const Result<> checked = CheckTables(session, totals, stop); !checked)
      return Fail(fmt::format("in database {}: {}", database, checked.error().message));
  }
  return fmt::format(
      "verified {} of snapshot, replayed {} of signed WAL, and read {} rows in {} tables of {} databases. "
      "The {} "
      "tables with a B-tree have as many entries as rows",
      FormatBytes(static_cast<double>(bytes)),
      FormatBytes(static_cast<double>(plan.stop - plan.snapshot.start)), totals.rows, totals.tables,
      databases.size(), totals.indexed_tables);
}

}  // namespace pgdiode
