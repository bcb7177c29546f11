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
