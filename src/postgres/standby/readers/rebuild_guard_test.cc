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
