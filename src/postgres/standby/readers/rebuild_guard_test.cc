#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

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
  EXPECT_FALSE(older.Query("SELECT count(*) FROM u"));
  EXPECT_EQ(Answer(newer, "SELECT count(*) FROM u"), "60");
  EXPECT_EQ(Answer(no_snapshot, "SELECT count(*) FROM u"), "60");
}

TEST_F(RebuildGuardTest, AStatementThatWaitsForTheLockIsSparedOnlyIfItsSnapshotIsYetToCome) {
  ASSERT_TRUE(Opens());
  Connection plain = Login("alice").value();
  Connection report = Begin("SET default_transaction_isolation = 'repeatable read'");
  Connection running = Login("alice").value();
  Connection builder = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(builder.Query("BEGIN; LOCK u"));
  ASSERT_TRUE(Mirrors("CREATE TABLE flushed ()"));
  const auto conflicts = [](Connection& session, const char* sql) {
    const Result<Rows> rows = session.Query(sql);
    EXPECT_TRUE(!rows && rows.error().Text().find("conflict with recovery") != std::string::npos) << sql;
  };
  const std::jthread first([&] { EXPECT_EQ(Answer(plain, "SELECT count(*) FROM u"), "60"); });
  const std::jthread second([&] { conflicts(report, "SELECT count(*) FROM u"); });
  const std::jthread third([&] { conflicts(running, "SELECT query_to_xml('TABLE u', true, true, '')"); });
  Connection onlooker = Login("alice").value();
  while (Answer(onlooker, "SELECT count(*) FROM pg_locks WHERE NOT granted") != "3" && !HasFailure())
    Sleep(10ms, {});
  EXPECT_TRUE(builder.Query("DELETE FROM u WHERE n <= 40; CREATE INDEX ON u (n); COMMIT"));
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
