#include "primary/inventory/plant_monitor.h"

#include <gmock/gmock.h>

#include <csignal>
#include <sstream>

#include "base/thread.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Key;
using ::testing::Pair;

PlantMonitor Watch(const PostgresServer& server) {
  return PlantMonitor::Connect({server.Conninfo("pgdiode"), "diode"}, {}).value();
}

PlantHealth Poll(PlantMonitor& monitor) {
  Result<const PlantHealth*> health = monitor.Poll();
  EXPECT_TRUE(health) << health.error().Text();
  return *health.value();
}

TEST(PlantMonitor, HeartbeatReachesStandbysAndWaitsForNone) {
  const PostgresServer server;
  const PostgresServer standby(StandbyOf(server));
  server.Set("default_transaction_read_only", "on");
  server.Set("synchronous_standby_names", "absent");
  const std::string before = server.Sql("SELECT now()");
  PlantMonitor monitor = Watch(server);
  Poll(monitor);
  EXPECT_TRUE(Eventually(
      [&] { return standby.Sql("SELECT pg_last_xact_replay_timestamp() > '" + before + "'") == "t"; }));
}

TEST(PlantSurvey, EntersADatabaseOnlyIfItsCatalogsMayHaveChanged) {
  const PostgresServer server;
  Connection sql = Connection::Open(server.Conninfo("pgdiode"), PlantSession()).value();
  PlantSurvey survey(server.Conninfo("pgdiode"));
  const auto enters = [&](Instant quiet_from) {
    bool entered = false;
    EXPECT_TRUE(survey.Take(
        sql, [&] { entered = true; }, quiet_from));
    return entered;
  };
  const Instant start = Now();
  EXPECT_TRUE(enters(start));
  enters(start);  // On a slow machine, the second database waits for this pass.
  EXPECT_FALSE(enters(start));
  EXPECT_TRUE(enters(Now()));
}

TEST(PlantSurvey, ARestartOrAReloadTakesFewLoginsAndGivesNoZoneItsTurn) {
  const PostgresServer server({.settings = {{"log_statement", "all"}, {"log_connections", "on"}}});
  const std::string conninfo = server.Conninfo("pgdiode");
  const Path names = server.scratch_directory() / "names";
  Connection sql = Connection::Open(conninfo, PlantSession()).value();
  const std::string digests = PlantSurvey(conninfo, {}, names).Take(sql).value().zone_digests;

  PlantSurvey survey(conninfo, {}, names);
  for (const char* work_mem : {"5MB", "6MB"}) {
    server.Set("work_mem", work_mem);
    const size_t before = server.Log().size();
    sql = Connection::Open(conninfo, PlantSession()).value();
    EXPECT_EQ(survey.Take(sql).value().zone_digests, digests);
    int logins = 0;
    std::istringstream log(server.Log().substr(before));
    for (std::string line; std::getline(log, line);) {
      logins += line.find("authorized: user=pgdiode") != std::string::npos;
      // Colons part the zones' names. Only the postmaster's own zone is due.
      if (line.find(fmt::format("$3 = '{}'", kGridsForDigests[0].to)) == std::string::npos) continue;
      EXPECT_THAT(line.substr(line.find("$1")), ::testing::Not(HasSubstr(":")));
    }
    // The one above, one for each database, three for the settings and one for the zones.
    EXPECT_THAT(logins, AllOf(::testing::Ge(5), ::testing::Le(7)));
  }
}

TEST(PlantSurvey, APlantThatNeedNotSendItsZonesHasTheSameDigests) {
  const PostgresServer server;
  const std::string conninfo = server.Conninfo("pgdiode");
  Connection sql = Connection::Open(conninfo, PlantSession()).value();
  const std::string first = PlantSurvey(conninfo).Take(sql).value().zone_digests;
  EXPECT_GT(CountDigests(first), 300);
  EXPECT_EQ(PlantSurvey(conninfo).Take(sql).value().zone_digests, first);
}

TEST(PlantMonitor, SettingMadeUnsafeByAReloadIsNoticed) {
  const PostgresServer server;
  PlantMonitor monitor = Watch(server);
  Poll(monitor);
  server.Set("synchronous_standby_names", "*");
  EXPECT_EQ(monitor.Poll().error().code, kUnsafe);
}

TEST(PlantMonitor, WarnsBeforeTheSlotIsLost) {
  const PostgresServer server(
      {.settings = {{"max_slot_wal_keep_size", "8MB"}}, .initdb_arguments = {"--wal-segsize=1"}});
  PlantMonitor monitor = Watch(server);
  EXPECT_EQ(Poll(monitor).slot_limit_bytes, 8 << 20);
  server.Sql("SELECT pg_create_physical_replication_slot('diode', true)");
  EXPECT_EQ(Poll(monitor).warning, "");

  const std::string write = "SELECT pg_logical_emit_message(true, '', repeat('x', 6000000))";
  server.Sql(write);
  EXPECT_GT(Poll(monitor).slot_held_bytes, 6000000);
  EXPECT_THAT(Poll(monitor).warning, HasSubstr("holds 5 MB of WAL, and max_slot_wal_keep_size is 8 MB"));

  server.Sql(write);
  server.Sql("CHECKPOINT");
  EXPECT_THAT(Poll(monitor).warning, HasSubstr("is lost"));
}

TEST(PlantMonitor, KeepsOldRowsOnlyIfAskedAndOnlyForAWhile) {
  const PostgresServer server;
  const auto rows_kept = [&] {
    server.Sql("CREATE TABLE IF NOT EXISTS t (n int); INSERT INTO t VALUES (1); DELETE FROM t");
    server.Sql("VACUUM t");
    return server.Sql("SELECT pg_relation_size('t') > 0") == "t";
  };
  const auto keepers = [&] {
    return server.Sql("SELECT count(*) FROM pg_replication_slots WHERE xmin IS NOT NULL");
  };
  const auto keeping = [&](Duration time) {
    PlantMonitor monitor = PlantMonitor::Connect({server.Conninfo("pgdiode"), "diode", time}, {}).value();
    EXPECT_EQ(Poll(monitor).warning, "");
    return monitor;
  };
  std::optional<PlantMonitor> monitor = keeping(0s);
  EXPECT_EQ(keepers(), "0");

  monitor.emplace(keeping(1h));
  ASSERT_TRUE(Eventually([&] { return keepers() == "1"; }));
  EXPECT_TRUE(rows_kept());
  // The first hangs up, and the second is not polled again, as if the sender had frozen.
  monitor.emplace(keeping(500ms));
  EXPECT_TRUE(Eventually([&] { return keepers() == "0" && !rows_kept(); }));
}

TEST(PlantMonitor, DoesNotBlockASmartShutdown) {
  PostgresServer server;
  PlantMonitor monitor = Watch(server);
  kill(server.pid(), SIGTERM);
  EXPECT_TRUE(Eventually([&] { return !monitor.Poll(); }));
  EXPECT_TRUE(Eventually(
      [&] { return server.Log().find("database system is shut down") != std::string::npos; }, 10s));
}

TEST(PlantMonitor, FindsAnExtensionWhoseCommitShowsLongAfterItsWal) {
  const PostgresServer server({.settings = {{"autovacuum", "off"}}});
  server.Sql("ALTER DATABASE template1 ALLOW_CONNECTIONS false");  // One survey then covers every database.
  server.Set("synchronous_standby_names", "absent");
  server.Sql("CHECKPOINT");  // Commits wait only once the checkpointer has reloaded.
  Connection creator = Connection::Open(server.Conninfo()).value();
  ASSERT_TRUE(creator.Send("CREATE EXTENSION amcheck"));
  const std::string waiting = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
  ASSERT_TRUE(Eventually([&] { return server.Sql("SELECT count(*)" + waiting) == "1"; }));

  PlantMonitor monitor = Watch(server);
  const auto found = [&] {
    return monitor.Poll({.current = true, .catalog_commits = 1}).value()->inventory.extensions.size() == 2;
  };
  EXPECT_FALSE(found());
  Sleep(5s, {});  // The least time between two surveys.
  EXPECT_FALSE(found());
  server.Sql("SELECT pg_cancel_backend(pid)" + waiting);
  EXPECT_TRUE(Eventually([&] { return Sleep(200ms, {}) && found(); }, 30s));
}

TEST(PlantMonitor, InventoryHasTheServersSettingsButNotTheSendersOwn) {
  const PostgresServer server({.settings = {{"timezone", "Asia/Tokyo"}}});
  server.Sql("ALTER ROLE pgdiode SET IntervalStyle = iso_8601");
  PlantMonitor monitor = Watch(server);
  EXPECT_THAT(Poll(monitor).inventory.settings,
              AllOf(Contains(Pair("TimeZone", "Asia/Tokyo")), Contains(Pair("IntervalStyle", "postgres"))));
}

TEST(PlantMonitor, InventoryNamesOnlyAFewOfTheDatabasesThatItHasNotSeen) {
  const PostgresServer server;
  for (int number = 0; number < 12; ++number) {
    server.Sql(fmt::format("CREATE DATABASE closed_{}", number));
    server.Sql(fmt::format("REVOKE CONNECT ON DATABASE closed_{} FROM PUBLIC", number));
  }
  PlantMonitor monitor = Watch(server);
  Inventory inventory;
  ASSERT_TRUE(Eventually([&] { return !(inventory = Poll(monitor).inventory).survey_unfinished; }));
  EXPECT_EQ(inventory.unseen.size(), 10);
  EXPECT_EQ(inventory.unnamed_unseen, 2);
}

TEST(PlantMonitor, ASurveyLooksIntoAChangedDatabaseOutOfTurn) {
  const PostgresServer server;
  server.Sql("CREATE DATABASE newest");
  Connection sql = Connection::Open(server.Conninfo("pgdiode"), PlantSession()).value();
  PlantSurvey survey(server.Conninfo("pgdiode"));
  ASSERT_TRUE(Eventually([&] { return !survey.Take(sql).value().survey_unfinished; }));
  const int64_t oid = std::stoll(server.Sql("SELECT oid FROM pg_database WHERE datname = 'newest'"));
  // It cannot be that database's turn three times in a row.
  size_t extensions = 1;
  for (const std::string name : {"amcheck", "hstore", "citext"}) {
    server.Sql("CREATE EXTENSION " + name, "newest");
    survey.NoteChanged(oid);
    EXPECT_EQ(survey.Take(sql).value().extensions.size(), ++extensions) << name;
  }
}

TEST(PlantMonitor, InventoryCoversEveryDatabaseThatTheRoleMayEnter) {
  const PostgresServer server(
      {.settings = {{"max_connections", "77"}, {"shared_preload_libraries", "auto_explain"}}});
  const Path cold = server.scratch_directory() / "cold";
  std::filesystem::create_directory(cold);
  server.Sql("CREATE TABLESPACE cold LOCATION '" + cold.string() + "'");
  server.Sql("CREATE DATABASE \"odd name=x\"");
  server.Sql("CREATE DATABASE payroll TEMPLATE template0 LOCALE 'C.utf8'");
  server.Sql("REVOKE CONNECT ON DATABASE payroll FROM PUBLIC");
  server.Sql("CREATE EXTENSION amcheck VERSION '1.2'", "odd name=x");
  server.Sql("REVOKE pg_read_all_settings FROM pgdiode");
  // Not every build has ICU.
  const std::string icu = server.Sql("SELECT collversion FROM pg_collation WHERE collname = 'de-x-icu'");
  using Collation = Inventory::Collation;
  const Collation named = icu.empty() ? Collation{"libc", "C.UTF-8", ""} : Collation{"icu", "de", icu};
  server.Sql(
      fmt::format("CREATE COLLATION c (provider = {}, locale = '{}'); CREATE TABLE t (name text COLLATE c)",
                  named.provider, named.locale),
      "odd name=x");

  PlantMonitor monitor = Watch(server);
  Inventory inventory;
  ASSERT_TRUE(Eventually([&] { return (inventory = Poll(monitor).inventory).unseen.size() == 2; }));
  EXPECT_THAT(inventory.unseen, ElementsAre("database payroll", "shared_preload_libraries"));
  EXPECT_EQ(inventory.version, std::stoi(server.Sql("SHOW server_version_num")));
  EXPECT_EQ(inventory.superuser, "postgres");
  EXPECT_EQ(inventory.limits.size(), inventory.version >= 180000 ? 7 : 6);
  EXPECT_EQ(inventory.limits["max_connections"], 77);
  EXPECT_THAT(server.Sql("SELECT version()"), HasSubstr(" on " + inventory.machine + "-"));
  EXPECT_THAT(inventory.architecture,
              AllOf(Contains(Pair("database_block_size", 8192)), Contains(Pair("float8_pass_by_value", 1))));
  EXPECT_THAT(inventory.tablespaces, ElementsAre(Key("cold")));
  EXPECT_THAT(inventory.extensions,
              ElementsAre(Inventory::Extension{"amcheck", "1.2"}, Inventory::Extension{"plpgsql", "1.0"}));
  std::set<Collation> expected{named, {"libc", "C", ""}, {"libc", "C.utf8", ""}};
  // The database that it cannot enter may use any collation that the server has.
  expected.insert(
      {"libc", "C", server.Sql("SELECT max(collversion) FROM pg_collation WHERE collprovider = 'c'")});
  for (const std::string locale : {"und", "sv"}) {
    if (icu.empty()) break;
    expected.insert(
        {"icu", locale,
         server.Sql("SELECT collversion FROM pg_collation WHERE collname = '" + locale + "-x-icu'")});
  }
  EXPECT_EQ(inventory.collations, expected);

  server.Sql("GRANT pg_read_all_settings TO pgdiode");
  server.Sql("DROP DATABASE \"odd name=x\"");
  server.Sql("CREATE EXTENSION pg_trgm");
  ASSERT_TRUE(Eventually(
      [&] { return (inventory = Poll(monitor).inventory).extensions.begin()->name == "pg_trgm"; }));
  EXPECT_EQ(inventory.preloaded_libraries, "auto_explain");
}

}  // namespace
}  // namespace pgdiode
