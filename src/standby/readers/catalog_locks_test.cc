#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

class CatalogLocksTest : public StandbyTest, public testing::WithParamInterface<StandbyConfig::Role> {
 protected:
  CatalogLocksTest() { config_.role = GetParam(); }

  // Leaves replay with that catalog locked, and the mirror's own session waiting for it. The rewrite empties
  // that session's caches.
  void Lock(const std::string& catalog) {
    plant_.Sql("VACUUM FULL " + catalog);
    ASSERT_TRUE(locker_.Query("BEGIN; LOCK " + catalog));
    ShipUncommitted();
  }
  // Nobody may be able to log in to the plant either.
  void ShipUncommitted() {
    ASSERT_TRUE(locker_.Query("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()"));
    const Lsn end = ParseLsn(locker_.QueryValue("SELECT pg_current_wal_flush_lsn()").value()).value();
    feed_->Advance(plant_.data_directory() / "pg_wal", {1, end});
    ASSERT_TRUE(Reaches([&](const StandbyStatus& status) { return status.flushed >= end; }));
    Sleep(1500ms, {});  // The roles are read each second.
  }
  // The plant removes a row that whatever `wait` begins can see, while that waits for the catalog.
  void Deadlock(const std::string& catalog, const std::function<void()>& wait) {
    Connection deleter = Connection::Open(plant_.Conninfo()).value();
    ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
    ASSERT_TRUE(deleter.Query("BEGIN; DELETE FROM t"));
    ASSERT_NO_FATAL_FAILURE(Lock(catalog));
    std::jthread waiter(wait);
    Sleep(1s, {});
    ASSERT_TRUE(deleter.Query("COMMIT"));
    ASSERT_TRUE(deleter.Query("VACUUM (TRUNCATE off) t"));
    Commit("SELECT");
  }
  void Commit(const std::string& sql) {
    ASSERT_TRUE(locker_.Query(sql + "; COMMIT"));
    ASSERT_TRUE(Replays(Ship()));
    ASSERT_TRUE(Opens());
    EXPECT_EQ(standby_->Status().starts, 1);
  }

  Connection locker_ = Connection::Open(plant_.Conninfo()).value();
};

INSTANTIATE_TEST_SUITE_P(, CatalogLocksTest, testing::Values(StandbyConfig::kLive, StandbyConfig::kAudit));

TEST_P(CatalogLocksTest, ALockPassesWhileReplayHasACatalogLocked) {
  ASSERT_TRUE(Opens());
  Connection idle = Login("alice").value();
  for (const std::string catalog : {"pg_authid", "pg_database", "pg_proc", "pg_class", "pg_type"}) {
    ASSERT_NO_FATAL_FAILURE(Lock(catalog));
    ASSERT_NO_FATAL_FAILURE(Commit("CREATE TABLE after_" + catalog + " (n int)"));
    EXPECT_EQ(Answer(idle, "SELECT count(*) FROM after_" + catalog), "0");
  }
}

TEST_P(CatalogLocksTest, ALoginAndReplayDoNotWaitForEachOtherForEver) {
  ASSERT_TRUE(Opens());
  Connection idle = Login("bob").value();
  Deadlock("pg_db_role_setting", [&] { std::ignore = Login("alice"); });
  EXPECT_EQ(Answer(idle, "SELECT count(*) FROM t"), "0");
}

TEST_P(CatalogLocksTest, NorDoAReaderAndReplayWhileTheMirrorCannotAsk) {
  ASSERT_TRUE(Opens());
  Connection idle = Login("bob").value();
  Connection reader = Login("alice").value();
  Deadlock("pg_aggregate", [&] { std::ignore = reader.Query("SELECT count(*) FROM t"); });
  EXPECT_EQ(Answer(idle, "SELECT count(*) FROM t"), "0");
}

TEST_P(CatalogLocksTest, AChangeOfRolesPassesAndEndsOnlyTheirSessions) {
  ASSERT_TRUE(Opens());
  Connection alice = Login("alice").value();
  Connection bob = Login("bob").value();
  ASSERT_NO_FATAL_FAILURE(Lock("pg_auth_members"));
  ASSERT_NO_FATAL_FAILURE(Commit("ALTER ROLE alice SUPERUSER"));
  EXPECT_FALSE(alice.Query("SELECT 1"));
  EXPECT_FALSE(Login("alice"));
  EXPECT_EQ(Answer(bob, "SELECT 1"), "1");
}

TEST_P(CatalogLocksTest, NobodyKeepsASessionThroughAChangeOfRolesThatPassesWithNoQueryAtAll) {
  ASSERT_TRUE(Opens());
  Connection alice = Login("alice").value();
  ASSERT_NO_FATAL_FAILURE(Lock("pg_proc"));
  ASSERT_NO_FATAL_FAILURE(Commit("ALTER ROLE alice SUPERUSER"));
  EXPECT_FALSE(alice.Query("SELECT 1"));
  EXPECT_FALSE(Login("alice"));
  EXPECT_TRUE(Eventually([&] { return Ask("SELECT 1", "bob") == "1"; }));
}

TEST_P(CatalogLocksTest, AChangeOfRolesPassesThoughTheOneBeforeItCannotBeRead) {
  ASSERT_TRUE(Opens());
  Connection alice = Login("alice").value();
  Connection other = Connection::Open(plant_.Conninfo()).value();
  ASSERT_NO_FATAL_FAILURE(Lock("pg_auth_members"));
  ASSERT_TRUE(other.Query("ALTER ROLE bob CONNECTION LIMIT 50"));
  ASSERT_NO_FATAL_FAILURE(Commit("ALTER ROLE alice SUPERUSER"));
  EXPECT_FALSE(alice.Query("SELECT 1"));
  EXPECT_FALSE(Login("alice"));
  EXPECT_TRUE(Eventually([&] { return Ask("SELECT 1", "bob") == "1"; }));
}

TEST_P(CatalogLocksTest, ANewRoleEndsNoSessionEvenThen) {
  ASSERT_TRUE(Opens());
  Connection alice = Login("alice").value();
  ASSERT_NO_FATAL_FAILURE(Lock("pg_proc"));
  ASSERT_NO_FATAL_FAILURE(Commit("CREATE ROLE carol LOGIN PASSWORD 'secret' IN ROLE pgdiode_readers"));
  EXPECT_EQ(Answer(alice, "SELECT 1"), "1");
  EXPECT_TRUE(Eventually([&] { return Ask("SELECT 1", "carol") == "1"; }));
}

}  // namespace
}  // namespace pgdiode
