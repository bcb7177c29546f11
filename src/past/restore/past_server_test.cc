#include "past/restore/past_server.h"

#include <csignal>

#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;

// A base backup and a server's pg_wal, in place of a vault.
class DirectorySource final : public RestoreSource {
 public:
  DirectorySource(Path backup, WalFeed& wal) : backup_(std::move(backup)), wal_(wal) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(backup_)) {
      if (entry.is_regular_file())
        listing_.files[entry.path().lexically_relative(backup_)] = entry.file_size();
    }
  }

  const CopyListing& listing() const override { return listing_; }
  Result<> Read(const std::string& path, uint64_t offset, MutableBytes out) override {
    if (path == damaged.Get()) return Fail("the file of " + path + " is damaged");
    read.With([&](std::set<std::string>& paths) { paths.insert(path); });
    return TRY(RealDisk().Open(backup_ / path, Disk::Mode::kRead))->Read(offset, out);
  }
  Result<std::optional<WalFeed::Chunk>> ReadWal(Lsn from) override {
    if (from > wal_damaged_from) return Fail("the file of that WAL is damaged");
    if (from >= stop) return std::nullopt;  // As a vault's does, though the plant may have gone on.
    return wal_.Read(from, Now(), {});
  }

  Guarded<std::set<std::string>> read;
  Guarded<std::string> damaged;
  Lsn wal_damaged_from = UINT64_MAX;
  std::atomic<Lsn> stop = 0;

 private:
  const Path backup_;
  WalFeed& wal_;
  CopyListing listing_;
};

// The snapshot has the tables a, b, c and d, with 20,000 rows each.
class PastServerTest : public StandbyTest {
 protected:
  PastServerTest() {
    for (const char* table : {"a", "b", "c", "d"})
      plant_.Sql(fmt::format("CREATE TABLE {} AS SELECT generate_series(1, 20000) n", table));
    TakeSnapshot();
  }

  void TakeSnapshot() {
    std::filesystem::remove_all(backup_);
    RunPostgresTool("pg_basebackup", {"-d", plant_.Conninfo(), "-D", backup_, "-Xnone", "-cfast", "-N"})
        .value();
    source_.emplace(backup_, *feed_);
  }

  Result<std::unique_ptr<PastServer>> Restore(uint16_t port = 0) {
    const RestorePlan plan{.layout = config_.layout,
                           .stop = Ship(),
                           .time = WallTime(1'799'175'780s),
                           .first_timeline = 1,
                           .timeline = 1,
                           .inventory = EncodeInventory(inventory_)};
    config_.port = port;
    source_->stop = plan.stop;
    return PastServer::Restore(plan, *source_, {config_, scratch_.path(), scratch_.path()},
                               [](uint64_t, uint64_t) {}, {});
  }
  static std::string AskPast(const PastServer& server, const std::string& sql,
                             const std::string& database = "postgres") {
    auto session =
        Connection::Open(server.private_conninfo(), {.keywords = {{"dbname", database}}, .timeout = 60s});
    return session ? Answer(*session, sql) : session.error().message;
  }
  std::string FileOf(const std::string& table) const {
    return plant_.Sql("SELECT pg_relation_filepath('" + table + "')");
  }

  const Path backup_ = scratch_.path() / "backup";
  std::optional<DirectorySource> source_;
};

TEST_F(PastServerTest, WhatReplayWritesCutsOrDropsNoLongerComesFromTheSnapshot) {
  const bool copies_by_default = inventory_.version < 150000;
  plant_.Sql(fmt::format("CREATE DATABASE copied {}", copies_by_default ? "" : "STRATEGY file_copy"));
  plant_.Sql("UPDATE a SET n = -n WHERE n % 100 = 0; DELETE FROM b WHERE n > 1000; TRUNCATE c");
  plant_.Sql("VACUUM b");
  plant_.Sql("INSERT INTO b SELECT -generate_series(1, 3000); INSERT INTO c VALUES (7)");
  // It is larger than the buffers, so the pages above must be written and read again.
  plant_.Sql(
      "CREATE TABLE e (n int) WITH (fillfactor = 10); INSERT INTO e SELECT generate_series(1, 300000)");
  const std::string sums = "SELECT ((SELECT sum(n) FROM a), (SELECT sum(n) FROM b), (SELECT sum(n) FROM c))";

  const auto server = Restore().value();
  EXPECT_EQ(AskPast(*server, "SHOW pgdiode.state"), "past");
  EXPECT_EQ(AskPast(*server, "SHOW pgdiode.past_time"), "2027-01-05 19:03:00+00");
  EXPECT_EQ(AskPast(*server, sums), plant_.Sql(sums));
  EXPECT_EQ(AskPast(*server, "SELECT count(*) > 3000 FROM pg_proc", "copied"), "t");
  EXPECT_FALSE(source_->read.Get().contains(FileOf("d")));
  EXPECT_EQ(AskPast(*server, "SELECT sum(n) FROM d"), "200010000");

  const std::string started = AskPast(*server, "SELECT pg_postmaster_start_time()");
  kill(std::stoi(RealDisk().ReadFile(server->pgdata() / "postmaster.pid").value()), SIGKILL);
  const std::string again =
      fmt::format("SELECT current_setting('pgdiode.state') WHERE pg_postmaster_start_time() > '{}'", started);
  ASSERT_TRUE(Eventually([&] { return AskPast(*server, again) == "past"; }));
  EXPECT_EQ(AskPast(*server, sums), plant_.Sql(sums));
}

TEST_F(PastServerTest, ATransactionThatWasOpenIsNotSeenAndItsLockGivesWay) {
  Connection open = Connection::Open(plant_.Conninfo()).value();
  open.Query("BEGIN; TRUNCATE a; INSERT INTO a VALUES (1)").value();
  EXPECT_EQ(AskPast(*Restore().value(), "SELECT count(*) FROM a"), "20000");
}

TEST_F(PastServerTest, ItAdoptsALimitThatThePlantRaisedAfterTheSnapshot) {
  plant_.Sql("ALTER SYSTEM SET max_worker_processes = 50");
  plant_.Stop();
  plant_.Start();
  EXPECT_EQ(AskPast(*Restore().value(), "SHOW max_worker_processes"), "50");
}

TEST_F(PastServerTest, ItOpensAmongTransactionsWithOver64Subtransactions) {
  Connection commits = Connection::Open(plant_.Conninfo()).value();
  Connection stays_open = Connection::Open(plant_.Conninfo()).value();
  const auto insert = [&] {
    for (int i = 0; i < 100; ++i) {
      commits.Query("SAVEPOINT s; INSERT INTO t VALUES (1)").value();
      stays_open.Query("SAVEPOINT s; INSERT INTO t VALUES (1000)").value();
    }
  };
  ASSERT_TRUE(commits.Query("BEGIN") && stays_open.Query("BEGIN"));
  insert();
  TakeSnapshot();
  insert();
  ASSERT_TRUE(stays_open.Query("DELETE FROM a") && commits.Query("COMMIT"));
  EXPECT_EQ(AskPast(*Restore().value(), "SELECT (sum(n), (SELECT count(*) FROM a)) FROM t"), "(200,20000)");
}

// PostgreSQL leaves out a child table whose row in pg_class it cannot see, with no error.
TEST_F(PastServerTest, AReaderSeesEachCatalogRowOnceWhileRightsAreRewritten) {
  const auto for_children = [&](const std::string& sql) {
    return fmt::format("DO $$ BEGIN FOR n IN 1..200 LOOP EXECUTE format('{}', n); END LOOP; END $$", sql);
  };
  const Path pgdata = scratch_.path() / "db-1/pgdata";
  std::filesystem::create_directory(pgdata.parent_path());
  std::filesystem::rename(std::exchange(config_.pgdata, pgdata), pgdata);
  ASSERT_TRUE(Opens());
  Threads mirror_process;
  mirror_process.Every("state", 100ms, [&] { standby_->Publish("live", "", Now() + 1min); });
  ASSERT_TRUE(Mirrors(for_children("CREATE TABLE t%s () INHERITS (t); INSERT INTO t%1$s VALUES (1)")));
  const auto server = Restore(FreePort()).value();
  ASSERT_TRUE(Eventually([&] { return server->CheckOpen().has_value(); }))
      << server->CheckOpen().error().Text();

  Connection reader = Login("alice").value();
  for (const bool granted : {false, true, false}) {
    ASSERT_TRUE(Mirrors(
        for_children(granted ? "GRANT SELECT ON t%s TO alice" : "REVOKE ALL ON t%s FROM alice, PUBLIC")));
    const Instant deadline = Now() + 1min;
    do {
      ASSERT_EQ(Answer(reader, "SELECT sum(n) FROM t"), "200");
      ASSERT_EQ(Answer(reader, "SELECT count(*) FROM pg_class WHERE relname ~ '^t[0-9]'"), "200");
      ASSERT_LT(Now(), deadline);
    } while (Answer(reader, "SELECT has_table_privilege('t200', 'SELECT')") != (granted ? "t" : "f"));
  }
}

TEST_F(PastServerTest, ADamagedPageFailsOnlyTheQueryThatNeedsIt) {
  source_->damaged.Set(FileOf("a"));
  const auto server = Restore().value();
  EXPECT_THAT(AskPast(*server, "SELECT count(*) FROM a"), HasSubstr("Input/output error"));
  EXPECT_EQ(AskPast(*server, "SELECT count(*) FROM b"), "20000");
  EXPECT_THAT(server->vault_failure().value().message, HasSubstr(FileOf("a")));
}

TEST_F(PastServerTest, DamagedWalFailsTheRestoreAndLeavesNoFiles) {
  source_->wal_damaged_from = Ship() + (1 << 20);
  plant_.Sql("INSERT INTO a SELECT generate_series(1, 50000)");
  const auto server = Restore();
  ASSERT_FALSE(server);
  EXPECT_THAT(server.error().message, HasSubstr("the file of that WAL is damaged"));
  EXPECT_THAT(RealDisk().List(scratch_.path()).value(),
              testing::Not(testing::Contains(HasSubstr("restore"))));
}

}  // namespace
}  // namespace pgdiode
