#include "primary/plant_checks.h"

#include <gmock/gmock.h>

#include "primary/stream/primary.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

std::string Refusal(const std::string& conninfo, const std::string& slot = "diode") {
  const Result<Primary> primary = Primary::Connect({conninfo, slot}, {});
  if (primary) return "accepted";
  EXPECT_EQ(primary.error().code, kUnsafe);
  return primary.error().Text();
}

TEST(PlantChecks, EachUnsafeSettingIsNamedWithItsCure) {
  const PostgresServer server;
  const std::vector<std::array<std::string, 4>> cases = {
      {"fsync", "off", "on", "set fsync = on"},
      {"full_page_writes", "off", "on", "set full_page_writes = on"},
      {"max_slot_wal_keep_size", "-1", "1GB", "what the WAL disk can spare"},
      {"synchronous_standby_names", "ANY 1 (a, *)", "a", "list the real standbys by name"}};
  for (const auto& [name, unsafe, safe, cure] : cases) {
    server.Set(name, unsafe);
    const std::string refusal = Refusal(server.Conninfo("pgdiode"));
    EXPECT_THAT(refusal, HasSubstr(fmt::format("{} is '{}', ", name, unsafe)));
    EXPECT_THAT(refusal, HasSubstr(cure));
    server.Set(name, safe);
    EXPECT_EQ(Refusal(server.Conninfo("pgdiode")), "accepted");
  }
}

TEST(PlantChecks, AllFaultsAreNamedAtOnce) {
  const PostgresServer server(
      {.settings = {{"wal_level", "minimal"}, {"max_wal_senders", "0"}, {"max_replication_slots", "0"}}});
  server.Sql("CREATE ROLE \"Plain\" LOGIN");
  const std::string refusal = Refusal(server.Conninfo("Plain"));
  for (const char* part : {"wal_level is 'minimal'", "set wal_level = replica", "max_wal_senders is '0'",
                           "max_replication_slots is '0'", "ALTER ROLE \"Plain\" REPLICATION"}) {
    EXPECT_THAT(refusal, HasSubstr(part));
  }
}

TEST(PlantChecks, VersionsFrom14Point1To19AreAccepted) {
  EXPECT_TRUE(CheckVersion(140001));
  EXPECT_TRUE(CheckVersion(190099));
  EXPECT_EQ(CheckVersion(140000).error().Text(),
            "the server is PostgreSQL 14.0, but pgdiode works with 14.1 to 19. Hint: upgrade PostgreSQL");
  EXPECT_EQ(CheckVersion(200000).error().hint, "upgrade pgdiode");
}

TEST(PlantChecks, SlotNameCannotCarryACommand) {
  const std::string nobody = fmt::format("host=127.0.0.1 port={}", FreePort());
  for (const std::string& slot : {std::string(), std::string("a\" PHYSICAL"), std::string(64, 'a')}) {
    EXPECT_THAT(Refusal(nobody, slot), HasSubstr("cannot name a replication slot"));
  }
}

TEST(PlantChecks, StandbyNamesAreReadAsPostgresReadsThem) {
  for (const char* names :
       {"*", "\"*\"", "pgdiode", "a,PgDiode", "FIRST 2(\"pgdiode\",b)", "ANY 1 ( a , * )"}) {
    EXPECT_TRUE(NamesUs(names)) << names;
  }
  for (const char* names : {"", "pgdiode2", "\"pgdiode, b\"", "\"a*\"", "ANY 1 (a, b)"}) {
    EXPECT_FALSE(NamesUs(names)) << names;
  }
}

}  // namespace
}  // namespace pgdiode
