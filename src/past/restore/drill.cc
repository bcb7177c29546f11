#include "past/restore/drill.h"

#include <fmt/ranges.h>

#include "base/units.h"
#include "past/restore/snapshot_files.h"
#include "past/vault/plant_clock.h"
#include "standby/process/disk_reserve.h"
#include "standby/process/running_standby.h"

namespace pgdiode {
namespace {

// The third column says whether a B-tree has an entry for every row. The fourth has an expression for the
// hash of each column. A value that is larger than a page lies in the TOAST table, which is hashed by itself.
// format() calls a type's output function, where a cast could run a function that the plant's users wrote.
// The fifth is like the fourth, but takes only the size of values whose type is not built in.
constexpr const char* kTables = R"(
  SELECT t.oid::regclass, relkind <> 't' AND t.oid >= 16384, EXISTS (
    SELECT FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = i.relam
    WHERE indrelid = t.oid AND indisvalid AND indpred IS NULL AND amname = 'btree'), hashes.*
  FROM pg_class t, LATERAL (
    SELECT coalesce(string_agg(hash, ', ' ORDER BY attnum), '0'),
      coalesce(string_agg(CASE WHEN atttypid < 16384 THEN hash ELSE size END, ', ' ORDER BY attnum), '0')
    FROM pg_attribute, format('pg_column_size(%I)', attname) size, format('CASE WHEN %1$s > 8192 THEN %1$s '
      'ELSE hashtextextended(format(''%%L'', %2$I) COLLATE "C", 0) END', size, attname) hash
    WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v') hashes
  WHERE relkind IN ('r', 'm', 't') AND relpersistence = 'p' AND relispopulated)";

struct Totals {
  uint64_t tables = 0;  // These are the plant's own, without the catalogs.
  uint64_t rows = 0;
  uint64_t indexed_tables = 0;
  size_t databases = 0;
  std::map<std::string, Row> contents;  // Each table's number of rows and their hash, by its description.
};

Result<Row> ReadTable(Connection& session, const std::string& table, const std::string& hash, bool by_index,
                      const std::stop_token& stop) {
  TRY(session.Query(fmt::format("SET enable_seqscan = {}; SET enable_indexscan = {}", !by_index, by_index)));
  TRY(session.Send(fmt::format("SELECT count(*), coalesce({}, 0) FROM ONLY {}", hash, table)));
  while (!TRY(session.Answers(Now() + 100ms))) {
    if (stop.stop_requested()) return Fail("it was interrupted");
  }
  return OnlyRow(TRY(session.Finish()), 2);
}

// A type's library may be only on the plant's machine. `table` is a row of kTables.
Result<Row> HashTable(Connection& session, const Row& table, const std::stop_token& stop) {
  const auto read = [&](const std::string& columns) {
    const std::string hash = fmt::format("sum(hashtextextended(concat(ctid, ARRAY[{}]), 0))", columns);
    return ReadTable(session, table[0], hash, /*by_index=*/false, stop);
  };
  constexpr const char* kUndefinedFile = "58P01";
  constexpr const char* kUndefinedFunction = "42883";
  Result<Row> content = read(table[3]);
  if (content || (content.error().code != kUndefinedFile && content.error().code != kUndefinedFunction))
    return content;
  return read(table[4]);
}

Result<> CheckTables(Connection& session, const std::string& database, Totals& totals,
                     const std::stop_token& stop) {
  TRY(session.Query(
      "SET lock_timeout = '1min'; SET enable_bitmapscan = off; SET jit = off; SET search_path = pg_catalog"));
  for (const Row& table : TRY(session.Query(kTables))) {
    const Row content = TRY(HashTable(session, table, stop));
    totals.contents[fmt::format("{} in database {}", table[0], database)] = content;
    const int64_t rows = TRY(ParseInteger(content[0]));
    const int64_t entries =
        table[2] == "t"
            ? TRY(ParseInteger(TRY(ReadTable(session, table[0], "0", /*by_index=*/true, stop))[0]))
            : rows;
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

Result<Totals> ReadDatabases(const PastServer& server, Lsn position, const std::stop_token& stop) {
  const Connect connect = TRY(ConnectToRunningStandby(server.pgdata()));
  Result<Connection> first = connect("postgres");
  Connection home = TRY(first ? std::move(first) : connect("template1"));
  const std::string reached = TRY(home.QueryValue("SELECT pg_last_wal_replay_lsn()"));
  if (TRY(ParseLsn(reached)) != position) return Fail("replay stopped at " + reached);

  Totals totals;
  for (const auto& [database, oid] : TRY(ReadOpenDatabases(home))) {
    Connection session = TRY(connect(database));
    if (const Result<> checked = CheckTables(session, database, totals, stop); !checked)
      return Fail(fmt::format("in database {}: {}", database, checked.error().message));
    ++totals.databases;
  }
  return totals;
}

// This replay may change as many pages as the database has, and must not fill a disk that the mirror shares.
Result<Totals> ReadReference(const PinnedMoment& reference, const PastServer::Options& options,
                             const OnRestoreProgress& progress, const std::stop_token& stop) {
  std::stop_source either;
  const std::stop_callback on_stop(stop, [&] { either.request_stop(); });
  const auto watch_disk = [&](uint64_t done, uint64_t total) {
    std::error_code unknown;
    const std::filesystem::space_info disk = std::filesystem::space(options.work_dir, unknown);
    if (!unknown && disk.available < 3 * DiskReserve(disk.capacity)) either.request_stop();
    progress(done, total);
  };
  auto server =
      PastServer::Restore(reference.plan, *reference.source, options, watch_disk, either.get_token());
  if (either.stop_requested() && !stop.stop_requested())
    return Fail(options.work_dir.string() + " is nearly full", "give --work-dir a directory with more room");
  if (!server) return Fail(server.error());
  return ReadDatabases(**server, reference.plan.stop, stop);
}

}  // namespace

Result<std::string> Drill(const PinnedMoment& moment, const std::optional<PinnedMoment>& reference,
                          const PastServer::Options& options,
                          const std::function<OnRestoreProgress(std::string)>& progress,
                          const std::stop_token& stop) {
  const Instant began = Now();
  const RestorePlan& plan = moment.plan;
  auto server = TRY(PastServer::Restore(plan, *moment.source, options, progress("Replaying WAL"), stop));
  const std::string took = FormatSeconds(Seconds(Now() - began));
  const uint64_t bytes = TRY(ReadSnapshot(*moment.source, progress("Checking"), stop));
  if (TRY(LastCommitTime(plan, *moment.source, stop)) > plan.time) return Fail("a later commit was replayed");
  const Totals totals = TRY(ReadDatabases(*server, plan.stop, stop));
  server.reset();
  const std::string checked = fmt::format(
      "restored in {}, verified {} of snapshot, replayed {} of signed WAL, and read {} rows in {} tables of "
      "{} databases. The {} tables with a B-tree have as many entries as rows. ",
      took, FormatBytes(static_cast<double>(bytes)),
      FormatBytes(static_cast<double>(plan.stop - plan.snapshot.start)), totals.rows, totals.tables,
      totals.databases, totals.indexed_tables);
  if (!reference) {
    return checked + (plan.snapshot.signed_copy
                          ? "The snapshot is the plant's signed base copy"
                          : "The vault has no earlier snapshot with which to compare the rows");
  }

  const std::string other =
      reference->plan.snapshot.signed_copy ? "the plant's signed base copy" : "the oldest snapshot";
  Result<Totals> expected = ReadReference(*reference, options, progress("Replaying WAL to compare"), stop);
  if (!expected)
    return Fail(fmt::format("from {}: {}", other, expected.error().message), expected.error().hint);
  // A table that only the reference has shows in pg_class.
  std::vector<std::string> differing;
  for (const auto& [table, content] : totals.contents) {
    if (expected->contents[table] != content) differing.push_back(table);
  }
  if (differing.empty()) return checked + "All rows are the same in a restore from " + other;
  return Fail(
      Error{fmt::format("a restore from {} has other rows in {}", other, fmt::join(differing, ", ")),
            "repeat the restores that you rely on. The mirror itself may hold the wrong rows, so reseed it",
            kRowsDiffer});
}

}  // namespace pgdiode
