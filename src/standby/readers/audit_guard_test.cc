#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

class AuditTest : public StandbyTest {
 protected:
  AuditTest() {
    config_.role = StandbyConfig::kAudit;
    plant_.Sql("CREATE TABLE u AS SELECT 1 AS n; CREATE TABLE v AS SELECT 1 AS n; INSERT INTO t VALUES (1)");
    Ship();
  }

  testing::AssertionResult WaitsFor(const std::string& user) {
    return Reaches([&](const StandbyStatus& status) {
      return !status.warnings.empty() &&
             status.warnings[0].find("that " + user + " began") != std::string::npos;
    });
  }
};

// Left to itself, replay would lock u, queue for t, and so cancel the audit as soon as that read u.
TEST_F(AuditTest, NeitherAnAuditNorANewcomerWaitsForALockOfThePlants) {
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SHOW max_standby_streaming_delay"), "-1");
  Connection audit = Login("alice").value();
  ASSERT_TRUE(audit.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t"));
  plant_.Sql("TRUNCATE u, t");
  const Lsn end = Ship();
  ASSERT_TRUE(WaitsFor("alice"));
  EXPECT_FALSE(standby_->Status().stuck);
  EXPECT_EQ(Answer(audit, "SELECT count(*) FROM u"), "1");
  EXPECT_EQ(Ask("SELECT count(*) FROM t", "bob"), "1");

  ASSERT_TRUE(audit.Query("COMMIT"));
  ASSERT_TRUE(Replays(end));
  EXPECT_EQ(Answer(audit, "SELECT count(*) FROM u"), "0");
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) { return status.warnings.empty(); }));
}

TEST_F(AuditTest, AnAuditThatBeginsBetweenTwoLocksKeepsNobodyFromAnotherTable) {
  ASSERT_TRUE(Opens());
  Connection migration = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(migration.Query("BEGIN; LOCK TABLE t"));
  ASSERT_TRUE(Replays(Ship()));
  Connection audit = Login("alice").value();
  ASSERT_TRUE(audit.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE u"));
  ASSERT_TRUE(migration.Query("CREATE TABLE w (n int); COMMIT"));
  plant_.Sql("TRUNCATE v");
  const Lsn end = Ship();
  EXPECT_EQ(Ask("SELECT count(*) FROM t", "bob"), "1");
  // What follows the release waits for the audit as usual.
  ASSERT_TRUE(WaitsFor("alice"));
  EXPECT_EQ(Answer(audit, "SELECT count(*) FROM v"), "1");
  ASSERT_TRUE(audit.Query("COMMIT"));
  EXPECT_TRUE(Replays(end));
}

TEST_F(AuditTest, TransactionsThatAlwaysOverlapAreNeitherEndedNorInReplaysWayForEver) {
  ASSERT_TRUE(Opens());
  std::atomic<int> begun = 0;
  Threads readers;
  for (int reader = 0; reader < 8; ++reader) {
    readers.Start("reader", [&, reader](const std::stop_token& stop) {
      Connection session = Login("alice").value();
      while (!stop.stop_requested()) {
        const std::string before =
            Answer(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
        ++begun;
        Sleep(500ms + reader * 70ms, stop);
        EXPECT_EQ(Answer(session, "SELECT count(*) FROM u"), before);
        EXPECT_TRUE(session.Query("COMMIT"));
      }
    });
  }
  ASSERT_TRUE(Eventually([&] { return begun > 16; }));
  for (int round = 0; round < 3; ++round) {
    for (int more = 0; more < 20; ++more)
      plant_.Sql("TRUNCATE u, t; INSERT INTO t VALUES (1), (2); INSERT INTO u TABLE t");
    ASSERT_TRUE(Replays(Ship()));
    ASSERT_TRUE(Eventually([&, before = begun.load()] { return begun > before + 16; }));
  }
}

TEST_F(AuditTest, ARestartForAHigherLimitWaitsForAnAudit) {
  ASSERT_TRUE(Opens());
  Connection audit = Login("alice").value();
  ASSERT_TRUE(audit.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t"));
  plant_.Set("max_connections", "150");
  plant_.Stop();
  plant_.Start();
  Ship();
  ASSERT_TRUE(WaitsFor("alice"));
  EXPECT_EQ(Answer(audit, "SELECT count(*) FROM u"), "1");
  ASSERT_TRUE(audit.Query("COMMIT"));
  EXPECT_TRUE(Opens(2));
}

TEST_F(AuditTest, AReaderAndReplayDoNotWaitForEachOtherForEver) {
  ASSERT_TRUE(Opens());
  Connection deleter = Connection::Open(plant_.Conninfo()).value();
  Connection locker = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(deleter.Query("BEGIN; DELETE FROM v"));
  ASSERT_TRUE(locker.Query("BEGIN; LOCK TABLE t"));
  ASSERT_TRUE(Replays(Ship()));

  Connection audit = Login("alice").value();
  ASSERT_TRUE(audit.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE u"));
  ASSERT_TRUE(audit.Send("TABLE t"));
  ASSERT_TRUE(deleter.Query("COMMIT"));
  plant_.Sql("VACUUM (TRUNCATE off) v");
  ASSERT_TRUE(locker.Query("COMMIT"));
  ASSERT_TRUE(Replays(Ship()));
  EXPECT_FALSE(audit.Finish());
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "1");
}

class AuditCatalogsTest : public AuditTest {
 protected:
  static constexpr const char* kBegin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

  AuditCatalogsTest() {
    Replace(1);
    Ship();
  }

  // It takes no lock that the WAL records.
  void Replace(int result) {
    plant_.Sql(fmt::format("CREATE OR REPLACE FUNCTION f() RETURNS int RETURN {}", result));
  }
};

TEST_F(AuditCatalogsTest, AnAuditThatWaitsForAnAdvisoryLockKeepsItsDefinitions) {
  ASSERT_TRUE(Opens());
  Connection holder = Login("bob").value();
  ASSERT_TRUE(holder.Query("SELECT pg_advisory_lock(1)"));
  Connection audit = Login("alice").value();
  ASSERT_TRUE(audit.Query(kBegin));
  ASSERT_TRUE(audit.Send("SELECT pg_advisory_xact_lock(1)"));
  ASSERT_TRUE(Eventually([&] { return Ask("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1"; }));
  Replace(2);
  const Lsn end = Ship();
  ASSERT_TRUE(WaitsFor("alice"));
  ASSERT_TRUE(holder.Query("SELECT pg_advisory_unlock(1)"));
  ASSERT_TRUE(audit.Finish());
  EXPECT_EQ(Answer(audit, "SELECT f()"), "1");
  ASSERT_TRUE(audit.Query("COMMIT"));
  ASSERT_TRUE(Replays(end));
  EXPECT_EQ(Answer(audit, "SELECT f()"), "2");
}

TEST_F(AuditCatalogsTest, AnAuditThatWaitsForAMigrationReadsTheTableAsItWas) {
  ASSERT_TRUE(Opens());
  Connection migration = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(migration.Query("BEGIN; ALTER TABLE u RENAME n TO old; ALTER TABLE u ADD n int DEFAULT 2"));
  ASSERT_TRUE(Replays(Ship()));
  Connection audit = Login("alice").value();
  ASSERT_TRUE(audit.Query(kBegin));
  ASSERT_TRUE(migration.Query("COMMIT"));
  Replace(2);
  const Lsn end = Ship();
  EXPECT_EQ(Answer(audit, "SELECT concat(n, f()) FROM u"), "11");
  ASSERT_TRUE(audit.Query("COMMIT"));
  ASSERT_TRUE(Replays(end));
  EXPECT_EQ(Answer(audit, "SELECT concat(n, f()) FROM u"), "22");
}

TEST_F(AuditCatalogsTest, ACommitPassesAnAuditThatWaitsForALockedCatalog) {
  ASSERT_TRUE(Opens());
  Connection migration = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(migration.Query("BEGIN; LOCK u, pg_description"));
  ASSERT_TRUE(Replays(Ship()));
  Connection audit = Login("alice").value();
  ASSERT_TRUE(audit.Query(kBegin));
  ASSERT_TRUE(migration.Query("ALTER TABLE u ADD m int; COMMIT"));
  const Lsn end = Ship();
  EXPECT_EQ(Answer(audit, "SELECT count(*) FROM u, pg_description WHERE objoid = 'u'::regclass"), "0");
  EXPECT_TRUE(Replays(end));
}

// TimescaleDB moves a chunk's rows, notes that in a table of its own, and has sessions forget the old layout
// by invalidating an empty table. DISABLE TRIGGER commits the same: no lock, and that one message.
TEST_F(AuditCatalogsTest, ACommitThatOnlyInvalidatesARelationWaits) {
  plant_.Sql("CREATE TRIGGER x BEFORE UPDATE ON v EXECUTE FUNCTION suppress_redundant_updates_trigger()");
  Ship();
  ASSERT_TRUE(Opens());
  Connection audit = Login("alice").value();
  ASSERT_TRUE(audit.Query("BEGIN; LOCK t, u IN ACCESS SHARE MODE"));
  plant_.Sql("INSERT INTO u TABLE t; DELETE FROM t; ALTER TABLE v DISABLE TRIGGER x");
  const Lsn end = Ship();
  ASSERT_TRUE(WaitsFor("alice"));
  EXPECT_EQ(Answer(audit, "SELECT count(*) FROM t"), "1");
  ASSERT_TRUE(audit.Query("COMMIT"));
  EXPECT_TRUE(Replays(end));
}

TEST_F(AuditCatalogsTest, NewRowsRolesAndStatisticsDoNotWaitForAnAudit) {
  ASSERT_TRUE(Opens());
  Connection audit = Login("alice").value();
  ASSERT_TRUE(audit.Query(kBegin));
  plant_.Sql("INSERT INTO t VALUES (2); CREATE ROLE dave");
  plant_.Sql("ANALYZE t");
  EXPECT_TRUE(Replays(Ship()));
}

}  // namespace
}  // namespace pgdiode
