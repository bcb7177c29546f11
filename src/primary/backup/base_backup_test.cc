#include "primary/backup/base_backup.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "primary/connection.h"
#include "primary/plant_checks.h"
#include "tests/testing/backup_in_memory.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

const BackupOptions kUnlimited{.max_bytes_per_second = 0};

Result<> IgnoreStart(const BackupStart& /*start*/) { return {}; }
Result<> IgnoreData(const BackupPiece& /*piece*/) { return {}; }

using Copy = BackupInMemory;

Copy Take(const std::string& conninfo, const BackupOptions& options = kUnlimited) {
  Result<Copy> copy = Copy::Take(conninfo, options);
  EXPECT_TRUE(copy) << copy.error().Text();
  return std::move(copy).value();
}

std::string Failure(const std::string& conninfo) {
  const Result<Lsn> end = ReadBaseBackup(conninfo, kUnlimited, IgnoreStart, IgnoreData, {});
  return end ? "none" : end.error().message;
}

void LinkBack(const Path& file) {
  const Path moved = file.string() + ".moved";
  std::filesystem::rename(file, moved);
  std::filesystem::create_symlink(moved, file);
}

// A standby of `primary` that starts from `copy`.
PostgresOptions Restoring(const Copy& copy, const PostgresServer& primary) {
  return {.settings = {{"primary_conninfo", primary.Conninfo()}, {"allow_in_place_tablespaces", "on"}},
          .fill = [&](const Path& pgdata) -> Result<> {
            TRY(copy.Restore(pgdata));
            return RealDisk().ReplaceFile(pgdata / "standby.signal", "");
          }};
}

class BaseBackupTest : public ::testing::Test {
 protected:
  Path AddTablespace(const std::string& name) const {
    Path location = server.scratch_directory() / name;
    std::filesystem::create_directory(location);
    server.Sql(fmt::format("CREATE TABLESPACE {} LOCATION '{}'", name, location.string()));
    return location;
  }

  PostgresServer server{{.settings = {{"wal_keep_size", "1GB"},
                                      {"max_prepared_transactions", "2"},
                                      {"track_commit_timestamp", "on"}},
                         .initdb_arguments = {"--wal-segsize=1", "--data-checksums"}}};
  const std::string conninfo = server.Conninfo("pgdiode");
};

TEST_F(BaseBackupTest, CopyOfABusyPrimaryAndCopyOfThatCopyAreWhole) {
  AddTablespace("cold");
  AddTablespace("unused");
  server.Sql("CREATE TABLE t (n int PRIMARY KEY) TABLESPACE cold; CREATE UNLOGGED TABLE u (n int)");
  server.Sql("CREATE EXTENSION amcheck; INSERT INTO t SELECT generate_series(1, 50000)");
  server.Sql("BEGIN; INSERT INTO t VALUES (0); PREPARE TRANSACTION 'pending'");
  std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) server.Sql("INSERT INTO t SELECT max(n) + generate_series(1, 100) FROM t");
  });
  const Copy copy = Take(conninfo);
  writer = {};
  EXPECT_EQ(copy.start.layout.segment_bytes, 1 << 20);
  EXPECT_EQ(copy.start.timeline, 1);
  EXPECT_LT(copy.start.start, copy.end);
  EXPECT_NEAR(static_cast<double>(copy.start.estimated_bytes) / static_cast<double>(copy.bytes), 1, 0.2);

  const auto restoring = [&](const Copy& from) {
    PostgresOptions options = Restoring(from, server);
    options.settings["max_prepared_transactions"] = "2";
    return options;
  };
  const PostgresServer first(restoring(copy));
  const Copy second_copy = Take(first.Conninfo("pgdiode"));
  const PostgresServer second(restoring(second_copy));

  server.Sql("COMMIT PREPARED 'pending'");
  server.Sql("CREATE TABLE late TABLESPACE unused AS SELECT 1 AS n");
  const std::string replayed =
      "SELECT pg_last_wal_replay_lsn() >= '" + server.Sql("SELECT pg_current_wal_lsn()") + "'";
  const std::string digest = "SELECT (count(*), min(n), sum(n)) FROM (TABLE t UNION ALL TABLE late) x";
  for (const PostgresServer* mirror : {&first, &second}) {
    ASSERT_TRUE(Eventually([&] { return mirror->Sql(replayed) == "t"; })) << mirror->Log();
    EXPECT_EQ(mirror->Sql(digest), server.Sql(digest));
    mirror->Sql("SELECT bt_index_check('t_pkey', true); CHECKPOINT");
    for (const auto& entry : std::filesystem::recursive_directory_iterator(mirror->data_directory())) {
      EXPECT_FALSE(entry.is_symlink()) << entry.path();
    }
  }
}

TEST_F(BaseBackupTest, NothingStrayLeavesThePlant) {
  const Path tablespace = std::filesystem::directory_iterator(AddTablespace("cold"))->path();
  const Path data = server.data_directory();
  const std::string secret = "open-sesame";
  std::filesystem::create_directory(data / "log");
  for (const Path& path :
       {data / "server.key", data / "log/postgresql.log", data / "base/1/notes.txt", data / "base/1/1259.bak",
        data / "global/caf\xE9", data / "pg_xact/0000.old", data / "pg_logical/1", tablespace / "notes"}) {
    std::ofstream(path) << secret;
  }
  server.Set("primary_conninfo", "password=" + secret);

  const Copy copy = Take(conninfo);
  for (const std::string& text : {secret, std::string("127.0.0.1/32 trust"), std::string("tablespace_map"),
                                  server.scratch_directory().string()}) {
    EXPECT_THAT(copy.files, ::testing::Each(::testing::Pair(Not(HasSubstr(text)), Not(HasSubstr(text)))))
        << text;
  }
}

TEST_F(BaseBackupTest, LinksThatNoDatabaseNeedsAreNoObstacleAndHideNoneThatIs) {
  const Path data = server.data_directory();
  const Path database = data / "base" / server.Sql("SELECT oid FROM pg_database WHERE datname = 'postgres'");
  const Path template1 = data / "base/1";
  for (const Path& link : {data / "log", data / "base/99999", data / "global/99999", data / "pg_tblspc/99999",
                           database / "99999999999999", database / "1259.old", template1 / "99999_vm"}) {
    std::filesystem::create_symlink("/nonexistent", link);
  }
  for (int number = 100000; number < 100200; ++number)
    std::filesystem::create_symlink("/nonexistent", database / std::to_string(number));
  ASSERT_EQ(mkfifo((database / "fifo").c_str(), 0600), 0);
  EXPECT_GT(Take(conninfo).end, 0);

  // Not even its own transaction has shown the catalogs this one yet.
  Connection session = Connection::Open(server.Conninfo()).value();
  ASSERT_TRUE(session.Query("BEGIN; CREATE TABLE t (n int)"));
  const std::string table = session.QueryValue("SELECT pg_relation_filepath('t')").value();
  LinkBack(data / table);
  EXPECT_THAT(Failure(conninfo), HasSubstr("is a symbolic link"));
  ASSERT_TRUE(session.Query("COMMIT"));
  EXPECT_THAT(Failure(conninfo), HasSubstr("leaves out " + table + ", which is a symbolic link"));
}

TEST_F(BaseBackupTest, WhatIsLeftOutWithoutAWarningFailsTheCopyToo) {
  const Path location = AddTablespace("cold");
  const std::string name = "pg_tblspc/" + server.Sql("SELECT oid FROM pg_tablespace WHERE spcname = 'cold'");
  std::filesystem::rename(location, server.scratch_directory() / "unmounted");
  EXPECT_THAT(Failure(conninfo), HasSubstr(name + ", which is a tablespace whose directory is missing"));
  std::filesystem::rename(server.scratch_directory() / "unmounted", location);
  LinkBack(server.data_directory() / "global/pg_control");
  if (const std::string failure = Failure(conninfo); failure != "none") {
    EXPECT_THAT(failure, HasSubstr("leaves out global/pg_control"));
    return;
  }
  // Later minor releases send the whole file through the link.
  const Copy copy = Take(conninfo);
  EXPECT_TRUE(copy.files.at("global/pg_control") ==
              RealDisk().ReadFile(server.data_directory() / "global/pg_control").value());
}

TEST_F(BaseBackupTest, ALinkFailsTheCopyOfAStandbyAndOneThatIsUnderWay) {
  AddTablespace("cold");
  server.Sql("CREATE TABLE t TABLESPACE cold AS SELECT 1 AS n");
  const std::string table = server.Sql("SELECT pg_relation_filepath('t')");
  const Copy copy = Take(conninfo);
  PostgresOptions options = Restoring(copy, server);
  options.settings["max_prepared_transactions"] = "2";
  const PostgresServer standby(options);
  LinkBack(standby.data_directory() / table);
  EXPECT_THAT(Failure(standby.Conninfo("pgdiode")), HasSubstr("leaves out " + table));

  server.Sql("INSERT INTO t SELECT generate_series(1, 500000)");
  const auto link_now = [&](const BackupStart& /*start*/) -> Result<> {
    LinkBack(server.data_directory() / "pg_xact/0000");
    return {};
  };
  EXPECT_THAT(ReadBaseBackup(conninfo, kUnlimited, link_now, IgnoreData, {}).error().message,
              HasSubstr("leaves out pg_xact/0000"));
}

TEST_F(BaseBackupTest, ReadingIsLimitedToTheRate) {
  const Instant began = Now();
  const Copy copy = Take(conninfo, {.max_bytes_per_second = 16 << 20});
  EXPECT_GT(Seconds(Now() - began), 0.8 * static_cast<double>(copy.bytes) / (16 << 20));
}

TEST_F(BaseBackupTest, CallbackErrorEndsTheBackup) {
  int calls = 0;
  const auto refuse = [&](const auto& /*argument*/) -> Result<> {
    ++calls;
    return Fail("the spool is full");
  };
  EXPECT_EQ(ReadBaseBackup(conninfo, {}, refuse, IgnoreData, {}).error().message, "the spool is full");
  EXPECT_EQ(ReadBaseBackup(conninfo, {}, IgnoreStart, refuse, {}).error().message, "the spool is full");
  EXPECT_EQ(calls, 2);
  EXPECT_TRUE(Eventually([&] { return server.Sql("SELECT count(*) FROM pg_stat_replication") == "0"; }));
}

TEST_F(BaseBackupTest, ServerErrorIsPassedOn) {
  const Path unreadable = server.data_directory() / "base/1/99999";
  std::ofstream(unreadable) << "x";
  std::filesystem::permissions(unreadable, std::filesystem::perms::none);
  EXPECT_THAT(ReadBaseBackup(conninfo, kUnlimited, IgnoreStart, IgnoreData, {}).error().message,
              HasSubstr("99999"));
}

TEST_F(BaseBackupTest, BlockedCopyDoesNotBlockShutdown) {
  const auto stall = [&](const BackupPiece& /*piece*/) -> Result<> {
    server.Stop();
    return {};
  };
  EXPECT_FALSE(ReadBaseBackup(conninfo, kUnlimited, IgnoreStart, stall, {}));
  EXPECT_THAT(server.Log(), HasSubstr("database system is shut down"));
}

TEST_F(BaseBackupTest, AQuestionThatTheServerIsSlowToAdmitKeepsNoOtherLoginOut) {
  Connection admin = Connection::Open(server.Conninfo()).value();
  ASSERT_TRUE(admin.LearnLife());
  const auto hold_back = [&](const BackupPiece&) -> Result<> {
    TRY(admin.Query("ALTER SYSTEM SET post_auth_delay = 4"));
    TRY(admin.Query("SELECT pg_reload_conf(), pg_sleep(0.5)"));
    for (int i = 0; i < 2; ++i) TRY(Connection::Open(conninfo, PlantSessionBeside(admin)));
    return Fail("both were let in");
  };
  const BackupOptions options{.server = admin.server()};
  EXPECT_EQ(ReadBaseBackup(conninfo, options, IgnoreStart, hold_back, {}).error().message,
            "both were let in");
}

TEST_F(BaseBackupTest, LargeCheckpointIsSpreadAndAbandonedWaitsDoNotPileUp) {
  server.Sql("CREATE TABLE t AS SELECT generate_series(1, 300000)");
  const BackupOptions options{.max_checkpoint_burst_bytes = 1 << 20};
  std::jthread waiting([&](const std::stop_token& stop) {
    EXPECT_EQ(ReadBaseBackup(conninfo, options, IgnoreStart, IgnoreData, stop).error().code, kStopped);
  });
  ASSERT_TRUE(Eventually([&] {
    return server.Sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'CheckpointDone'") == "1";
  }));
  waiting = {};
  EXPECT_THAT(ReadBaseBackup(conninfo, options, IgnoreStart, IgnoreData, {}).error().message,
              HasSubstr("still waiting"));
}

}  // namespace
}  // namespace pgdiode
