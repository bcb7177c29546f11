#include "primary/inventory/plant_settings.h"

#include <gmock/gmock.h>

#include <fstream>

#include "primary/inventory/plant_survey.h"
#include "primary/plant_checks.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsSupersetOf;
using ::testing::Key;
using ::testing::Not;
using ::testing::Pair;

// As a sender that has just started would take it.
Inventory Survey(const PostgresServer& server, const Path& names_file = {}, const std::string& extra = "") {
  const std::string conninfo = server.Conninfo("pgdiode") + extra;
  Connection sql = Connection::Open(conninfo, PlantSession()).value();
  Result<Inventory> inventory = PlantSurvey(conninfo, {}, names_file).Take(sql);
  EXPECT_TRUE(inventory) << inventory.error().Text();
  return ParseInventory(EncodeInventory(inventory.value())).value();
}

void Append(const PostgresServer& server, const char* file, std::string_view text) {
  std::ofstream(server.data_directory() / file, std::ios::app) << text;
}

void Reload(const PostgresServer& server) {
  const std::string before = server.Sql("SELECT pg_conf_load_time()");
  server.Sql("SELECT pg_reload_conf()");
  ASSERT_TRUE(Eventually([&] { return server.Sql("SELECT pg_conf_load_time()") != before; }));
}

TEST(PlantSettings, NothingThatIsSetForTheSenderHidesTheServersValue) {
  const PostgresServer server(
      {.settings = {{"search_path", "hist, public"}, {"app.tenant", "north"}, {"bytea_output", "escape"}}});
  server.Sql(
      "ALTER ROLE pgdiode SET app.tenant = own; ALTER DATABASE postgres SET extra_float_digits = 0;"
      "ALTER ROLE ALL SET array_nulls = off; ALTER ROLE pgdiode SET app.private = own");
  const Inventory inventory = Survey(server, {}, " options='-c bytea_output=hex' client_encoding=LATIN2");
  EXPECT_FALSE(SettingsTrouble(inventory));
  EXPECT_THAT(inventory.settings, IsSupersetOf({Pair("search_path", "hist, public"),
                                                Pair("app.tenant", "north"), Pair("bytea_output", "escape"),
                                                Pair("extra_float_digits", "1"), Pair("array_nulls", "on")}));
  EXPECT_THAT(inventory.settings, Not(Contains(Key(testing::AnyOf("app.private", "client_encoding")))));
}

TEST(PlantSettings, AnEditCountsOnlyOnceItIsReloaded) {
  const PostgresServer server;
  Append(server, "postgresql.conf", "include 'more.conf'\n");
  Append(server, "more.conf", "App.Site = 'Malm\xF6\\n'\nsearch_path = hist\n");
  const SettingValues before = Survey(server).settings;
  EXPECT_THAT(before,
              AllOf(Not(Contains(Key("app.site"))), Contains(Pair("search_path", "\"$user\", public"))));
  Reload(server);
  EXPECT_THAT(Survey(server).settings,
              IsSupersetOf({Pair("app.site", "Malm\xF6\n"), Pair("search_path", "hist")}));
}

TEST(PlantSettings, ACustomSettingOutlastsItsLine) {
  PostgresServer server;
  const Path names = server.scratch_directory() / "names";
  Append(server, "postgresql.auto.conf",
         "app.seen = 1\napp.in_policy = 2\napp.in_function = 3\napp.in_view = 4\n");
  Reload(server);
  server.Sql(
      "CREATE TABLE t (n text); CREATE POLICY p ON t USING (n = current_setting('app.in_policy', true));"
      "CREATE VIEW v AS SELECT current_setting('app.in_view');"
      "CREATE FUNCTION f() RETURNS text LANGUAGE sql AS $$SELECT Current_Setting ('app.in_function')$$");
  Survey(server, names);
  std::ofstream(server.data_directory() / "postgresql.auto.conf").close();
  EXPECT_THAT(Survey(server, names).settings, Contains(Pair("app.seen", "1")));
  EXPECT_THAT(Survey(server).settings, IsSupersetOf({Pair("app.in_policy", "2"), Pair("app.in_function", "3"),
                                                     Pair("app.in_view", "4")}));
  Reload(server);
  EXPECT_THAT(Survey(server, names).settings, Contains(Pair("app.seen", "")));
  server.Stop();
  server.Start();
  EXPECT_THAT(Survey(server, names).settings, Not(Contains(Key(testing::StartsWith("app.")))));
}

TEST(PlantSettings, TheServersOwnAndRestrictedSettingsStay) {
  const PostgresServer server({.settings = {{"archive_command", "send --password secret"},
                                            {"primary_conninfo", "password=secret"},
                                            {"ssl_passphrase_command", "echo secret"},
                                            {"dynamic_library_path", "$libdir:/secret"},
                                            {"shared_preload_libraries", "auto_explain"},
                                            {"auto_explain.log_analyze", "on"}}});
  const Inventory inventory = Survey(server);
  EXPECT_THAT(EncodeInventory(inventory), Not(HasSubstr("secret")));
  EXPECT_THAT(inventory.settings, Contains(Pair("auto_explain.log_analyze", "on")));
}

TEST(PlantSettings, EachMissingGrantIsNamedAndItsCureWorks) {
  const PostgresServer server(
      {.settings = {{"timezone", "Asia/Tokyo"}, {"dynamic_library_path", "$libdir:/secret"}}});
  for (const char* grant :
       {"pg_read_all_settings", "pg_stat_scan_tables", "EXECUTE ON FUNCTION pg_show_all_file_settings()"}) {
    server.Sql(fmt::format("REVOKE {} FROM pgdiode", grant));
    const Inventory inventory = Survey(server);
    EXPECT_THAT(SettingsTrouble(inventory).value().hint, HasSubstr(SettingsGrants("pgdiode")));
    EXPECT_THAT(inventory.settings, Contains(Pair("TimeZone", "Asia/Tokyo")));
    EXPECT_THAT(EncodeInventory(inventory), Not(HasSubstr("secret")));
    server.Sql(SettingsGrants("pgdiode"));
    EXPECT_FALSE(SettingsTrouble(Survey(server)));
  }
}

TEST(PlantSettings, CanBeWatchedWhileASlowDatabaseIsSurveyed) {
  const PostgresServer server;
  server.Sql("CREATE DATABASE side");
  Connection holder = Connection::Open(server.Conninfo("postgres", "side")).value();
  ASSERT_TRUE(holder.Query("BEGIN; LOCK pg_extension"));
  Connection sql = Connection::Open(server.Conninfo("pgdiode"), PlantSession()).value();
  const char* waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
  bool seen = false;
  ASSERT_TRUE(
      PlantSurvey(server.Conninfo("pgdiode")).Take(sql, [&] { seen |= sql.QueryValue(waiting) == "1"; }));
  EXPECT_TRUE(seen);
}

TEST(PlantSettings, TooManyAreRefusedAndTheRestOfTheInventoryFits) {
  const PostgresServer server({.settings = {{"app.huge", std::string(kMaxInventoryBytes, 'x')}}});
  const Inventory inventory = Survey(server);
  EXPECT_THAT(SettingsTrouble(inventory).value().Text(),
              AllOf(HasSubstr("limit is 32000"), HasSubstr("app.huge")));
  EXPECT_LT(EncodeInventory(inventory).size(), kMaxInventoryBytes);
}

}  // namespace
}  // namespace pgdiode
