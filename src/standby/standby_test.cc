#include "standby/standby.h"

#include <gnu/libc-version.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "pagestore/control_file.h"
#include "primary/inventory/collations.h"
#include "standby/process/pgdata.h"
#include "standby/process/process.h"
#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;

std::set<pid_t> ProcessesOf(const Path& pgdata) { return ServerProcesses(pgdata).value(); }

TEST_F(StandbyTest, FollowsThePlant) {
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("INSERT INTO t SELECT generate_series(1, 100000)"));
  EXPECT_EQ(Ask("SELECT sum(n) FROM t"), "5000050000");
  EXPECT_THAT(Ask("INSERT INTO t VALUES (1)"), HasSubstr("read-only transaction"));
  EXPECT_TRUE(Reaches([&](const StandbyStatus& status) { return status.flushed == feed_->end().lsn; }));
  const StandbyStatus status = standby_->Status();
  EXPECT_LT(std::chrono::abs(WallNow() - status.replayed_time.value()), 5min);
  EXPECT_FALSE(status.stuck);
  EXPECT_THAT(status.warnings, testing::IsEmpty());
}

TEST_F(StandbyTest, StaysClosedUntilReplayReachesTheTargetOfThisStart) {
  Start();
  const Lsn end = feed_->end().lsn;
  ASSERT_TRUE(Replays(end));
  standby_->Admit({.start = 1, .replay_to = end + 1});
  standby_->Admit({.start = 2, .replay_to = 0});
  EXPECT_FALSE(Eventually([&] { return standby_->Status().open; }, 300ms));
  EXPECT_THAT(Ask("SELECT 1"), HasSubstr("pg_hba.conf rejects connection"));
  Ship();
  ASSERT_TRUE(Reaches([](const StandbyStatus& status) { return status.open; }));
  EXPECT_EQ(Ask("SELECT 1"), "1");
}

TEST_F(StandbyTest, OpensAgainBeforeReplayHasReachedTheSuperuserThatThePlantNames) {
  ASSERT_TRUE(Opens());
  standby_.reset();
  inventory_.superuser = "dba";
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "0");
}

TEST_F(StandbyTest, PublishesTextToOpenSessions) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  EXPECT_TRUE(Eventually([&] {
    standby_->Publish("halted", "it's \\ gone'\nport = 1", Now() + 1500ms);
    return Answer(session, "SELECT current_setting('pgdiode.state') || current_setting('pgdiode.reason')") ==
           "haltedit's \\ gone' port = 1";
  }));
}

TEST_F(StandbyTest, AStateThatIsNotRenewedTurnsStale) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  const auto says = [&](const char* state) { return Answer(session, "SHOW pgdiode.state") == state; };
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(Eventually([&] { return standby_->Publish("live", "", Now() + 1500ms), says("live"); }));
    EXPECT_TRUE(Eventually([&] { return says("stale"); }));
    EXPECT_THAT(Answer(session, "SHOW pgdiode.reason"), HasSubstr("does not respond"));
  }
}

TEST_F(StandbyTest, AStateExpiresAtItsOwnTimeAndNotItsForerunners) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  const auto says = [&](const char* state) { return Answer(session, "SHOW pgdiode.state") == state; };
  EXPECT_TRUE(Eventually([&] { return standby_->Publish("repairing", "", Now() + 1h), says("repairing"); }));
  standby_->Publish("live", "", Now() + 100ms);
  EXPECT_TRUE(Eventually([&] { return says("stale"); }));
  // As from a process that has thawed since it decided.
  EXPECT_FALSE(Eventually([&] { return standby_->Publish("live", "", Now() - 1ms), says("live"); }, 500ms));
}

TEST_F(StandbyTest, AStateExpiresInsideAStatementWhileThePostmasterIsStopped) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  const pid_t postmaster = ProcessOf("postmaster");
  kill(postmaster, SIGSTOP);
  standby_->Publish("live", "", Now() + 500ms);
  ASSERT_TRUE(session.Query("SET statement_timeout = '20s'"));
  EXPECT_TRUE(
      session.Query("DO $$ BEGIN WHILE current_setting('pgdiode.state') <> 'stale' LOOP END LOOP; END $$"));
  kill(postmaster, SIGCONT);
}

TEST_F(StandbyTest, AStatementThatBeganOnOldDataIsNotLive) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  Connection other = Login("alice").value();
  standby_->Publish("repairing", "a hole", Now() + 1h);
  ASSERT_TRUE(other.Query("SELECT pg_advisory_lock(1)"));
  ASSERT_TRUE(session.Send(R"(
      DO $$ BEGIN
          PERFORM pg_advisory_lock(1);
          RAISE '%: %', current_setting('pgdiode.state'), current_setting('pgdiode.reason');
      END $$)"));
  ASSERT_TRUE(
      Eventually([&] { return Answer(other, "SELECT count(*) FROM pg_locks WHERE NOT granted") == "1"; }));
  standby_->Publish("live", "", Now() + 1h);
  ASSERT_TRUE(other.Query("SELECT pg_advisory_unlock(1)"));
  const auto said = session.Finish();
  ASSERT_FALSE(said);
  EXPECT_THAT(said.error().message, HasSubstr("repairing: a hole"));
  EXPECT_EQ(Answer(session, "SHOW pgdiode.state"), "live");
}

TEST_F(StandbyTest, NoSessionCanSetItsOwnState) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  standby_->Publish("halted", "", Now() + 1h);
  ASSERT_TRUE(session.Query("SET pgdiode.state = 'live'"));
  EXPECT_EQ(Answer(session, "SHOW pgdiode.state"), "halted");
}

TEST(ServerProcessesTest, AListThatCannotBeReadIsNoEmptyOne) {
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  const bool listed = ServerProcesses("/").has_value();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_FALSE(listed);
}

TEST_F(StandbyTest, ItsFilesTellHowMuchWalItWasGiven) {
  ASSERT_TRUE(Opens());
  plant_.Sql("SELECT pg_logical_emit_message(true, '', repeat('x', 3000000))");
  plant_.Sql("SELECT pg_switch_wal()");
  plant_.Sql("INSERT INTO t VALUES (1)");
  const Lsn given = Ship();
  ASSERT_TRUE(Replays(given));
  standby_->Abandon();  // So that pg_control does not tell.
  standby_.reset();
  EXPECT_EQ(EndOfStandby(config_.pgdata), given);

  const auto note = RealDisk().Open(config_.pgdata / "pg_wal/pgdiode.given", Disk::Mode::kWrite).value();
  ASSERT_TRUE(note->Write(0, AsBytes("1")));
  EXPECT_LT(EndOfStandby(config_.pgdata), given);
}

TEST_F(StandbyTest, RestartsClosedWhenAnyProcessDies) {
  uint64_t start = 1;
  ASSERT_TRUE(Opens());
  for (const char* victim : {"postmaster", "startup", "walreceiver"}) {
    ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
    Connection busy = Login("alice").value();
    ASSERT_TRUE(busy.Send("DO $$ BEGIN LOOP END LOOP; END $$"));
    kill(ProcessOf(victim), SIGKILL);
    ++start;
    ASSERT_TRUE(
        Reaches([&](const StandbyStatus& status) { return status.starts == start && status.consistent; }));
    EXPECT_FALSE(busy.Finish());
    EXPECT_THAT(Ask("SELECT 1"), HasSubstr("pg_hba.conf rejects connection"));
    ASSERT_TRUE(Opens());
    EXPECT_EQ(Ask("SELECT count(*) FROM t"), std::to_string(start - 1));
  }
}

TEST_F(StandbyTest, DiesWithUsAndStartsStraightAfter) {
  plant_.Sql("INSERT INTO t VALUES (1)");
  Ship();
  for (const bool frozen : {false, true}) {
    const pid_t owner = fork();
    if (owner == 0) {
      if (Opens()) pause();
      _exit(1);
    }
    ASSERT_TRUE(Eventually([&] { return Ask("SELECT count(*) FROM t") == "1"; }));
    if (frozen) kill(ProcessOf("postmaster"), SIGSTOP);
    kill(owner, SIGKILL);
    waitpid(owner, nullptr, 0);
    EXPECT_TRUE(Eventually([&] { return ProcessesOf(config_.pgdata).empty() != frozen; }));
  }
  ASSERT_TRUE(Opens());
  EXPECT_EQ(standby_->Status().starts, 1);
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "1");
}

TEST_F(StandbyTest, OneThatIsAbandonedEndsWithNoRestartpointAndCanStillStartAgain) {
  ASSERT_TRUE(Opens());
  plant_.Sql("INSERT INTO t VALUES (1)");
  plant_.Sql("CHECKPOINT");
  ASSERT_TRUE(Replays(Ship()));
  const Lsn redo = ReadControlField(config_.pgdata, ControlField::kRedo);
  standby_->Abandon();
  standby_.reset();
  EXPECT_EQ(ReadControlField(config_.pgdata, ControlField::kRedo), redo);
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "1");
}

TEST_F(StandbyTest, IgnoresWhatAPowerCutOrThePlantLeft) {
  std::ofstream(config_.pgdata / "postmaster.pid") << plant_.pid() << "\n\nready\n";
  std::ofstream(config_.pgdata / "postgresql.auto.conf") << "hot_standby = off\n";
  std::filesystem::remove_all(config_.pgdata / "pg_wal");
  ASSERT_TRUE(Opens());
  EXPECT_EQ(standby_->Status().starts, 1);
  EXPECT_EQ(plant_.Sql("SELECT 1"), "1");
}

TEST_F(StandbyTest, RefusesToShareItsDirectoryOrUseTheWrongPrograms) {
  Start();
  EXPECT_THAT(Standby::Start(config_, inventory_, *feed_).error().message,
              HasSubstr("another mirror is using"));
  config_.bin_dir = scratch_.path();
  EXPECT_THAT(Standby::Start(config_, inventory_, *feed_).error().hint, HasSubstr("install postgresql-"));
}

TEST_F(StandbyTest, RunsWithoutTcp) {
  config_.port = 0;
  ASSERT_TRUE(Opens());
  EXPECT_EQ(AskAsSuperuser("SHOW listen_addresses"), "");
}

TEST_F(StandbyTest, GoesOnWithoutThePostgresDatabase) {
  ASSERT_TRUE(Opens());
  plant_.Sql("DROP DATABASE postgres", "template1");
  plant_.Sql("CREATE TABLE u ()", "template1");
  const Lsn end = ParseLsn(plant_.Sql("SELECT pg_current_wal_flush_lsn()", "template1")).value();
  feed_->Advance(plant_.data_directory() / "pg_wal", {1, end});
  ASSERT_TRUE(Replays(end));
  EXPECT_TRUE(Eventually([&] { return standby_->private_conninfo().ends_with("'template1'"); }));
  EXPECT_EQ(AskAsSuperuser("SELECT count(*) FROM u"), "0");
}

TEST_F(StandbyTest, CrossesTimelineSwitchesInsideOneSegment) {
  ASSERT_TRUE(Opens());
  PostgresOptions options = StandbyOf(plant_);
  options.settings.insert({{"wal_keep_size", "1GB"}, {"max_prepared_transactions", "2"}});
  PostgresServer successor(options);
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  plant_.Stop();
  successor.Sql("SELECT pg_promote()");
  successor.Sql("INSERT INTO t VALUES (2)");
  // The feed reads each byte from the file of its own timeline, which promotion may have renamed.
  std::filesystem::copy(plant_.data_directory() / "pg_wal", successor.data_directory() / "pg_wal",
                        std::filesystem::copy_options::skip_existing);
  ASSERT_TRUE(Replays(Ship(successor)));
  EXPECT_EQ(Ask("SELECT sum(n) FROM t"), "3");

  standby_.reset();  // It now asks for timeline 2 from before the switch point.
  successor.Sql("INSERT INTO t VALUES (4)");
  Ship(successor);
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT sum(n) FROM t"), "7");
  EXPECT_FALSE(standby_->Status().stuck);
}

TEST_F(StandbyTest, StartsAfterBeingKilledWhileItCopiedTheSegmentOfATimelineSwitch) {
  ASSERT_TRUE(Opens());
  PostgresOptions options = StandbyOf(plant_);
  options.settings.insert({{"wal_keep_size", "1GB"}, {"max_prepared_transactions", "2"}});
  PostgresServer successor(options);
  plant_.Sql("SELECT pg_switch_wal()");
  plant_.Sql("SELECT pg_logical_emit_message(true, '', repeat('x', 100000))");
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  const Lsn held = feed_->end().lsn;
  standby_.reset();
  plant_.Stop();
  successor.Sql("SELECT pg_promote()");
  successor.Sql("INSERT INTO t VALUES (2)");
  std::filesystem::copy(plant_.data_directory() / "pg_wal", successor.data_directory() / "pg_wal",
                        std::filesystem::copy_options::skip_existing);
  Ship(successor);

  const Path pg_wal = config_.pgdata / "pg_wal";
  const Path begun = pg_wal / config_.layout.FileName(2, held);
  for (const Path& name : {Path("00000002.history"), begun.filename()})
    std::filesystem::copy(successor.data_directory() / "pg_wal" / name, pg_wal);
  std::filesystem::resize_file(begun, size_t{2} * config_.layout.page_bytes);
  std::filesystem::resize_file(begun, config_.layout.segment_bytes);
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT sum(n) FROM t"), "3");
  EXPECT_EQ(standby_->Status().starts, 1);
}

// The walreceiver fetches histories one by one, and a starting server aims at the last that it finds.
TEST_F(StandbyTest, StartsAfterFetchingOnlyTheHistoryOfAnAbandonedTimeline) {
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  PostgresOptions options = StandbyOf(plant_);
  options.settings.insert({{"wal_keep_size", "1GB"},
                           {"max_prepared_transactions", "2"},
                           {"recovery_target_timeline", "current"}});
  PostgresServer successor(options);
  standby_.reset();
  plant_.Stop();
  const Path abandoned = successor.data_directory() / "pg_wal/00000002.history";
  std::ofstream(abandoned).close();
  successor.Sql("SELECT pg_promote()");
  successor.Sql("INSERT INTO t VALUES (2)");
  std::filesystem::copy(
      plant_.data_directory() / "pg_wal", successor.data_directory() / "pg_wal",
      std::filesystem::copy_options::recursive | std::filesystem::copy_options::skip_existing);
  Ship(successor);
  ASSERT_EQ(feed_->end().timeline, 3);

  std::filesystem::copy(abandoned, config_.pgdata / "pg_wal");
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT sum(n) FROM t"), "3");
  EXPECT_EQ(standby_->Status().starts, 1);  // Not cured as a stall.

  // Now that a true history follows it, the server needs it in order to find that one.
  standby_.reset();
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT sum(n) FROM t"), "3");
  EXPECT_EQ(standby_->Status().starts, 1);
}

TEST_F(StandbyTest, AdoptsLimitsThatNoInventoryToldOf) {
  ASSERT_TRUE(Opens());
  plant_.Set("max_connections", "150");
  plant_.Set("max_prepared_transactions", "40");
  plant_.Set("max_locks_per_transaction", "300");
  plant_.Set("max_worker_processes", "41");
  plant_.Set("max_wal_senders", "42");
  plant_.Stop();
  plant_.Start();
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT count(*) || ' ' || current_setting('max_connections') FROM t"), "1 150");
  EXPECT_EQ(standby_->Status().starts, 2);
}

TEST_F(StandbyTest, KeepsNewTablespacesInItsOwnDirectory) {
  ASSERT_TRUE(Opens());
  const Path location = plant_.scratch_directory() / std::string(250, 's');
  std::filesystem::create_directory(location);
  plant_.Sql(fmt::format("CREATE TABLESPACE space LOCATION '{}'", location.string()));
  ASSERT_TRUE(Mirrors("CREATE TABLE u TABLESPACE space AS SELECT 7 AS n"));
  const Path own =
      config_.pgdata / "pg_tblspc" / plant_.Sql("SELECT oid FROM pg_tablespace WHERE spcname = 'space'");
  EXPECT_TRUE(std::filesystem::is_directory(std::filesystem::symlink_status(own)));

  kill(ProcessOf("postmaster"), SIGKILL);
  ASSERT_TRUE(Opens(2));
  EXPECT_EQ(Ask("SELECT n FROM u"), "7");
  plant_.Sql("DROP TABLE u");
  ASSERT_TRUE(Mirrors("DROP TABLESPACE space"));
  EXPECT_FALSE(std::filesystem::exists(own));
  EXPECT_TRUE(std::filesystem::exists(location));
}

TEST_F(StandbyTest, StreamsDamagedWalAgain) {
  ASSERT_TRUE(Opens());
  const Lsn first = feed_->end().lsn;
  ASSERT_TRUE(Mirrors("INSERT INTO t SELECT generate_series(1, 100000)"));
  standby_.reset();
  // As a release that kept pg_wal on the disk has left it.
  std::filesystem::copy(
      plant_.data_directory() / "pg_wal", config_.pgdata / "pg_wal",
      std::filesystem::copy_options::recursive | std::filesystem::copy_options::overwrite_existing);
  const auto segment = [&](Lsn n) {
    return config_.pgdata / "pg_wal" / config_.layout.FileName(1, first + (n << 20));
  };
  ASSERT_TRUE(RealDisk().Open(segment(1), Disk::Mode::kWrite).value()->Write(5000, AsBytes("rot rot rot")));
  std::filesystem::resize_file(segment(2), 100);
  std::filesystem::remove(segment(3));
  std::filesystem::permissions(segment(4), std::filesystem::perms::none);
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT sum(n) FROM t"), "5000050000");
  EXPECT_FALSE(standby_->Status().stuck);
}

TEST_F(StandbyTest, ReportsRepeatedCrashesAndRecovers) {
  std::filesystem::permissions(config_.pgdata / "pg_replslot", std::filesystem::perms::none);
  Start();
  EXPECT_THAT(Stuck(), testing::AllOf(HasSubstr("the standby exited"), HasSubstr("pg_replslot")));
  std::filesystem::permissions(config_.pgdata / "pg_replslot", std::filesystem::perms::owner_all);
  ASSERT_TRUE(Opens());
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) { return !status.stuck; }));
}

TEST_F(StandbyTest, StopsShortOfAFullDiskAndGoesOnAnswering) {
  ASSERT_TRUE(Opens());
  standby_.reset();
  config_.disk_reserve_bytes = uint64_t{1} << 60;
  ASSERT_TRUE(Opens());
  plant_.Sql("INSERT INTO t VALUES (1)");
  const Lsn end = Ship();
  EXPECT_THAT(Stuck(), HasSubstr("MB free"));
  EXPECT_FALSE(Eventually([&] { return standby_->Status().replayed == end; }, 300ms));
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "0");
}

TEST_F(StandbyTest, ReportsAPauseAndUndoesIt) {
  ASSERT_TRUE(Opens());
  AskAsSuperuser("SELECT pg_wal_replay_pause()");
  EXPECT_THAT(Stuck(), HasSubstr("replay was paused at"));
  EXPECT_EQ(Ask("SELECT 1"), "1");
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) { return !status.stuck && status.starts == 1; }));
}

TEST_F(StandbyTest, ReportsFrozenReplayAndBoundsPgWal) {
  ASSERT_TRUE(Opens());
  const pid_t startup = ProcessOf("startup");
  kill(startup, SIGSTOP);
  const Lsn frozen_at = feed_->end().lsn;
  plant_.Sql("SELECT pg_logical_emit_message(true, '', repeat('x', 20000000)) FROM generate_series(1, 16)");
  const Lsn end = Ship();
  EXPECT_THAT(Stuck(), HasSubstr("stopped by a signal"));
  EXPECT_TRUE(Reaches([&](const StandbyStatus& status) { return status.flushed > frozen_at + (256 << 20); }));
  EXPECT_FALSE(Eventually([&] { return standby_->Status().flushed > frozen_at + (290 << 20); }, 500ms));
  kill(startup, SIGCONT);
  ASSERT_TRUE(Replays(end));
  EXPECT_FALSE(standby_->Status().stuck);
}

TEST_F(StandbyTest, ReportsAFrozenServerAndStillStopsIt) {
  ASSERT_TRUE(Opens());
  for (const pid_t pid : ProcessesOf(config_.pgdata)) kill(pid, SIGSTOP);
  EXPECT_THAT(Stuck(), HasSubstr("the standby has been stopped by a signal"));
  standby_.reset();
  EXPECT_THAT(ProcessesOf(config_.pgdata), testing::IsEmpty());
}

TEST_F(StandbyTest, FollowsThePlantThroughACrashInsideARecord) {
  ASSERT_TRUE(Opens());
  const Lsn cut = config_.layout.SegmentStart(feed_->end().lsn) + (3 << 20);
  plant_.Sql("SELECT pg_logical_emit_message(true, '', repeat('x', 3500000))");
  plant_.Crash();
  for (const Lsn lost : {cut, cut + (1 << 20)}) {
    std::filesystem::remove(plant_.data_directory() / "pg_wal" / config_.layout.FileName(1, lost));
  }
  feed_->Advance(plant_.data_directory() / "pg_wal", {1, cut});
  plant_.Start();
  ASSERT_TRUE(Mirrors("ALTER ROLE bob SUPERUSER; INSERT INTO t VALUES (1)"));
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "1");
  EXPECT_EQ(standby_->Status().starts, 1);
}

TEST_F(StandbyTest, ReportsARecordThatCannotBeReplayedAndResumesOnceItCan) {
  ASSERT_TRUE(Opens());
  feed_->Tamper([](WalFeed::Chunk& chunk) {
    const size_t at = AsText(chunk.bytes).find("canary");
    if (at != std::string_view::npos) chunk.bytes[at] ^= 1;
  });
  plant_.Sql("SELECT pg_logical_emit_message(true, '', 'canary canary'); INSERT INTO t VALUES (1)");
  const Lsn end = Ship();
  EXPECT_THAT(Stuck(), HasSubstr("replay is stuck at"));
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "0");
  feed_->Tamper({});
  ASSERT_TRUE(Replays(end));
  EXPECT_FALSE(standby_->Status().stuck);
}

TEST_F(StandbyTest, ReportsAStallBeforeItEverAnswers) {
  std::istringstream label(RealDisk().ReadFile(config_.pgdata / "backup_label").value());
  std::string word;
  while (word != "CHECKPOINT") label >> word;
  label >> word >> word;
  const Lsn after_checkpoint = ParseLsn(word).value() + 150;
  feed_->Tamper([=](WalFeed::Chunk& chunk) {
    if (after_checkpoint - chunk.start < chunk.bytes.size()) chunk.bytes[after_checkpoint - chunk.start] ^= 1;
  });
  Start();
  EXPECT_THAT(Stuck(), testing::AllOf(HasSubstr("replay is stuck"), HasSubstr("checksum")));
  EXPECT_FALSE(standby_->Status().consistent);
}

TEST_F(StandbyTest, ReportsAProcessThatIsStoppedBeforeTheFirstRecord) {
  feed_->Advance(plant_.data_directory() / "pg_wal", {1, 0});
  Start();
  pid_t startup = 0;
  ASSERT_TRUE(Eventually([&] {
    for (const pid_t pid : ProcessesOf(config_.pgdata)) {
      if (ProcessTitle(pid).find(": startup") != std::string::npos) startup = pid;
    }
    return startup != 0;
  }));
  kill(startup, SIGSTOP);
  EXPECT_THAT(Stuck(), HasSubstr("stopped by a signal"));
  kill(startup, SIGCONT);
  ASSERT_TRUE(Replays(Ship()));
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) { return !status.stuck && status.starts == 1; }));
}

TEST_F(StandbyTest, HalfARecordIsNotAStall) {
  ASSERT_TRUE(Opens());
  plant_.Sql("SELECT pg_logical_emit_message(true, '', repeat('x', 20000000))");
  feed_->Advance(plant_.data_directory() / "pg_wal",
                 {1, config_.layout.SegmentStart(feed_->end().lsn) + (15 << 20)});
  EXPECT_FALSE(Eventually([&] { return standby_->Status().stuck.has_value(); }, 2500ms));
  EXPECT_TRUE(Replays(Ship()));
}

TEST_F(StandbyTest, LiveRoleCancelsAQueryInTheWay) {
  ASSERT_TRUE(Opens());
  Connection session = Login("alice").value();
  ASSERT_TRUE(session.Query("BEGIN; TABLE t"));
  ASSERT_TRUE(session.Send("SELECT pg_sleep(600)"));
  ASSERT_TRUE(Mirrors("TRUNCATE t"));
  EXPECT_FALSE(session.Finish());
}

TEST_F(StandbyTest, LiveRoleDoesNotWaitForAClientThatStopsReading) {
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  Connection slow = Login("alice").value();
  Connection idle = Login("bob").value();
  // The server cannot act on its own cancel in the middle of a row, and this one is larger than any socket.
  ASSERT_TRUE(slow.Send("SELECT repeat('x', 100000000 + n) FROM t"));
  const auto sessions = [&](const std::string& where) {
    return AskAsSuperuser("SELECT count(*) FROM pg_stat_activity WHERE " + where);
  };
  ASSERT_TRUE(Eventually([&] { return sessions("wait_event = 'ClientWrite'") == "1"; }));
  plant_.Sql("TRUNCATE t");
  const Lsn end = Ship();
  const Instant shipped = Now();
  ASSERT_TRUE(Replays(end));
  EXPECT_LT(Now() - shipped, 3s);
  EXPECT_TRUE(Eventually([&] { return sessions("usename = 'alice'") == "0"; }));
  EXPECT_EQ(Answer(idle, "SELECT count(*) FROM t"), "0");
}

TEST_F(StandbyTest, AuditRoleWaitsForAQueryAndIsNotStuck) {
  config_.role = StandbyConfig::kAudit;
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  Connection session = Login("alice").value();
  ASSERT_TRUE(session.Query("BEGIN; TABLE t"));
  plant_.Sql("TRUNCATE t; ALTER ROLE alice PASSWORD 'secret'");
  const Lsn end = Ship();
  EXPECT_FALSE(Eventually([&] { return standby_->Status().stuck.has_value(); }, 3s));
  EXPECT_EQ(Answer(session, "SELECT count(*) FROM t"), "1");
  ASSERT_TRUE(session.Query("COMMIT"));
  EXPECT_TRUE(Replays(end));
}

TEST_F(StandbyTest, RefusesAnInventoryThatWouldGiveWrongAnswers) {
  const auto changed = [&](auto change) {
    Inventory inventory = inventory_;
    change(inventory);
    return inventory;
  };
  const std::map<std::string, Inventory> cases = {
      {"but this copy is of", changed([](Inventory& plant) { plant.version += 10000; })},
      {"locale \"xx_YY\"", changed([](Inventory& plant) {
         plant.collations = {{"libc", "xx_YY", ""}};
       })},
      {"by version 1.1", changed([](Inventory& plant) {
         plant.collations = {{"libc", "C", "1.1"}};
       })},
      {"by version 2.2", changed([](Inventory& plant) {
         plant.collations = {{"icu", "de", "2.2"}};
       })},
      {"is for vax", changed([](Inventory& plant) { plant.machine = "vax"; })}};
  for (const auto& [words, inventory] : cases) {
    ASSERT_TRUE(Opens());
    Connection session = Login("alice").value();
    standby_->SetInventory(inventory);
    EXPECT_THAT(Stuck(), HasSubstr(words));
    EXPECT_FALSE(standby_->Status().open);
    EXPECT_FALSE(session.Query("SELECT 1"));
    EXPECT_THAT(Ask("SELECT 1"), HasSubstr("pg_hba.conf rejects connection"));
    standby_->SetInventory(inventory_);
  }
}

// The sender's survey stands still while the plant has a catalog locked.
TEST_F(StandbyTest, JudgesACollationThatTheSurveyHasYetToFind) {
  Connection sql = Connection::Open(plant_.Conninfo(), {}, {}).value();
  inventory_.collators = ReadCollators(sql).value();
  if (plant_.Sql("SELECT count(*) FROM pg_collation WHERE collname = 'da-x-icu'") == "0")
    GTEST_SKIP() << "this PostgreSQL was built without ICU";
  ASSERT_EQ(inventory_.collators.size(), 3);
  Inventory other_icu = inventory_;
  other_icu.collators = {{"icu", "und", "2.2"}, {"libc", "C", gnu_get_libc_version()}};
  ASSERT_TRUE(Opens());
  standby_->SetInventory(other_icu);
  plant_.Sql("CREATE TABLE names (name text COLLATE \"da-x-icu\" PRIMARY KEY)");
  ASSERT_TRUE(Replays(Ship()));
  ASSERT_TRUE(Eventually([&] { return !Login("alice"); }));
  EXPECT_TRUE(Eventually([&] {
    return testing::Value(standby_->Status().warnings, testing::Contains(HasSubstr("icu locale \"da\"")));
  }));
  standby_->SetInventory(inventory_);
  EXPECT_TRUE(Eventually([&] { return Ask("SELECT 1") == "1"; }));
}

TEST_F(StandbyTest, LetsNobodyInToAPreloadedExtensionThatTheSurveyHasYetToFind) {
  inventory_.preloaded_libraries = "pg_stat_statements";
  ASSERT_TRUE(Opens());
  plant_.Sql("CREATE EXTENSION pg_stat_statements");
  ASSERT_TRUE(Replays(Ship()));
  EXPECT_TRUE(Eventually([&] {
    return testing::Value(standby_->Status().warnings, testing::Contains(HasSubstr("now preloads")));
  }));
  EXPECT_FALSE(Login("alice"));
}

TEST_F(StandbyTest, ATimeZoneThatThisMachineLacksClosesItUntilThePlantDropsIt) {
  ASSERT_TRUE(Opens());
  Inventory martian = inventory_;
  martian.settings["TimeZone"] = "Mars/Olympus";
  standby_->SetInventory(martian);
  ASSERT_TRUE(Eventually([&] { return standby_->Status().unanswerable.has_value(); }));
  EXPECT_THAT(standby_->Status().unanswerable->message, HasSubstr("TimeZone to \"Mars/Olympus\""));
  EXPECT_FALSE(standby_->Status().open);
  EXPECT_FALSE(Login("alice"));
  standby_->SetInventory(inventory_);
  EXPECT_TRUE(Eventually([&] { return Ask("SELECT 1") == "1"; }));
}

TEST_F(StandbyTest, AQueryMeansWhatItDoesOnThePlant) {
  inventory_.settings = {{"TimeZone", "Asia/Tokyo"},
                         {"DateStyle", "ISO, DMY"},
                         {"default_text_search_config", "pg_catalog.english"},
                         {"work_mem", "1GB"}};
  ASSERT_TRUE(Opens());
  const std::string day = "SELECT '2026-01-01 20:00+00'::timestamptz::date";
  EXPECT_EQ(Ask(day), "2026-01-02");
  EXPECT_EQ(Ask("SELECT '03/04/2026'::date"), "2026-04-03");
  EXPECT_EQ(Ask("SELECT to_tsvector('english', 'pump') @@ to_tsquery('pumps')"), "t");
  EXPECT_EQ(Ask("SHOW work_mem"), "4MB");

  Connection session = Login("alice").value();
  inventory_.settings["TimeZone"] = "America/New_York";
  standby_->SetInventory(inventory_);
  EXPECT_TRUE(Eventually([&] { return Answer(session, day) == "2026-01-01"; }));
}

TEST_F(StandbyTest, AcceptsWhatThisMachineHasAndPreloadsOnlyExtensions) {
  const std::string icu =
      plant_.Sql("SELECT pg_collation_actual_version(oid) FROM pg_collation WHERE collname = 'sv-x-icu'");
  inventory_.collations.insert({"icu", "sv", icu});
  inventory_.collations.insert({"libc", "C", ""});
  inventory_.extensions = {{"pg_stat_statements", "1.9"}};
  ASSERT_TRUE(Opens());
  inventory_.preloaded_libraries = "auto_explain, \"$libdir/pg_stat_statements\"";
  standby_->SetInventory(inventory_);
  ASSERT_TRUE(Opens(2));
  EXPECT_EQ(AskAsSuperuser("SHOW shared_preload_libraries"), "/proc/self/fd/4,pg_stat_statements");
}

}  // namespace
}  // namespace pgdiode
