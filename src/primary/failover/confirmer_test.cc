// The confirmer as a Primary's caller meets it.
#include "primary/failover/confirmer.h"

#include <gmock/gmock.h>

#include <csignal>

#include "primary/stream/primary.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

constexpr const char* kOurSessions =
    " FROM pg_stat_activity WHERE usename = 'pgdiode' AND backend_type = 'client backend'";

class ConfirmerTest : public ::testing::Test {
 protected:
  Result<> Start() {
    primary.emplace(TRY(Primary::Connect({server.Conninfo("pgdiode"), "diode"}, {})));
    end = primary->layout().SegmentStart(TRY(primary->EnsureSlot()).restart_lsn);
    return primary->StartStreaming(1, end);
  }

  Result<> ReadUntil(const std::function<bool()>& done) {
    for (const Instant deadline = Now() + 60s; !done();) {
      if (Now() > deadline) return Fail("the test ran out of time");
      last = TRY(primary->Read(Now() + 20ms));
      end = last.start + last.bytes.size();
    }
    return {};
  }
  Result<> ReadTo(Lsn lsn) {
    return ReadUntil([&] { return end >= lsn; });
  }
  Result<> ReadFor(Duration time) {
    return ReadUntil([until = Now() + time] { return Now() > until; });
  }
  Error ReadUntilError() {
    return ReadUntil([] { return false; }).error();
  }

  // Returns a position after its data and before its commit.
  Lsn Write(const std::string& synchronous_commit, int bytes = 200) const {
    return ParseLsn(server.Sql(fmt::format("SET synchronous_commit = {};"
                                           "SELECT pg_logical_emit_message(true, '', repeat('x', {}))",
                                           synchronous_commit, bytes)))
        .value();
  }
  Lsn Inserted() const { return ParseLsn(server.Sql("SELECT pg_current_wal_insert_lsn()")).value(); }

  // The checkpointer takes in a reload last, and commits wait only once it has.
  void RequireStandbys(const std::string& names) const {
    server.Set("synchronous_standby_names", names);
    server.Sql("CHECKPOINT");
  }
  bool WeWait() const {
    return server.Sql(fmt::format("SELECT count(*) {} AND wait_event = 'SyncRep'", kOurSessions)) == "1";
  }

  PostgresServer server{{.settings = {{"autovacuum", "off"}}}};
  std::optional<Primary> primary;
  StreamEvent last;
  Lsn end = 0;
};

TEST_F(ConfirmerTest, StandbyThatIsNamedWhileStreamingCountsAtOnce) {
  ASSERT_TRUE(Start());
  ASSERT_TRUE(ReadTo(Write("on")));
  RequireStandbys("absent");
  const Lsn unconfirmed = Inserted();
  Write("local", 30 << 20);
  const Instant written = Now();
  EXPECT_EQ(ReadUntilError().code, kUnconfirmed);
  EXPECT_LE(end, unconfirmed);
  EXPECT_LT(primary->heard(), written);

  server.Set("synchronous_standby_names", "");
  ASSERT_TRUE(Eventually([&] { return Start().has_value(); }));
  EXPECT_TRUE(ReadTo(Write("on")));
}

TEST_F(ConfirmerTest, WaitsForAsManyStandbysAsThePlantDoes) {
  const PostgresServer standby(StandbyOf(server));
  RequireStandbys("ANY 1 (absent, walreceiver)");
  ASSERT_TRUE(Start());
  ASSERT_TRUE(ReadTo(Write("local")));
  EXPECT_GE(ParseLsn(standby.Sql("SELECT pg_last_wal_receive_lsn()")).value(), end);

  RequireStandbys("FIRST 2 (absent, walreceiver)");
  const Lsn unconfirmed = Write("local");
  EXPECT_EQ(ReadUntilError().code, kUnconfirmed);
  EXPECT_LT(end, unconfirmed);
}

TEST_F(ConfirmerTest, CancelledWaitIsNoProofWhateverTheRolesSettings) {
  server.Sql("ALTER ROLE pgdiode SET client_min_messages = error");
  server.Sql("ALTER ROLE pgdiode SET synchronous_commit = local");
  ASSERT_TRUE(Start());
  RequireStandbys("absent");
  const Lsn unconfirmed = Write("local");
  ASSERT_TRUE(ReadUntil([&] { return WeWait(); }));
  server.Sql(fmt::format("SELECT pg_cancel_backend(pid) {}", kOurSessions));
  EXPECT_EQ(ReadUntilError().code, kUnconfirmed);
  EXPECT_LT(end, unconfirmed);
}

TEST_F(ConfirmerTest, WaitEndsWithoutItsClient) {
  ASSERT_TRUE(Start());
  RequireStandbys("absent");
  Write("local");
  ASSERT_TRUE(ReadUntil([&] { return WeWait(); }));
  primary.reset();
  EXPECT_TRUE(Eventually([&] { return server.Sql(fmt::format("SELECT count(*) {}", kOurSessions)) == "0"; }));
}

// The standby is connected but frozen, and one wait for it has timed out.
class SlowStandbyTest : public ConfirmerTest {
 protected:
  void SetUp() override {
    RequireStandbys("Any 1 (\"ab,sent\", WalReceiver)");
    sql.emplace(Connection::Open(server.Conninfo("pgdiode"), ConfirmingSession({})).value());
    ASSERT_TRUE(sql->LearnLife());
    ASSERT_TRUE(Eventually([&] { return ProveInService(*sql).has_value(); }));
    receiver = std::stoi(standby.Sql("SELECT pid FROM pg_stat_wal_receiver"));
    kill(receiver, SIGSTOP);
    ASSERT_FALSE(Prove().get());
    ASSERT_GT(Patience(), 7s);
  }
  void TearDown() override {
    if (receiver != 0) kill(receiver, SIGCONT);
  }

  std::future<Result<>> Prove() {
    return std::async(std::launch::async,
                      [this] { return ProveInServicePatiently(*sql, server.Conninfo("pgdiode"), {}); });
  }
  // It doubles after a wait that ran to its end.
  Duration Patience() const { return StandbyPatience(sql->server()); }
  void ExpectCancelledBy(const std::function<void()>& event) {
    ASSERT_FALSE(Prove().get());
    const Duration before = Patience();
    ASSERT_GT(before, 15s);
    std::future<Result<>> proof = Prove();
    ASSERT_TRUE(Eventually([&] { return WeWait(); }));
    event();
    EXPECT_EQ(proof.get().error().code, kUnconfirmed);
    EXPECT_LT(Patience(), 2 * (before - 1s));
  }

  const PostgresServer standby{StandbyOf(server)};
  std::optional<Connection> sql;
  pid_t receiver = 0;
};

TEST_F(SlowStandbyTest, WaitsGrowUntilItAnswersAndProveNothingBefore) {
  EXPECT_EQ(Prove().get().error().code, kUnconfirmed);
  EXPECT_GT(Patience(), 15s);
  kill(receiver, SIGCONT);
  EXPECT_TRUE(Prove().get());
  EXPECT_EQ(sql->QueryValue("SHOW statement_timeout").value(), "4s");
}

TEST_F(SlowStandbyTest, WaitsDoNotGrowWhileTooFewAreConnected) {
  RequireStandbys("FIRST 2 (absent, walreceiver)");
  const Duration before = Patience();
  EXPECT_EQ(Prove().get().error().code, kUnconfirmed);
  EXPECT_LT(Patience(), 2 * before);
}

TEST_F(SlowStandbyTest, LongWaitEndsWhenTheStandbyGoes) {
  ExpectCancelledBy([&] { server.Sql("SELECT pg_terminate_backend(pid) FROM pg_stat_replication"); });
}

TEST_F(SlowStandbyTest, LongWaitYieldsToASmartShutdown) {
  ExpectCancelledBy([&] { kill(server.pid(), SIGTERM); });
}

TEST_F(SlowStandbyTest, LongWaitYieldsToACommandOnADatabase) {
  Connection admin = Connection::Open(server.Conninfo("postgres")).value();
  ExpectCancelledBy([&] { ASSERT_TRUE(admin.Query("BEGIN; ALTER DATABASE template1 CONNECTION LIMIT 9")); });
}

class ConfirmerShutdownTest : public ConfirmerTest, public ::testing::WithParamInterface<int> {
 protected:
  bool IsShutDown() const { return server.Log().find("database system is shut down") != std::string::npos; }
};
INSTANTIATE_TEST_SUITE_P(, ConfirmerShutdownTest, ::testing::Values(SIGTERM, SIGINT),
                         [](const auto& test) { return test.param == SIGTERM ? "Smart" : "Fast"; });

TEST_P(ConfirmerShutdownTest, HeldWalNeitherLeavesNorBlocksIt) {
  ASSERT_TRUE(Start());
  RequireStandbys("absent");
  const Lsn unconfirmed = Inserted();
  Write("local", 30 << 20);
  ASSERT_TRUE(ReadUntil([&] { return WeWait(); }));
  kill(server.pid(), GetParam());
  EXPECT_THAT(ReadUntilError().message, HasSubstr("shutting down"));
  EXPECT_LE(end, unconfirmed);
  EXPECT_TRUE(Eventually([&] { return IsShutDown(); }, 10s));
}

TEST_P(ConfirmerShutdownTest, PlantWithNoStandbyIsReadToItsEnd) {
  ASSERT_TRUE(Start());
  const Lsn inserted = Inserted();
  kill(server.pid(), GetParam());
  EXPECT_THAT(ReadUntilError().message, HasSubstr("as it does when it shuts down"));
  EXPECT_GT(end, inserted);
  EXPECT_TRUE(Eventually([&] { return IsShutDown(); }, 10s));
}

TEST_F(ConfirmerTest, CommitsDoNotCallForMore) {
  const PostgresServer standby(StandbyOf(server));
  RequireStandbys("walreceiver");
  ASSERT_TRUE(Start());
  ASSERT_TRUE(ReadTo(Write("on")));
  const Lsn before = Inserted();
  ASSERT_TRUE(ReadFor(3s));
  // The server may log its running transactions meanwhile.
  EXPECT_LT(Inserted() - before, 6 * Clearance::kLoneCommitBytes);
  EXPECT_TRUE(ReadTo(Inserted() - 40));
}

TEST_F(ConfirmerTest, PlantThatFlushesItsOwnCommitsIsOnlyAsked) {
  Write("on");
  ASSERT_TRUE(Start());
  const int64_t before = std::stoll(server.Sql("SELECT pg_current_xact_id()"));
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(ReadTo(Write("on")));
  EXPECT_LE(std::stoll(server.Sql("SELECT pg_current_xact_id()")) - before, 21 + 5);
}

class AsynchronousPlantTest : public ConfirmerTest {
 protected:
  // Fails if a date passes a commit that the end does not. Returns how long the date took to pass it.
  Duration TimeToCoverACommit() {
    const Lsn written = Write("off");
    const Instant returned = Now();
    EXPECT_TRUE(ReadUntil([&] { return primary->heard() > returned; }));
    EXPECT_GT(last.server_end, written);
    return Now() - returned;
  }
};

TEST_F(AsynchronousPlantTest, CommitsAreFlushedForIt) {
  server.Set("wal_writer_delay", "10s");
  ASSERT_TRUE(Start());
  Duration total{};
  for (int i = 0; i < 4; ++i) total += TimeToCoverACommit();
  EXPECT_LT(total, 10s);
}

TEST_F(AsynchronousPlantTest, DateStaysTrueIfItMayNotBeFlushed) {
  Connection sql = Connection::Open(server.Conninfo("pgdiode")).value();
  EXPECT_TRUE(MayConfirm(sql).value());
  server.Sql("REVOKE EXECUTE ON FUNCTION pg_logical_emit_message(bool, text, text" +
             std::string(std::stoi(server.Sql("SHOW server_version_num")) >= 170000 ? ", bool" : "") +
             ") FROM PUBLIC");
  EXPECT_FALSE(MayConfirm(sql).value());
  server.Set("wal_writer_delay", "2s");
  ASSERT_TRUE(Start());
  for (int i = 0; i < 2; ++i) TimeToCoverACommit();

  RequireStandbys("absent");
  EXPECT_THAT(ReadUntilError().hint, HasSubstr("EXECUTE on pg_logical_emit_message"));
}

TEST_F(ConfirmerTest, EndedSessionIsReplacedWithoutBreakingTheStream) {
  ASSERT_TRUE(Start());
  ASSERT_TRUE(ReadFor(1500ms));
  server.Sql(fmt::format("SELECT pg_terminate_backend(pid) {}", kOurSessions));
  EXPECT_TRUE(ReadTo(Write("on")));
}

TEST_F(ConfirmerTest, DateStandsStillWhileTheSessionHangsAndTheStreamAnswers) {
  ASSERT_TRUE(Start());
  ASSERT_TRUE(ReadUntil([&] { return server.Sql(fmt::format("SELECT count(*) {}", kOurSessions)) == "1"; }));
  const pid_t session = std::stoi(server.Sql(fmt::format("SELECT pid {}", kOurSessions)));
  kill(session, SIGSTOP);
  const Lsn written = Write("off");
  const Instant returned = Now();
  EXPECT_TRUE(ReadUntil([&] { return primary->heard() > returned; }));
  EXPECT_GT(last.server_end, written);
  EXPECT_GT(Now() - returned, 2s);
  kill(session, SIGCONT);
}

TEST_F(ConfirmerTest, WalWaitsForAHungSessionAndTheReaderDoesNot) {
  ASSERT_TRUE(Start());
  ASSERT_TRUE(ReadUntil([&] { return server.Sql(fmt::format("SELECT count(*) {}", kOurSessions)) == "1"; }));
  const pid_t session = std::stoi(server.Sql(fmt::format("SELECT pid {}", kOurSessions)));
  ASSERT_TRUE(ReadTo(Write("on")));
  kill(session, SIGSTOP);
  const Lsn written = Write("on");
  // A read that waited for the session would return only after its timeout, and with the WAL.
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(ReadFor(20ms));
  EXPECT_LT(end, written);
  kill(session, SIGCONT);
  EXPECT_TRUE(ReadTo(written));
}

TEST_F(ConfirmerTest, AnotherServerAtTheSameAddressIsNotBelieved) {
  // As far as the confirmer can tell, that is what a stream which the server does not list means.
  const Connection stream = Connection::Open(server.Conninfo("pgdiode")).value();
  Confirmer confirmer(server.Conninfo("pgdiode"), stream, {});
  const Confirmer::Word word = confirmer.Await(0, 1, Now() + 60s, {});
  EXPECT_EQ(word.limit(), 0);
  EXPECT_THAT(word.error.value_or(Error{}).message, HasSubstr("is not the one that streams"));
}

TEST_F(ConfirmerTest, StandbyIsWaitedForWhenOrdinarySessionsAreRefused) {
  const PostgresServer standby(StandbyOf(server));
  RequireStandbys("walreceiver");
  server.Set("max_connections", "5");
  server.Stop();
  server.Start();
  std::vector<Connection> crowd;
  while (auto one = Connection::Open(server.Conninfo("pgdiode"))) crowd.push_back(std::move(*one));
  ASSERT_TRUE(Eventually([&] { return Start().has_value(); }));
  ASSERT_TRUE(ReadTo(Write("local")));

  RequireStandbys("absent");
  const Lsn unconfirmed = Write("local");
  EXPECT_EQ(ReadUntilError().code, kUnconfirmed);
  EXPECT_LT(end, unconfirmed);
}

}  // namespace
}  // namespace pgdiode
