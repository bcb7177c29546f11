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

}  // namespace
}  // namespace pgdiode
