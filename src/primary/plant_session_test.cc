#include "primary/plant_session.h"

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <csignal>

#include "primary/failover/find_primary.h"
#include "primary/failover/roster.h"
#include "primary/inventory/plant_monitor.h"
#include "primary/plant_checks.h"
#include "primary/rights/rights_survey.h"
#include "primary/stream/primary.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

TEST(PlantSession, ListsTheServersOfAConnectionString) {
  const std::vector<ServerAddress> expected = {{{"host", "a"}, {"hostaddr", ""}, {"port", "7"}},
                                               {{"host", "b"}, {"hostaddr", ""}, {"port", "7"}}};
  EXPECT_EQ(ListServers("host=a,b port=7").value(), expected);
  EXPECT_EQ(ListServers("postgresql://a:7,b:7/x").value(), expected);
  EXPECT_EQ(ListServers("host=a,b port=1,2,3").value().size(), 1);
}

TEST(PlantSession, IsRefusedByAnotherLifeOfTheServer) {
  PostgresServer server;
  const std::string conninfo = server.Conninfo("pgdiode");
  const ServerLife life = FindPrimary(conninfo, {}).value();
  EXPECT_EQ(Connection::Open(conninfo, PlantSession(life)).value().server(), life);
  server.Stop();
  server.Start();
  EXPECT_THAT(Connection::Open(conninfo, PlantSession(life)).error().message,
              HasSubstr("restarted or replaced"));
  EXPECT_NE(FindPrimary(conninfo, {}).value(), life);
}

TEST(PlantSession, LoginsDoNotPileUpAtALockedDatabase) {
  const PostgresServer server;
  server.Sql("CREATE DATABASE busy");
  Connection admin = Connection::Open(server.Conninfo()).value();
  ASSERT_TRUE(admin.Query("BEGIN; ALTER DATABASE busy RENAME TO other"));
  const auto waiting = [&] { return server.Sql("SELECT count(*) FROM pg_locks WHERE NOT granted"); };

  const std::string conninfo = server.Conninfo("pgdiode");
  Connection sql = Connection::Open(conninfo, PlantSession()).value();
  EXPECT_THAT(PlantSurvey(conninfo).Take(sql).value().unseen, ::testing::Contains("database busy"));
  RightsSurvey rights(conninfo, sql.server(), {});
  EXPECT_TRUE(rights.Read({}));
  EXPECT_EQ(waiting(), "0");

  ConnectOptions visit = VisitBeside(sql, "busy");
  visit.timeout = 2s;
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(OpenPlantSession(conninfo, visit, Need::kOptional, {}));
  EXPECT_TRUE(Eventually([&] { return waiting() == "1"; }));
  ASSERT_TRUE(admin.Query("ROLLBACK"));
  EXPECT_TRUE(
      Eventually([&] { return OpenPlantSession(conninfo, visit, Need::kOptional, {}).has_value(); }, 30s));
}

// Behind a proxy, the same address may lead to its successor at any moment.
TEST(PlantSession, AServerThatHangsIsTriedAgainAndAgain) {
  const Fd listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  ASSERT_EQ(listen(listener.get(), 16), 0);

  const std::string conninfo =
      fmt::format("host=plant hostaddr=127.0.0.1 port={} sslmode=prefer", ntohs(address.sin_port));
  ConnectOptions options = PlantSession();
  options.timeout = 300ms;
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(Eventually(
        [&] { return Connection::Open(conninfo, options).error().message.ends_with("timeout expired"); },
        30s));
  }
}

TEST(PlantSession, RowsInPiecesAreTheSameRows) {
  const PostgresServer server;
  ConnectOptions options = PlantSession();
  for (const char* replication : {"false", "database"}) {
    options.keywords["replication"] = replication;
    Connection sql = Connection::Open(server.Conninfo("pgdiode"), options).value();
    for (const char* query :
         {R"(SELECT n, n > 1, nullif(repeat(E'é\n\\', n * n), '') FROM generate_series(0, 150) n)",
          "SELECT 1, 2, 3 WHERE false"})
      EXPECT_EQ(QueryInPieces(sql, query, 3).value(), sql.Query(query).value());
  }
}

TEST(PlantSession, ASenderGivesUpANoticeThatAFrozenServerProcessHasKeptUp) {
  const PostgresServer server;
  const PrimaryConfig config{.conninfo = server.Conninfo("pgdiode"), .slot = "a", .partner_slot = "b"};
  std::optional<Roster> frozen;
  int pid = 0;
  // A session that is slow to be frozen ends by itself.
  const auto others = [&]() -> Result<Roster::Reading> { return TRY(Roster::Connect(config, {})).Post({}); };
  ASSERT_TRUE(Eventually([&] {
    if (pid != 0) kill(pid, SIGCONT);
    frozen = Roster::Connect(config, {}).value();
    const auto posted = frozen->Post(Bytes{1});
    if (!posted) return false;
    kill(pid = posted->own_pid, SIGSTOP);
    const auto seen = others();
    return seen && seen->others.size() == 1;
  }));
  Sleep(Roster::kGiveUpAfter + 10ms, {});
  kill(pid, SIGCONT);
  EXPECT_FALSE(frozen->Post(Bytes{1}));
}

TEST(PlantSession, WithNoLimitASlotIsHeldToTheLastOneAndOutlivesNoConnection) {
  const PostgresServer server(
      {.settings = {{"max_slot_wal_keep_size", "8MB"}}, .initdb_arguments = {"--wal-segsize=1"}});
  const PrimaryConfig config{
      .conninfo = server.Conninfo("pgdiode"), .slot = "a", .partner_slot = "b", .has_shipped = true};
  const auto slots = [&] {
    return server.Sql(
        "SELECT string_agg(slot_name || ' ' || temporary, ', ' ORDER BY slot_name) FROM "
        "pg_replication_slots");
  };
  const std::string write = "SELECT pg_logical_emit_message(true, '', repeat('x', 5000000))";
  server.Sql(
      "SELECT pg_create_physical_replication_slot(name, true) FROM unnest('{a,b,theirs}'::name[]) name");
  PlantMonitor monitor = PlantMonitor::Connect(config, {}).value();
  ASSERT_TRUE(monitor.Poll());
  server.Set("max_slot_wal_keep_size", "-1");
  server.Sql(write);
  EXPECT_THAT(monitor.Poll().value()->warning, HasSubstr("lets go of WAL beyond 8 MB"));
  EXPECT_EQ(slots(), "a false, b false, theirs false");
  server.Sql(write);
  ASSERT_TRUE(monitor.Poll());
  EXPECT_EQ(slots(), "theirs false");

  server.Sql("CHECKPOINT");
  std::optional<Primary> primary = Primary::Connect(config, {}).value();
  ASSERT_TRUE(primary->EnsureSlot());
  EXPECT_EQ(slots(), "a true, theirs false");
  server.Set("max_slot_wal_keep_size", "8MB");
  ASSERT_TRUE(monitor.Poll());
  ASSERT_TRUE(Eventually([&] { return slots() == "theirs false"; }));
  ASSERT_TRUE(Primary::Connect(config, {}).value().EnsureSlot());
  EXPECT_EQ(slots(), "a false, theirs false");
}

}  // namespace
}  // namespace pgdiode
