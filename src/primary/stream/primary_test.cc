#include "primary/stream/primary.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "pgformat/record_scanner.h"
#include "primary/timeline_history.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

Lsn Flushed(const PostgresServer& server) {
  return ParseLsn(server.Sql("SELECT pg_current_wal_flush_lsn()")).value();
}

void WriteWal(const PostgresServer& server, int megabytes) {
  server.Sql(fmt::format("SELECT pg_logical_emit_message(true, '', repeat('x', {}))", megabytes << 20));
}

class PrimaryTest : public ::testing::Test {
 protected:
  static Primary Connect(const PostgresServer& to) {
    return Primary::Connect({to.Conninfo("pgdiode"), "diode"}, {}).value();
  }

  // Streams from the start of the slot's segment.
  void Start() {
    start = primary.layout().SegmentStart(primary.EnsureSlot().value().restart_lsn);
    ASSERT_TRUE(primary.StartStreaming(1, start));
  }

  Lsn End() const { return start + wal.size(); }

  Result<StreamEvent> ReadOnce() {
    const StreamEvent event = TRY(primary.Read(Now() + 20ms));
    EXPECT_EQ(event.start, End());
    wal += AsText(event.bytes);
    return event;
  }

  Result<> ReadUntil(const std::function<bool()>& done) {
    const Instant deadline = Now() + 60s;
    while (!done()) {
      if (Now() > deadline) return Fail("the test ran out of time");
      TRY(ReadOnce());
    }
    return {};
  }

  Result<> ReadTo(Lsn lsn) {
    return ReadUntil([&] { return End() >= lsn; });
  }
  Error ReadUntilError() {
    return ReadUntil([] { return false; }).error();
  }

  // Returns once the server has acted on a status message that was made after this call began. It shows a
  // message's time before it acts, so only a second one proves that.
  void AwaitStatus() {
    for (int i = 0; i < 2; ++i) {
      const std::string query =
          "SELECT reply_time > '" + server.Sql("SELECT now()") + "' FROM pg_stat_replication";
      ASSERT_TRUE(ReadUntil([&] { return server.Sql(query) == "t"; }));
    }
  }

  Lsn SlotPosition() const {
    return ParseLsn(server.Sql("SELECT restart_lsn FROM pg_replication_slots")).value();
  }

  PostgresServer server{{.initdb_arguments = {"--wal-segsize=1"}}};
  Primary primary = Connect(server);
  Lsn start = 0;
  std::string wal;
};

TEST_F(PrimaryTest, StreamsTheBytesOfTheWalFiles) {
  EXPECT_EQ(primary.layout(),
            (WalLayout{std::stoull(server.Sql("SELECT system_identifier FROM pg_control_system()")), 1 << 20,
                       8192}));
  EXPECT_EQ(primary.timeline(), 1);
  EXPECT_EQ(primary.History(1).value(), "");
  Start();
  WriteWal(server, 3);
  const Lsn flushed = Flushed(server);
  ASSERT_TRUE(ReadTo(flushed));
  EXPECT_GE(ReadOnce().value().server_end, flushed);
  std::string files;
  for (Lsn at = start; at < End(); at += 1 << 20) {
    files +=
        RealDisk().ReadFile(server.data_directory() / "pg_wal" / primary.layout().FileName(1, at)).value();
  }
  EXPECT_TRUE(files.starts_with(wal));

  ASSERT_TRUE(primary.StartStreaming(1, start));
  wal.clear();
  ASSERT_TRUE(ReadTo(start + 1));
  EXPECT_TRUE(files.starts_with(wal));
}

TEST_F(PrimaryTest, ItTellsTheServersTimeThoughMessagesWait) {
  Start();
  ASSERT_TRUE(ReadTo(Flushed(server)));
  const WallTime before = primary.clock_origin();
  EXPECT_LT(abs(before + Now().time_since_epoch() - WallNow()), 5s);
  WriteWal(server, 1);
  std::this_thread::sleep_for(300ms);
  ASSERT_TRUE(ReadTo(Flushed(server)));
  EXPECT_GE(primary.clock_origin(), before);
}

TEST_F(PrimaryTest, APausedStreamTellsOfNewWalGoesOnWhereItWasAndHoldsUpNoShutdown) {
  Start();
  WriteWal(server, 30);
  ASSERT_TRUE(ReadTo(start + 1));
  ASSERT_TRUE(primary.Pause(Now()));
  WriteWal(server, 1);
  const Lsn end = Flushed(server);
  const Instant written = Now();
  while (primary.Pause(Now() + 20ms).value().server_end < end || primary.heard() < written)
    ASSERT_LT(Now(), written + 60s);
  ASSERT_TRUE(primary.StartStreaming(1, End()));
  ASSERT_TRUE(ReadTo(end));

  WriteWal(server, 30);
  ASSERT_TRUE(primary.Pause(Now()));
  server.Stop();
  const Instant stopped = Now();
  while (primary.Pause(Now() + 20ms)) ASSERT_LT(Now(), stopped + 60s);
}

TEST_F(PrimaryTest, SlotMovesOnlyForwardsAndOnlyWhenTold) {
  Start();
  const Lsn made_at = SlotPosition();
  WriteWal(server, 2);
  ASSERT_TRUE(ReadTo(Flushed(server)));
  AwaitStatus();
  EXPECT_EQ(SlotPosition(), made_at);

  const Lsn kept = End() - 4096;
  primary.Keep(kept);
  AwaitStatus();
  EXPECT_EQ(SlotPosition(), kept);

  primary = Connect(server);
  ASSERT_TRUE(Eventually([&] { return server.Sql("SELECT active FROM pg_replication_slots") == "f"; }));
  EXPECT_FALSE(primary.EnsureSlot().value().created);
  wal.clear();
  Start();
  primary.Keep(kept - 8);
  ASSERT_TRUE(ReadTo(kept));
  AwaitStatus();
  EXPECT_EQ(SlotPosition(), kept);

  primary.Keep(UINT64_MAX);
  AwaitStatus();
  EXPECT_LE(SlotPosition(), End());
}

class RepairSlotTest : public PrimaryTest {
 protected:
  // 0 if there is no such slot, or it is lost.
  Lsn Position(const std::string& slot) const {
    return ParseLsn(
               server.Sql(fmt::format("SELECT coalesce(max(restart_lsn), '0/0') FROM pg_replication_slots"
                                      " WHERE slot_name = '{}'",
                                      slot)))
        .value();
  }

  // Lets the sender's own slot go past new WAL, which then awaits repair from `from`.
  void SendWithNoRepair(Lsn from, int megabytes) {
    WriteWal(server, megabytes);
    ASSERT_TRUE(ReadTo(Flushed(server)));
    const Lsn end = End();
    primary.KeepForRepair(from);
    primary.Keep(end);
    ASSERT_TRUE(ReadUntil([&] { return Position("diode") == end; }));
  }

  Slot Reconnect() {
    primary = Connect(server);
    CHECK(Eventually([&] { return server.Sql("SELECT bool_or(active) FROM pg_replication_slots") == "f"; }));
    return primary.EnsureSlot().value();
  }
};

TEST_F(RepairSlotTest, ItStaysBehindUntilItIsNeededNoMore) {
  Start();
  const Lsn first = Position("diode");
  SendWithNoRepair(start, 3);
  EXPECT_EQ(Position("diode_for_repair"), first);
  const Lsn later = start + (2 << 20);
  primary.KeepForRepair(later);
  ASSERT_TRUE(ReadUntil([&] { return Position("diode_for_repair") == later; }));

  EXPECT_EQ(Reconnect().repair_lsn, later);
  wal.clear();
  Start();
  AwaitStatus();
  EXPECT_EQ(Position("diode_for_repair"), later);
  primary.KeepForRepair(std::nullopt);
  EXPECT_TRUE(ReadUntil([&] { return server.Sql("SELECT count(*) FROM pg_replication_slots") == "1"; }));
}

TEST_F(RepairSlotTest, ABriefNeedCostsNoLogin) {
  const Lsn own = primary.EnsureSlot().value().restart_lsn;
  std::atomic<int> logins = 0;
  const auto login = [&] { return ++logins, Connection::Open(server.Conninfo("pgdiode")); };
  Connection sql = Connection::Open(server.Conninfo("pgdiode")).value();
  RepairSlot slot;
  ASSERT_EQ(slot.Find(sql, "diode", login), 0);
  Instant now = Now();
  for (int i = 0; i < 3; ++i) {
    slot.Want(own);
    EXPECT_FALSE(slot.Tend(/*own_can_wait=*/true, now));
    EXPECT_FALSE(slot.Tend(/*own_can_wait=*/true, now += 5s));
    slot.Want(std::nullopt);
    EXPECT_TRUE(slot.Tend(/*own_can_wait=*/true, now += 1s));
  }
  slot.Want(own);
  EXPECT_FALSE(slot.Tend(/*own_can_wait=*/true, now));
  ASSERT_TRUE(Eventually([&] { return slot.Tend(/*own_can_wait=*/true, now + 1min); }));
  EXPECT_EQ(Position("diode_for_repair"), own);
  EXPECT_EQ(logins, 1);
}

TEST_F(RepairSlotTest, ItIsLostAloneWhileTheSenderIsDown) {
  server.Set("max_slot_wal_keep_size", "12MB");
  Start();
  SendWithNoRepair(start, 6);
  Reconnect();
  WriteWal(server, 9);
  server.Sql("CHECKPOINT");
  EXPECT_EQ(Position("diode_for_repair"), 0);
  const Slot slot = Reconnect();
  EXPECT_FALSE(slot.created);
  EXPECT_EQ(slot.repair_lsn, 0);
  EXPECT_EQ(server.Sql("SELECT string_agg(slot_name, ' ') FROM pg_replication_slots"), "diode");
}

TEST_F(RepairSlotTest, ItLeavesThePlantItsLastSlots) {
  Connection sql = Connection::Open(server.Conninfo("pgdiode")).value();
  EXPECT_TRUE(CheckRoomForRepairSlots(sql, {.slot = "diode", .partner_slot = "spare"}));
  server.Sql(
      "SELECT count(pg_create_physical_replication_slot('other_' || i))"
      " FROM generate_series(4, current_setting('max_replication_slots')::int) i");
  EXPECT_THAT(CheckRoomForRepairSlots(sql, {.slot = "diode"}).error().message, HasSubstr("room for 3 slots"));
  Start();
  EXPECT_EQ(primary.repair_slot(), RepairSlot::State::kRefused);
  SendWithNoRepair(start, 2);
  EXPECT_EQ(Position("diode_for_repair"), 0);
  EXPECT_TRUE(ReadUntil([&] { return primary.repair_slot() == RepairSlot::State::kRefused; }));
}

TEST_F(PrimaryTest, OnlyANewSlotGoesBackToWalThatIsReadAndOnlyWhereNoCheckpointCanDestroyIt) {
  server.Set("wal_keep_size", "1GB");
  const Lsn oldest = primary.layout().SegmentStart(Flushed(server));
  WriteWal(server, 4);
  server.Sql("CHECKPOINT");
  const Lsn made_at = primary.EnsureSlot().value().restart_lsn;
  ASSERT_GT(made_at, oldest + (3 << 20));
  const bool safe = std::stoi(server.Sql("SHOW server_version_num")) >= 180000;
  for (const Lsn from : {oldest + (1 << 20), oldest}) {
    wal.clear();
    ASSERT_TRUE(primary.StartStreaming(1, start = from));
    ASSERT_TRUE(ReadTo(Flushed(server)));
    AwaitStatus();
    EXPECT_EQ(SlotPosition(), safe ? oldest + (1 << 20) : made_at);
    EXPECT_EQ(server.Sql("SELECT flush_lsn IS NULL FROM pg_stat_replication"), "t");
  }
}

TEST_F(PrimaryTest, AnErrorBeyondWhatWasReadDoesNotSpoilTheNextStream) {
  Start();
  WriteWal(server, 3);
  const Lsn second = start + (1 << 20);
  ASSERT_TRUE(RealDisk().Remove(server.data_directory() / "pg_wal" / primary.layout().FileName(1, second)));
  ASSERT_TRUE(primary.StartStreaming(1, start));
  ASSERT_TRUE(ReadTo(second));
  wal.clear();
  ASSERT_TRUE(primary.StartStreaming(1, start = second + (1 << 20)));
  EXPECT_TRUE(ReadTo(Flushed(server)));
}

TEST_F(PrimaryTest, NeverStaysASynchronousStandby) {
  Start();
  WriteWal(server, 1);
  ASSERT_TRUE(ReadTo(Flushed(server)));
  server.Set("synchronous_standby_names", "*");  // After the check at connecting.
  primary.Keep(End());
  AwaitStatus();
  ASSERT_TRUE(
      ReadUntil([&] { return server.Sql("SELECT flush_lsn IS NULL FROM pg_stat_replication") == "t"; }));
  EXPECT_EQ(server.Sql("SELECT sync_state FROM pg_stat_replication"), "async");
}

TEST_F(PrimaryTest, TrailingSlotDoesNotBlockShutdown) {
  Start();
  WriteWal(server, 2);
  primary.Keep(start + (1 << 20) + 8);
  ASSERT_TRUE(ReadTo(Flushed(server)));
  AwaitStatus();
  kill(server.pid(), SIGINT);
  EXPECT_THAT(ReadUntilError().message, HasSubstr("as it does when it shuts down"));
  server.Stop();

  WalRecord last;
  ASSERT_TRUE(
      RecordScanner(primary.layout(), start).Feed(AsBytes(wal), [&](const WalRecord& r) { last = r; }));
  EXPECT_EQ(std::pair(last.rmid + 0, last.info + 0), std::pair(0, 0)) << "not a shutdown checkpoint";
}

TEST_F(PrimaryTest, SlowReaderWithABacklogDoesNotBlockShutdown) {
  WriteWal(server, 1);
  ASSERT_TRUE(primary.EnsureSlot());
  WriteWal(server, 40);
  Start();
  kill(server.pid(), SIGINT);
  const Result<> read = ReadUntil([] {
    std::this_thread::sleep_for(200ms);  // At 128 kB a message, the backlog would take over a minute.
    return false;
  });
  EXPECT_THAT(read.error().message, HasSubstr("the primary is shutting down"));
  server.Stop();
}

TEST_F(PrimaryTest, FrozenReaderDoesNotBlockShutdown) {
  Start();
  WriteWal(server, 20);
  const Instant began = Now();
  server.Stop();
  EXPECT_LT(Now() - began, 30s);
  EXPECT_THAT(server.Log(), HasSubstr("replication timeout"));
}

class FrozenReaderTest : public ::testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, FrozenReaderTest, ::testing::Values("Tcp", "UnixSocket"),
                         [](const auto& test) { return test.param; });

TEST_P(FrozenReaderTest, DoesNotBlockTheCheckpointThatDiscardsItsSlot) {
  const ScratchDirectory sockets;
  const PostgresServer server(
      {.settings = {{"max_slot_wal_keep_size", "32MB"}, {"unix_socket_directories", sockets.path()}}});
  const std::string host = std::string_view(GetParam()) == "Tcp" ? "" : " host=" + sockets.path().string();
  Primary primary = Primary::Connect({server.Conninfo("pgdiode") + host, "diode"}, {}).value();
  ASSERT_TRUE(primary.StartStreaming(1, primary.EnsureSlot().value().restart_lsn));
  WriteWal(server, 80);
  EXPECT_TRUE(Connection::Open(server.Conninfo(), {.timeout = 60s}).value().Query("CHECKPOINT"));
  EXPECT_EQ(server.Sql("SELECT wal_status FROM pg_replication_slots"), "lost");
}

TEST_F(PrimaryTest, SilentServerIsNoticed) {
  Start();
  AwaitStatus();
  const pid_t walsender = std::stoi(server.Sql("SELECT pid FROM pg_stat_replication"));
  kill(walsender, SIGSTOP);
  EXPECT_THAT(ReadUntilError().message, HasSubstr("the primary has been silent"));
  kill(walsender, SIGCONT);
}

TEST_F(PrimaryTest, IdleServerIsNotTakenForASilentOne) {
  Start();
  const Instant until = Now() + 12s;
  const Result<> read = ReadUntil([&] { return Now() > until; });
  EXPECT_TRUE(read) << read.error().Text();
}

TEST_F(PrimaryTest, AnIdleServerIsHeardAgainAndAgainByAReaderThatSetsNoDeadline) {
  Start();
  ASSERT_TRUE(ReadTo(Flushed(server)));
  for (int round = 0; round < 3; ++round) {
    for (const Instant since = Now(); primary.heard() <= since;) ASSERT_TRUE(primary.Read(Instant::max()));
  }
}

TEST_F(PrimaryTest, LostSlotIsMadeAgainAndRemovedWalIsReported) {
  const Slot first = primary.EnsureSlot().value();
  EXPECT_TRUE(first.created);
  server.Set("max_slot_wal_keep_size", "2MB");
  WriteWal(server, 8);
  server.Sql("CHECKPOINT");
  server.Sql("CHECKPOINT");
  start = primary.layout().SegmentStart(first.restart_lsn);
  EXPECT_EQ(primary.StartStreaming(1, start).error().code, kWalRemoved);

  const Slot second = primary.EnsureSlot().value();
  EXPECT_TRUE(second.created);
  EXPECT_GT(second.restart_lsn, first.restart_lsn);
  ASSERT_TRUE(primary.StartStreaming(1, start));
  EXPECT_EQ(ReadUntilError().code, kWalRemoved);

  Start();
  EXPECT_TRUE(ReadTo(Flushed(server)));
}

TEST_F(PrimaryTest, CrashInsideALargeRecordChangesNoStreamedByte) {
  // Nothing commits the record, so its whole segments are flushed and its tail stays in memory.
  server.Set("wal_writer_delay", "10s");
  Start();
  const auto abandons_a_record = [&] {
    const Lsn end =
        ParseLsn(server.Sql("SELECT pg_logical_emit_message(false, '', repeat('x', 5 << 20))")).value();
    EXPECT_TRUE(ReadTo(Flushed(server)));
    server.Crash();
    server.Start();
    const std::string before = std::exchange(wal, "");
    primary = Connect(server);
    EXPECT_TRUE(primary.StartStreaming(1, start));
    server.Sql("CREATE TEMP TABLE t (); SELECT pg_switch_wal()");
    EXPECT_TRUE(ReadTo(Flushed(server)));
    EXPECT_TRUE(wal.starts_with(before));

    bool finished = false;
    RecordScanner scanner(primary.layout(), start);
    EXPECT_TRUE(scanner.Feed(AsBytes(wal), [&](const WalRecord& record) { finished |= record.end == end; }));
    EXPECT_EQ(scanner.record_end(), End());
    return !finished;
  };
  server.Set("wal_keep_size", "1GB");
  EXPECT_TRUE(Eventually(abandons_a_record));
}

TEST_F(PrimaryTest, OtherProgramsSlotsAreLeftAlone) {
  Start();
  const Error busy = Connect(server).StartStreaming(1, start).error();
  EXPECT_THAT(busy.hint, HasSubstr("a spare needs its own slot"));

  const PostgresServer logical({.settings = {{"wal_level", "logical"}}});
  logical.Sql("SELECT pg_create_logical_replication_slot('diode', 'pgoutput')");
  EXPECT_EQ(Connect(logical).EnsureSlot().error().code, kUnsafe);
}

TEST_F(PrimaryTest, FollowsAFailover) {
  const PostgresServer standby(StandbyOf(server));
  standby.Set("wal_keep_size", "1GB");
  const PrimaryConfig both{
      fmt::format("host=127.0.0.1,127.0.0.1 port={},{} user=pgdiode", standby.port(), server.port()),
      "diode"};
  primary = Primary::Connect(both, {}).value();
  Start();
  EXPECT_EQ(server.Sql("SELECT active FROM pg_replication_slots"), "t");
  server.Sql("CREATE TABLE t AS SELECT 1");
  const Lsn flushed = Flushed(server);
  ASSERT_TRUE(Eventually(
      [&] { return ParseLsn(standby.Sql("SELECT pg_last_wal_replay_lsn()")).value() >= flushed; }));
  server.Crash();
  EXPECT_FALSE(ReadUntilError().message.empty());
  standby.Sql("SELECT pg_promote()");

  primary = Primary::Connect(both, {}).value();
  ASSERT_EQ(primary.timeline(), 2);
  EXPECT_TRUE(primary.EnsureSlot().value().created);
  const Lsn switch_point = ParseTimelineHistory(2, primary.History(2).value()).value().at(0).end;
  // The old timeline is left while the server is still sending it, or has come to its end.
  ASSERT_TRUE(primary.StartStreaming(1, start));
  const Lsn parted_in = primary.layout().SegmentStart(switch_point);
  wal.clear();
  ASSERT_TRUE(ReadTo(parted_in));
  wal.resize(parted_in - start);
  ASSERT_TRUE(primary.StartStreaming(2, parted_in));
  standby.Sql("INSERT INTO t VALUES (2)");
  ASSERT_TRUE(ReadTo(Flushed(standby)));
  RecordScanner scanner(primary.layout(), start);
  ASSERT_TRUE(scanner.Feed(AsBytes(wal)));
  EXPECT_GT(scanner.record_end(), switch_point);
  EXPECT_FALSE(primary.StartStreaming(1, switch_point + 8));
}

}  // namespace
}  // namespace pgdiode
