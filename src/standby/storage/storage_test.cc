#include "standby/storage/storage.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "pagestore/control_file.h"
#include "standby/process/process.h"
#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

using testing::IsEmpty;

class StorageTest : public StandbyTest {
 protected:
  // In pieces, which replay can pass one by one.
  void Write(int megabytes) const {
    plant_.Sql(fmt::format(
        "SELECT pg_logical_emit_message(true, '', repeat('x', 100000)) FROM generate_series(1, {})",
        10 * megabytes));
  }
  Lsn Control(ControlField field) const { return ReadControlField(config_.pgdata, field); }

  std::vector<std::string> SegmentsOnDisk() const {
    std::vector<std::string> names = RealDisk().List(config_.pgdata / "pg_wal").value();
    std::erase_if(names, [](const std::string& name) { return name.size() != 24; });
    return names;
  }
  uint64_t BytesInMemory() const {
    uint64_t bytes = 0;
    for (size_t slot = 0; slot < StandbyBoard::kMaxSlots; ++slot) {
      struct stat file {};
      const std::string path =
          fmt::format("/proc/{}/fd/{}", ProcessOf("postmaster"), StandbyBoard::kFirstSlotFd + slot);
      EXPECT_EQ(stat(path.c_str(), &file), 0);
      bytes += file.st_blocks * 512;
    }
    return bytes;
  }
};

TEST_F(StorageTest, WalIsInMemoryAndAQuietStandbyKeepsOneSegment) {
  ASSERT_TRUE(Opens());
  Write(30);
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  EXPECT_THAT(SegmentsOnDisk(), IsEmpty());
  EXPECT_THAT(RealDisk().List(config_.pgdata / "pg_wal/archive_status").value(), IsEmpty());
  EXPECT_TRUE(Eventually([&] { return BytesInMemory() <= config_.layout.segment_bytes; }));
  EXPECT_GT(BytesInMemory(), 0);
}

TEST_F(StorageTest, ARecordLargerThanTheMemoryOverflowsToTheDisk) {
  ASSERT_TRUE(Opens());
  plant_.Sql("SELECT pg_logical_emit_message(true, '', repeat('x', 80000000))");
  ASSERT_TRUE(Mirrors("INSERT INTO t VALUES (1)"));
  EXPECT_THAT(SegmentsOnDisk(), testing::Not(IsEmpty()));
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "1");
  EXPECT_EQ(standby_->Status().starts, 1);
}

TEST_F(StorageTest, AStartReplaysBeforeItHasBeenSentAllUpToItsCheckpoint) {
  ASSERT_TRUE(Opens());
  // The plant spreads this checkpoint over minutes, until it is told to hurry.
  plant_.Sql("INSERT INTO t SELECT generate_series(1, 100000)");
  const std::string function =
      inventory_.version >= 150000 ? "pg_backup_start('', false)" : "pg_start_backup('', false, false)";
  Connection slow = Connection::Open(plant_.Conninfo()).value();
  ASSERT_TRUE(slow.Send("SELECT " + function));
  ASSERT_TRUE(Eventually([&] {
    return plant_.Sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'CheckpointWriteDelay'") ==
           "1";
  }));
  Write(10);
  plant_.Set("checkpoint_completion_target", "0");
  plant_.Sql("SELECT pg_reload_conf()");
  ASSERT_TRUE(slow.Finish());
  ASSERT_TRUE(Replays(Ship()));
  standby_.reset();
  const Lsn redo = Control(ControlField::kRedo);
  const Lsn checkpoint = Control(ControlField::kCheckpoint);
  ASSERT_GT(checkpoint, redo + (8 << 20));

  // Half way there, the stream stands still.
  feed_->Withhold(redo + (4 << 20));
  Start();
  EXPECT_TRUE(Reaches([&](const StandbyStatus& status) { return status.replayed > redo + (3 << 20); }));
  feed_->Withhold(0);
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "100000");
  EXPECT_THAT(SegmentsOnDisk(), IsEmpty());
  standby_.reset();
}

TEST_F(StorageTest, ARestartpointFindsAPreparedTransactionWhoseWalHasLeftMemory) {
  ASSERT_TRUE(Opens());
  plant_.Sql("BEGIN; INSERT INTO t VALUES (7); PREPARE TRANSACTION 'late'");
  Write(5);
  const Lsn before = Ship();
  ASSERT_TRUE(Replays(before));
  ASSERT_TRUE(Eventually([&] { return BytesInMemory() <= config_.layout.segment_bytes; }));
  ASSERT_TRUE(Mirrors("CHECKPOINT"));
  EXPECT_EQ(AskAsSuperuser("CHECKPOINT"), "");
  EXPECT_GE(Control(ControlField::kRedo), before);
  standby_.reset();
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("COMMIT PREPARED 'late'"));
  EXPECT_EQ(Ask("SELECT n FROM t"), "7");
}

TEST_F(StorageTest, ABlankSegmentOnTheDiskDoesNotHideThatWal) {
  ASSERT_TRUE(Opens());
  plant_.Sql("SELECT pg_switch_wal()");
  plant_.Sql("BEGIN; INSERT INTO t VALUES (7); PREPARE TRANSACTION 'late'");
  // As a restartpoint makes it, if it ends late in the segment before.
  const Path blank = config_.pgdata / "pg_wal" / plant_.Sql("SELECT pg_walfile_name(pg_current_wal_lsn())");
  ASSERT_TRUE(RealDisk().ReplaceFile(blank, std::string(config_.layout.segment_bytes, '\0')));
  Write(5);
  const Lsn before = Ship();
  ASSERT_TRUE(Replays(before));
  ASSERT_TRUE(Eventually([&] { return BytesInMemory() <= config_.layout.segment_bytes; }));
  ASSERT_TRUE(Mirrors("CHECKPOINT"));
  EXPECT_EQ(AskAsSuperuser("CHECKPOINT"), "");
  EXPECT_GE(Control(ControlField::kRedo), before);
}

TEST_F(StorageTest, NeitherPgControlNorTheManifestGetsAheadOfTheDurableWal) {
  ASSERT_TRUE(Opens());
  standby_.reset();
  ASSERT_TRUE(Opens());
  feed_->FailSyncs(true);
  const Lsn durable = feed_->end().lsn;
  const auto manifest = [&] { return RealDisk().ReadFile(config_.pgdata / "pgdiode.pagemap").value(); };
  const std::string before = manifest();
  plant_.Sql("INSERT INTO t VALUES (1)");
  ASSERT_TRUE(Mirrors("CHECKPOINT"));
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "1");  // Readers do not wait.

  Connection session = Connection::Open(standby_->private_conninfo()).value();
  ASSERT_TRUE(session.Send("CHECKPOINT"));
  ASSERT_TRUE(Reaches([](const StandbyStatus& status) { return !status.warnings.empty(); }));
  EXPECT_LE(Control(ControlField::kMinRecoveryPoint), durable);
  EXPECT_LT(Control(ControlField::kRedo), durable);
  EXPECT_TRUE(manifest() == before);

  feed_->FailSyncs(false);
  ASSERT_TRUE(session.Finish());
  EXPECT_GT(Control(ControlField::kRedo), durable);
  EXPECT_TRUE(Eventually([&] { return manifest() != before; }));
}

TEST_F(StorageTest, ReplayThatWaitsForASyncIsNotStuckOnAReader) {
  ASSERT_TRUE(Opens());
  feed_->FailSyncs(true);
  plant_.Sql("CREATE TABLE u (n int)");
  plant_.Sql("DROP TABLE u");
  const Lsn end = Ship();
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) {
    EXPECT_FALSE(status.stuck);
    return std::ranges::any_of(status.warnings, [](const std::string& warning) {
      return warning.starts_with("replay waits for the disk");
    });
  }));
  feed_->FailSyncs(false);
  EXPECT_TRUE(Replays(end));
}

TEST_F(StorageTest, NoFileOfADroppedDatabaseGoesBeforePgControlHasPassedThatRecord) {
  plant_.Sql("CREATE DATABASE old");
  const Path directory =
      config_.pgdata / "base" / plant_.Sql("SELECT oid FROM pg_database WHERE datname = 'old'");
  Ship();
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("CHECKPOINT"));
  EXPECT_EQ(AskAsSuperuser("CHECKPOINT"), "");
  const auto files = [&] {
    std::vector<std::string> names = RealDisk().List(directory).value_or(std::vector<std::string>());
    return std::ranges::count_if(names,
                                 [](const std::string& name) { return !name.starts_with("pg_internal"); });
  };
  const auto before = files();
  feed_->FailSyncs(true);
  plant_.Sql("DROP DATABASE old");
  const Lsn end = Ship();
  ASSERT_TRUE(Reaches([&](const StandbyStatus& status) {
    return files() < before || std::ranges::any_of(status.warnings, [](const std::string& warning) {
             return warning.starts_with("replay waits for the disk");
           });
  }));
  EXPECT_EQ(files(), before);
  feed_->FailSyncs(false);
  ASSERT_TRUE(Replays(end));
  EXPECT_EQ(files(), 0);
}

TEST_F(StorageTest, TheStandbyDoesWithoutAMirrorThatIsFrozen) {
  ASSERT_TRUE(Opens());
  const std::string conninfo = standby_->private_conninfo();
  standby_.reset();
  plant_.Sql("INSERT INTO t VALUES (1)");
  plant_.Sql("CHECKPOINT");
  const Lsn end = Ship();
  const pid_t mirror = fork();
  if (mirror == 0) {
    if (Opens()) raise(SIGSTOP);
    _exit(1);
  }
  waitpid(mirror, nullptr, WUNTRACED);
  const Lsn before = Control(ControlField::kRedo);
  // The path of its socket is too long to name.
  const Fd sockets(open((config_.pgdata / "pgdiode").c_str(), O_RDONLY));
  auto session =
      Connection::Open(fmt::format("{} host=/proc/self/fd/{}", conninfo, sockets.get()), {.timeout = 60s});
  EXPECT_TRUE(session && session->Query("CHECKPOINT"));
  EXPECT_GT(Control(ControlField::kRedo), before);
  EXPECT_LE(Control(ControlField::kMinRecoveryPoint), end);
  kill(mirror, SIGKILL);
  waitpid(mirror, nullptr, 0);
  EXPECT_TRUE(KillServerProcesses(config_.pgdata));
}

TEST_F(StorageTest, ANewPageIsNotWrittenAsZerosFirst) {
  ASSERT_TRUE(Opens());
  const auto written = [&] {
    std::ifstream file(fmt::format("/proc/{}/io", ProcessOf("startup")));
    std::string name;
    uint64_t bytes = 0;
    while (file >> name >> bytes && name != "wchar:") continue;
    return bytes;
  };
  const uint64_t before = written();
  ASSERT_TRUE(Mirrors("INSERT INTO t SELECT generate_series(1, 200000)"));
  ASSERT_GT(std::stoi(Ask("SELECT pg_relation_size('t')")), 6 << 20);
  EXPECT_LT(written() - before, 2 << 20);
  EXPECT_EQ(Ask("SELECT count(*) FROM t"), "200000");
}

TEST_F(StorageTest, ADroppedTablesSpaceIsFreedThoughASessionHasItsFileOpen) {
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("INSERT INTO t SELECT generate_series(1, 100000)"));
  const Path path = config_.pgdata / plant_.Sql("SELECT pg_relation_filepath('t')");
  const auto file = RealDisk().Open(path, Disk::Mode::kRead).value();
  ASSERT_GT(file->Size().value(), 1 << 20);
  ASSERT_TRUE(Mirrors("DROP TABLE t"));
  EXPECT_FALSE(RealDisk().Exists(path));
  EXPECT_TRUE(Eventually([&] { return file->Size().value() == 0; }));
  EXPECT_TRUE(Eventually([&] {
    return std::ranges::none_of(
        RealDisk().List(config_.pgdata / "pg_wal").value(),
        [](const std::string& name) { return name.starts_with(StandbyBoard::kDropped); });
  }));
}

// Replay cancels the fsyncs of a file only after emptying it. A restartpoint that misses it sooner panics.
TEST_F(StorageTest, ADroppedTablesFileIsNeverMissingBeforeReplayRemovesIt) {
  ASSERT_TRUE(Opens());
  ASSERT_TRUE(Mirrors("INSERT INTO t SELECT generate_series(1, 100000)"));
  const Path path = config_.pgdata / plant_.Sql("SELECT pg_relation_filepath('t')");
  const Fd events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(events.get(), path.parent_path().c_str(), IN_CREATE | IN_DELETE), 0);
  ASSERT_TRUE(Mirrors("DROP TABLE t"));

  alignas(inotify_event) std::array<char, 1 << 16> bytes{};
  const ssize_t size = read(events.get(), bytes.data(), bytes.size());
  std::vector<uint32_t> seen;
  for (ssize_t at = 0; at < size;) {
    const auto* event = reinterpret_cast<const inotify_event*>(&bytes[at]);
    if (event->len > 0 && path.filename() == event->name) seen.push_back(event->mask);
    at += static_cast<ssize_t>(sizeof(inotify_event) + event->len);
  }
  EXPECT_THAT(seen, testing::ElementsAre(IN_DELETE));  // Only a missing file can be created.
}

TEST_F(StorageTest, FilesThatAreAheadOfWalWhichCanComeBackAreNoDamage) {
  plant_.Sql("CREATE DATABASE gone");
  plant_.Sql("CHECKPOINT");
  Ship();
  ASSERT_TRUE(Opens());
  standby_.reset();
  const WalFeed::End durable = feed_->end();
  const Path files =
      config_.pgdata / "base" / plant_.Sql("SELECT oid FROM pg_database WHERE datname = 'gone'");
  // The power failed just after replay had removed them, and took that record from the mirror.
  plant_.Sql("DROP DATABASE gone");
  std::filesystem::remove_all(files);
  feed_->SetAwaits(true);
  Start();
  ASSERT_TRUE(Reaches([](const StandbyStatus& status) {
    return status.damage || status.checking.find("has yet to come back") != std::string::npos;
  }));
  EXPECT_FALSE(standby_->Status().damage);
  ASSERT_GT(Ship(), durable.lsn);
  EXPECT_TRUE(Opens());
}

}  // namespace
}  // namespace pgdiode
