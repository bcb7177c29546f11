#include "standby/file_copy_guard.h"

#include <gmock/gmock.h>

#include <csignal>

#include "pagestore/control_file.h"
#include "tests/fixtures/standby_fixture.h"
#include "tests/testing/backup_in_memory.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

class FileCopyGuardTest : public StandbyTest {
 protected:
  void CopyFiles(const std::string& name) const {
    plant_.Sql("CREATE DATABASE " + name + (inventory_.version >= 150000 ? " STRATEGY file_copy" : ""));
  }

  // Replaces the standby's files with a copy of `source`, during which `meanwhile` happens.
  void Copy(const std::string& source, const std::function<void()>& meanwhile) {
    const auto copied = BackupInMemory::Take(source, {.max_bytes_per_second = 0}, meanwhile);
    ASSERT_TRUE(copied) << copied.error().Text();
    standby_.reset();
    config_.pgdata = scratch_.path() / "copy/pgdata";
    ASSERT_TRUE(copied->Restore(config_.pgdata));
  }

  void ExpectRefusal(const std::string& when) {
    EXPECT_THAT(Stuck(), HasSubstr(when));
    EXPECT_EQ(standby_->Status().stuck.value_or(Error{}).code, kNeedsNewerCopy);
    EXPECT_FALSE(standby_->Status().consistent);
  }

  // Replays all that the plant has with no guard, as an earlier release did, and then crashes.
  void ReplayUnguarded() {
    const std::string lsn = FormatLsn(Ship());
    const auto fill = [&](const Path& pgdata) -> Result<> {
      std::filesystem::copy(config_.pgdata, pgdata, std::filesystem::copy_options::recursive);
      return RealDisk().ReplaceFile(pgdata / "standby.signal", "");
    };
    const PostgresServer plain(
        {.settings = {{"primary_conninfo", plant_.Conninfo()}, {"max_prepared_transactions", "2"}},
         .fill = fill});
    ASSERT_TRUE(
        Eventually([&] { return plain.Sql("SELECT pg_last_wal_replay_lsn() >= '" + lsn + "'") == "t"; }));
    ASSERT_TRUE(RealDisk().Remove(config_.pgdata));
    std::filesystem::copy(plain.data_directory(), config_.pgdata, std::filesystem::copy_options::recursive);
  }
};

TEST_F(FileCopyGuardTest, ACopyThatAFileCopyFallsIntoIsRefusedAtEveryStart) {
  Lsn before = 0;
  Copy(plant_.Conninfo(), [&] {
    plant_.Sql("INSERT INTO t SELECT generate_series(1, 100000)");
    before = Ship();
    CopyFiles("during");
  });
  // Its first start ends in the midst, and leaves no label.
  Start();
  ASSERT_TRUE(Eventually([&] { return ReadControlField(config_.pgdata, ControlField::kBackupStart) != 0; }));
  ASSERT_TRUE(Reaches([&](const StandbyStatus& status) { return status.flushed >= before; }));
  standby_.reset();
  Ship();
  for (int start = 0; start < 2; ++start) {
    Start();
    ExpectRefusal("while this base copy was being taken");
    standby_.reset();
  }
}

TEST_F(FileCopyGuardTest, SoIsSuchACopyOfAnotherStandby) {
  ASSERT_TRUE(Opens());
  Copy(standby_->private_conninfo(), [&] {
    CopyFiles("during");
    EXPECT_TRUE(Replays(Ship()));
  });
  Start();
  ExpectRefusal("while this base copy was being taken");
}

TEST_F(FileCopyGuardTest, FileCopiesJustBeforeAndAfterACopyAreNoObstacle) {
  CopyFiles("before");
  Copy(plant_.Conninfo(), [] {});
  CopyFiles("after");
  Ship();
  EXPECT_TRUE(Opens());
}

// Such a start cannot verify what replay reads until it is consistent.
class RestartWithinACopyTest : public FileCopyGuardTest {
 protected:
  void SetUp() override {
    plant_.Sql("CREATE DATABASE source");
    {
      Connection source = Connection::Open(plant_.Conninfo() + " dbname=source").value();
      Answer(source, "CREATE TABLE t AS SELECT generate_series(1, 60000) n");
      table_ = Answer(source, "SELECT pg_relation_filepath('t')");
    }
    Copy(plant_.Conninfo(), [&] {
      // With no commit, no file changes. One that did would have the standby restarted in any case.
      feed_->Advance(
          plant_.data_directory() / "pg_wal",
          {.timeline = 1, .lsn = ParseLsn(plant_.Sql("SELECT pg_current_wal_flush_lsn()")).value()});
    });
    CopyFiles("made TEMPLATE source");
    plant_.Sql("DROP DATABASE source");
    for (int start = 0; start < 2; ++start) {
      standby_.reset();
      Start();
      ASSERT_TRUE(
          Eventually([&] { return ReadControlField(config_.pgdata, ControlField::kBackupStart) != 0; }));
      ASSERT_TRUE(Reaches([&](const StandbyStatus& status) { return status.flushed >= feed_->end().lsn; }));
    }
  }
  // Or nothing, if damage is found first.
  std::optional<std::string> RowsInTheCopy() {
    const Lsn end = Ship();
    bool open = false;
    EXPECT_TRUE(Reaches([&](const StandbyStatus& status) {
      standby_->Admit({.start = status.starts, .replay_to = end});
      return (open = status.open) || status.damage;
    }));
    if (!open) return std::nullopt;
    Connection made = Connection::Open(standby_->private_conninfo() + " dbname=made").value();
    return Answer(made, "SELECT count(*) FROM t");
  }

  std::string table_;
};

TEST_F(RestartWithinACopyTest, ARottenPageOfATemplateIsNotServedInItsCopy) {
  ASSERT_TRUE(RealDisk().Open(config_.pgdata / table_, Disk::Mode::kWrite).value()->Write(8192, Bytes(8192)));
  EXPECT_EQ(RowsInTheCopy(), std::nullopt);
}

TEST_F(RestartWithinACopyTest, ASoundTemplatesCopyIsServed) { EXPECT_EQ(RowsInTheCopy(), "60000"); }

TEST_F(FileCopyGuardTest, ReplayPassesAFileCopysCheckpointOnlyWithARestartpoint) {
  ASSERT_TRUE(Opens());
  const Lsn before = Ship();
  CopyFiles("child");
  ASSERT_TRUE(Replays(Ship()));
  EXPECT_GT(ReadControlField(config_.pgdata, ControlField::kRedo), before);

  // A crash while the restartpoint is awaited costs nothing.
  const pid_t checkpointer = ProcessOf("checkpointer");
  kill(checkpointer, SIGSTOP);
  const Lsn again = Ship();
  CopyFiles("second");
  const Lsn checkpoint = ParseLsn(plant_.Sql("SELECT checkpoint_lsn FROM pg_control_checkpoint()")).value();
  Ship();
  ASSERT_TRUE(Reaches([&](const StandbyStatus& status) { return status.flushed > checkpoint; }));
  EXPECT_EQ(Ask("SELECT count(*) FROM pg_database WHERE datname = 'second'"), "0");
  kill(checkpointer, SIGKILL);
  ASSERT_TRUE(Opens(2));
  EXPECT_GT(ReadControlField(config_.pgdata, ControlField::kRedo), again);
  EXPECT_EQ(Ask("SELECT count(*) FROM pg_database WHERE datname = 'second'"), "1");
}

TEST_F(FileCopyGuardTest, ARestartpointThatFailsIsNamedAndTriedAgain) {
  ASSERT_TRUE(Opens());
  const Path needed = config_.pgdata / "pg_logical/snapshots";
  std::filesystem::remove(needed);
  CopyFiles("child");
  const Lsn end = Ship();
  EXPECT_THAT(Stuck(), HasSubstr("needs a restartpoint"));
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) {
    return !status.warnings.empty() && status.warnings.back().starts_with("replay waits for a restartpoint");
  }));
  std::filesystem::create_directory(needed);
  EXPECT_TRUE(Replays(end));
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) { return !status.stuck && status.warnings.empty(); }));
  EXPECT_EQ(standby_->Status().starts, 1);
}

TEST_F(FileCopyGuardTest, FilesThatACrashLeftAheadOfAFileCopyAreRefused) {
  CopyFiles("child");  // Its commit moves the minimum recovery point.
  ReplayUnguarded();
  for (int start = 0; start < 3; ++start) {  // No restartpoint erases the evidence.
    Start();
    ExpectRefusal("crashed before its next restartpoint");
    standby_.reset();
  }
}

}  // namespace
}  // namespace pgdiode
