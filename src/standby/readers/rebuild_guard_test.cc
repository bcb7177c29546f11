#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

constexpr const char* kSwapFiles = R"(
    UPDATE pg_class c SET relfilenode = other.relfilenode FROM pg_class other
    WHERE c.relname IN ('u', 'filled') AND other.relname IN ('u', 'filled') AND other.oid <> c.oid)";

class RebuildGuardTest : public StandbyTest {
 protected:
  RebuildGuardTest() {
    plant_.Sql("CREATE TABLE u AS SELECT generate_series(1, 100) n");
    Ship();
  }

  Connection Begin(const std::string& sql) {
    Connection session = Login("alice").value();
    EXPECT_TRUE(session.Query(sql));
    return session;
  }
  static testing::AssertionResult Conflicts(Connection& session, const std::string& sql) {
    const Result<Rows> rows = session.Query(sql);
    if (!rows && rows.error().Text().find("conflict with recovery") != std::string::npos)
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << sql << ": " << (rows ? "answered" : rows.error().Text());
  }
  // The pruning of a catalog's page would be a conflict for every older snapshot.
  Connection KeepOldRows() {
    Connection session = Connection::Open(plant_.Conninfo()).value();
    EXPECT_TRUE(session.Query("BEGIN; SELECT pg_current_xact_id()"));
    return session;
  }
  Connection Report() { return Begin("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"); }
};

TEST_F(RebuildGuardTest, ALiveMirrorEndsOnlyTheSnapshotsFromBeforeTheBuild) {
  ASSERT_TRUE(Opens());
  Connection older = Report();
  Connection no_snapshot = Begin("BEGIN; SELECT 1");
  ASSERT_TRUE(Mirrors("DELETE FROM u WHERE n <= 40"));
  Connection builder = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(builder.Query("BEGIN; CREATE INDEX ON u (n)"));
  ASSERT_TRUE(Replays(Ship()));
  Sleep(1s, {});  // The guard notes replay's position less often than the status.
  ASSERT_TRUE(Replays(Ship()));
  Connection newer = Report();
  ASSERT_TRUE(builder.Query("COMMIT"));
  ASSERT_TRUE(Replays(Ship()));
  EXPECT_EQ(Answer(older, "SELECT count(*) FROM u"), "100");
  for (Connection* session : {&older, &newer, &no_snapshot})
    ASSERT_TRUE(session->Query("SET enable_seqscan = off"));
  EXPECT_TRUE(Conflicts(older, "DECLARE c CURSOR FOR SELECT count(*) FROM u WHERE n > 0"));
  EXPECT_EQ(Answer(newer, "SELECT count(*) FROM u WHERE n > 0"), "60");
  EXPECT_EQ(Answer(no_snapshot, "SELECT count(*) FROM u WHERE n > 0"), "60");
}

TEST_F(RebuildGuardTest, AnOlderSnapshotKeepsTheDuplicatesThatANewUniqueIndexRulesOut) {
  plant_.Sql("UPDATE u SET n = 1 WHERE n = 2");
  Ship();
  ASSERT_TRUE(Opens());
  Connection older = Report();
  plant_.Sql("UPDATE u SET n = 2 WHERE ctid = (SELECT max(ctid) FROM u WHERE n = 1)");
  plant_.Sql("CREATE UNIQUE INDEX ON u (n)");
  ASSERT_TRUE(Replays(Ship()));
  ASSERT_TRUE(older.Query("SET enable_indexscan = off; SET enable_bitmapscan = off"));
  EXPECT_EQ(Answer(older, "SELECT count(*) FROM generate_series(1, 1) n LEFT JOIN u USING (n)"), "2");
}

TEST_F(RebuildGuardTest, AnOlderTransactionFailsOnlyIfItOpensWhatWasRebuilt) {
  plant_.Sql(R"(CREATE TABLE days (n int) PARTITION BY LIST (n); CREATE VIEW all_days AS TABLE days;
      CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1); CREATE TABLE day2 PARTITION OF days FOR VALUES IN (2);
      CREATE INDEX by_n ON days (n); INSERT INTO days VALUES (1), (2); GRANT SELECT ON days, all_days, day1 TO alice)");
  Ship();
  ASSERT_TRUE(Opens());
  const Connection pin = KeepOldRows();
  for (const char* command : {"TRUNCATE day1", "REINDEX INDEX day1_n_idx", "VACUUM FULL day1",
                              "REINDEX TABLE CONCURRENTLY day1", "CREATE INDEX CONCURRENTLY ON day1 (n)"}) {
    Connection older = Report();
    ASSERT_TRUE(older.Query("PREPARE q AS TABLE days; SAVEPOINT s; EXECUTE q; ROLLBACK TO s"));
    ASSERT_TRUE(Mirrors("INSERT INTO days VALUES (2)"));
    ASSERT_TRUE(Mirrors(command));
    for (const char* query :
         {"TABLE day1", "TABLE all_days", "EXECUTE q", "COPY day1 TO STDOUT",
          "DECLARE c CURSOR FOR TABLE days", "SELECT query_to_xml('TABLE days', true, true, '')"}) {
      EXPECT_TRUE(Conflicts(older, query)) << command;
      ASSERT_TRUE(older.Query("ROLLBACK TO s"));
    }
    EXPECT_EQ(Answer(older, "SELECT count(*) FROM u"), "100") << command;
    EXPECT_EQ(Answer(older, "SELECT min(n) FROM days WHERE n = 2"), "2") << command;
    ASSERT_TRUE(older.Query("COMMIT"));
    EXPECT_TRUE(older.Query("TABLE days")) << command;
  }
}

TEST_F(RebuildGuardTest, SoDoesOneThatMissedNothingButATruncation) {
  ASSERT_TRUE(Opens());
  const Connection pin = KeepOldRows();
  Connection older = Report();
  const std::string snapshot = Answer(older, "SELECT pg_export_snapshot()");
  Connection loader = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(loader.Query("TRUNCATE u"));
  ASSERT_TRUE(Replays(Ship()));
  Connection importer =
      Begin("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + snapshot + "'");
  EXPECT_TRUE(Conflicts(importer, "TABLE u"));
  EXPECT_TRUE(Conflicts(older, "TABLE u"));
}

// The commit is the very next record.
TEST_F(RebuildGuardTest, OneThatBeganUnderTheLockFailsOnlyIfTheOldRowsAreGone) {
  ASSERT_TRUE(Opens());
  const Connection pin = KeepOldRows();
  Connection migration = Connection::Open(plant_.Conninfo()).value();
  const auto report_begun_in = [&](const std::string& command) {
    EXPECT_TRUE(migration.Query("BEGIN; " + command));
    EXPECT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
    Connection report = Report();
    EXPECT_TRUE(migration.Query("COMMIT"));
    EXPECT_TRUE(Replays(Ship()));
    return report;
  };
  Connection spared = report_begun_in("CREATE INDEX by_n ON u (n); CLUSTER u USING by_n");
  EXPECT_EQ(Answer(spared, "SELECT count(*) FROM u"), "100");
  ASSERT_TRUE(spared.Query("COMMIT"));
  Connection misled = report_begun_in("TRUNCATE u");
  EXPECT_TRUE(Conflicts(misled, "TABLE u"));
}

// The steps of a command are made one by one here, so that a report can begin between them.
TEST_F(RebuildGuardTest, OneThatBeganBetweenTwoFilesFailsOnlyIfItsTableCouldStillLoseRows) {
  plant_.Sql(R"(ALTER TABLE u ADD note text; CREATE INDEX first ON u (n); CREATE INDEX second ON u (n);
      CREATE TABLE other (n int PRIMARY KEY); CREATE TABLE ticks (n int))");
  Ship();
  ASSERT_TRUE(Opens());
  const Connection pin = KeepOldRows();
  Connection builder = Connection::Open(plant_.Conninfo()).value();
  const auto report_between = [&](const std::string& before, const std::string& meanwhile,
                                  const std::string& after) {
    EXPECT_TRUE(builder.Query("BEGIN; " + before));
    EXPECT_TRUE(Mirrors("INSERT INTO ticks VALUES (1)"));
    Connection report = Report();
    EXPECT_TRUE(Mirrors(meanwhile));
    EXPECT_TRUE(builder.Query(after + "; COMMIT"));
    EXPECT_TRUE(Replays(Ship()));
    return report;
  };
  const char* const rest_of_table = R"(REINDEX INDEX second; DO $$ BEGIN EXECUTE 'REINDEX TABLE ' ||
      (SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'u'); END $$)";
  for (const auto& [before, after] : {std::pair{"REINDEX INDEX first", "REINDEX INDEX second"},
                                      {"REINDEX INDEX first", rest_of_table},
                                      {"CREATE INDEX ON u (n)", "CREATE INDEX ON u (n)"},
                                      {"CLUSTER u USING first", "REINDEX TABLE u"}}) {
    Connection report = report_between(before, "UPDATE ticks SET n = 2", after);
    EXPECT_EQ(Answer(report, "SELECT count(*) FROM u"), "100") << before << "; " << after;
  }
  Connection report = report_between("REINDEX TABLE other", "DELETE FROM u WHERE n = 1", "REINDEX TABLE u");
  EXPECT_TRUE(Conflicts(report, "TABLE u"));
}

// A stored plan deletes rows without opening the indexes, and whoever writes a catalog keeps no lock on it.
TEST_F(RebuildGuardTest, NotEveryLockOfARebuildKeepsWritersOut) {
  plant_.Sql(R"(CREATE INDEX by_n ON u USING gin ((ARRAY[n])); CREATE TABLE other (n int PRIMARY KEY);
      CREATE TABLE ticks (n int))");
  Ship();
  ASSERT_TRUE(Opens());
  const Connection pin = KeepOldRows();
  Connection writer = Connection::Open(plant_.Conninfo()).value();
  Connection builder = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(writer.Query("PREPARE d AS DELETE FROM u WHERE n <= 40; BEGIN; EXECUTE d; ROLLBACK"));
  const auto report_between = [&](const std::string& deletion, const std::string& before,
                                  const std::string& after) {
    EXPECT_TRUE(writer.Query("BEGIN; " + deletion));
    EXPECT_TRUE(builder.Query("BEGIN; " + before));
    EXPECT_TRUE(Mirrors("INSERT INTO ticks VALUES (1)"));
    Connection report = Report();
    EXPECT_TRUE(writer.Query("COMMIT"));
    EXPECT_TRUE(builder.Query(after + "; COMMIT"));
    EXPECT_TRUE(Replays(Ship()));
    return report;
  };
  Connection of_table = report_between(
      "EXECUTE d", "ALTER INDEX by_n SET (fastupdate = off); REINDEX TABLE other", "REINDEX INDEX by_n");
  EXPECT_TRUE(Conflicts(of_table, "TABLE u"));
  Connection of_catalog =
      report_between("DROP TABLE u", "REINDEX INDEX pg_depend_depender_index", "REINDEX TABLE pg_depend");
  EXPECT_TRUE(Conflicts(of_catalog, "TABLE pg_depend"));
}

// As pg_repack does: one transaction fills a table, a second swaps the files, and a third drops the old one.
TEST_F(RebuildGuardTest, AnOlderTransactionFailsOnceATableHasAnotherTablesFile) {
  plant_.Sql(R"(CREATE TABLE parent (n int); ALTER TABLE u INHERIT parent; CREATE VIEW seen AS TABLE u;
      CREATE TABLE kept AS TABLE u; GRANT SELECT ON parent, seen, kept TO alice)");
  Ship();
  ASSERT_TRUE(Opens());
  const Connection pin = KeepOldRows();
  for (const char* last_step : {"SELECT", "DROP TABLE filled"}) {
    Connection older = Report();
    ASSERT_TRUE(older.Query("PREPARE q AS TABLE u; SAVEPOINT s; EXECUTE q; ROLLBACK TO s"));
    ASSERT_TRUE(Mirrors("DROP TABLE IF EXISTS filled; CREATE TABLE filled AS TABLE u"));
    ASSERT_TRUE(Mirrors(kSwapFiles));
    ASSERT_TRUE(Mirrors("GRANT SELECT ON kept TO bob"));
    EXPECT_EQ(Answer(older, "SELECT count(*) FROM kept"), "100");
    ASSERT_TRUE(Mirrors(last_step));
    for (const char* query : {"TABLE u", "TABLE parent", "TABLE seen", "EXECUTE q", "COPY u TO STDOUT"}) {
      EXPECT_TRUE(Conflicts(older, query)) << last_step;
      ASSERT_TRUE(older.Query("ROLLBACK TO s"));
    }
    ASSERT_TRUE(older.Query("COMMIT"));
    EXPECT_EQ(Answer(older, "SELECT count(*) FROM u"), "100");
  }
}

TEST_F(RebuildGuardTest, ARebuildOfPgClassDoesNotHideThatATableHasAnotherFile) {
  // Both tables' rows go to the last page of pg_class. It has room, so it is not pruned, which is a conflict.
  plant_.Sql("VACUUM FULL pg_class");
  plant_.Sql("GRANT SELECT ON u TO bob; CREATE TABLE filled AS TABLE u");
  Ship();
  ASSERT_TRUE(Opens());
  Connection older = Report();
  ASSERT_TRUE(Mirrors(kSwapFiles));
  ASSERT_TRUE(Mirrors("VACUUM FULL pg_class"));
  EXPECT_TRUE(Conflicts(older, "TABLE u"));
}

// Its plan locks the index only as it starts to run.
TEST_F(RebuildGuardTest, SoDoesAPreparedStatementThatWaitsForAnIndex) {
  plant_.Sql("CREATE INDEX by_n ON u (n)");
  Ship();
  ASSERT_TRUE(Opens());
  Connection older =
      Begin("SET enable_seqscan = off; PREPARE q AS SELECT count(*) FROM u WHERE n > 0; EXECUTE q");
  ASSERT_TRUE(older.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"));
  ASSERT_TRUE(Mirrors("DELETE FROM u WHERE n <= 40"));
  Connection builder = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(builder.Query("BEGIN; REINDEX INDEX by_n"));
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  const std::jthread query([&] { EXPECT_TRUE(Conflicts(older, "EXECUTE q")); });
  EXPECT_TRUE(Eventually([&] { return Ask("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1"; }));
  EXPECT_TRUE(builder.Query("COMMIT"));
  EXPECT_TRUE(Replays(Ship()));
}

TEST_F(RebuildGuardTest, SoDoesOneThatReadsALargeObject) {
  plant_.Sql("SELECT lo_from_bytea(7, 'text'); GRANT SELECT ON LARGE OBJECT 7 TO alice");
  Ship();
  ASSERT_TRUE(Opens());
  const Connection pin = KeepOldRows();
  Connection older = Begin("BEGIN; SELECT lo_open(7, 262144)");
  ASSERT_TRUE(Mirrors("SELECT lo_put(7, 0, 'next')"));
  ASSERT_TRUE(Mirrors("VACUUM FULL pg_largeobject"));
  EXPECT_TRUE(Conflicts(older, "SELECT loread(0, 4)"));
  EXPECT_EQ(Ask("SELECT encode(lo_get(7), 'escape')"), "next");
}

TEST_F(RebuildGuardTest, ARangeThatIsSummarizedUnderARunningQueryFailsItOnlyIfItUsesTheIndex) {
  plant_.Sql(R"(CREATE TABLE ranged (n int) WITH (fillfactor = 50, autovacuum_enabled = off);
      CREATE INDEX by_range ON ranged USING brin (n) WITH (pages_per_range = 4);
      INSERT INTO ranged SELECT generate_series(1, 20000); GRANT SELECT ON ranged TO alice)");
  Ship();
  ASSERT_TRUE(Opens());
  const std::string declare =
      " = off; BEGIN; DECLARE c CURSOR FOR SELECT count(*) FROM ranged WHERE n > 19970";
  Connection by_index = Begin("SET enable_seqscan" + declare);
  Connection by_scan = Begin("SET enable_bitmapscan" + declare);
  ASSERT_TRUE(Mirrors("DELETE FROM ranged WHERE n > 19960"));
  ASSERT_TRUE(Mirrors("SELECT brin_summarize_new_values('by_range'), pg_logical_emit_message(true, '', '')"));
  EXPECT_TRUE(Conflicts(by_index, "FETCH c"));
  EXPECT_EQ(Answer(by_scan, "FETCH c"), "30");
}

TEST_F(RebuildGuardTest, AStatementThatWaitsForTheLockIsSparedOnlyIfItsSnapshotIsYetToCome) {
  plant_.Sql("CREATE INDEX ON u (n)");
  Ship();
  ASSERT_TRUE(Opens());
  Connection plain = Login("alice").value();
  Connection report = Begin("SET default_transaction_isolation = 'repeatable read'");
  Connection running = Login("alice").value();
  Connection builder = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(builder.Query("BEGIN; LOCK u"));
  ASSERT_TRUE(Mirrors("CREATE TABLE flushed ()"));
  const std::jthread first([&] { EXPECT_EQ(Answer(plain, "SELECT count(*) FROM u"), "60"); });
  const std::jthread second([&] { EXPECT_TRUE(Conflicts(report, "SELECT count(*) FROM u")); });
  const std::jthread third(
      [&] { EXPECT_TRUE(Conflicts(running, "SELECT query_to_xml('TABLE u', true, true, '')")); });
  Connection onlooker = Login("alice").value();
  while (Answer(onlooker, "SELECT count(*) FROM pg_locks WHERE NOT granted") != "3" && !HasFailure())
    Sleep(10ms, {});
  EXPECT_TRUE(builder.Query("DELETE FROM u WHERE n <= 40; REINDEX TABLE u; COMMIT"));
  EXPECT_TRUE(Replays(Ship()));
}

TEST_F(RebuildGuardTest, NorDoesARebuildPassWhileTheMirrorCannotAsk) {
  ASSERT_TRUE(Opens());
  Connection older = Report();
  Connection idle = Login("bob").value();
  ASSERT_TRUE(Mirrors("DELETE FROM u WHERE n <= 40"));
  plant_.Sql("VACUUM FULL pg_aggregate");
  Connection locker = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(locker.Query("BEGIN; LOCK pg_aggregate"));
  plant_.Sql("VACUUM FULL u");
  ASSERT_TRUE(locker.Query("COMMIT"));
  ASSERT_TRUE(Replays(Ship()));
  EXPECT_FALSE(older.Query("SELECT count(*) FROM u"));
  EXPECT_EQ(Answer(idle, "SELECT count(*) FROM u"), "60");
  EXPECT_EQ(standby_->Status().starts, 1);
}

}  // namespace
}  // namespace pgdiode
