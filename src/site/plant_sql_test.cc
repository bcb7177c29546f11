#include "site/plant_sql.h"

#include <gmock/gmock.h>

#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

TEST(PlantSqlTest, TheScriptSetsASlotLimitUnaskedOnlyIfThereIsNeitherALimitNorASlot) {
  const PostgresServer plant({.settings = {{"max_slot_wal_keep_size", "-1"}}});
  PlantGrants grants{"secret", {"postgres"}, {"public"}};
  const auto run_script = [&] {
    const Path file = plant.scratch_directory() / "script.sql";
    CHECK(RealDisk().ReplaceFile(file, PlantScript(grants).value()));
    return RunPostgresTool("psql", {"-X", "-f", file, plant.Conninfo()}).has_value();
  };
  const auto limit = [&] {
    return plant.Sql(
        "SELECT setting FROM pg_file_settings WHERE name = 'max_slot_wal_keep_size' AND applied");
  };
  plant.Sql("SELECT pg_create_physical_replication_slot('standby')");
  EXPECT_FALSE(run_script());
  EXPECT_EQ(limit(), "-1");
  plant.Sql("SELECT pg_drop_replication_slot('standby')");
  EXPECT_TRUE(run_script());
  EXPECT_EQ(limit(), "50GB");
  plant.Set("max_slot_wal_keep_size", "900GB");
  EXPECT_TRUE(run_script());
  EXPECT_EQ(limit(), "900GB");
  grants.slot_limit_gb = 70;
  EXPECT_TRUE(run_script());
  EXPECT_EQ(limit(), "70GB");
}

TEST(PlantSqlTest, EachListedStandbyGetsALimitOnSlotsNoHigherThanThePrimarys) {
  const PostgresServer plant({.settings = {{"max_slot_wal_keep_size", "300MB"}}});
  const PostgresServer standby(StandbyOf(plant));
  standby.Set("max_slot_wal_keep_size", "-1");
  const auto apply = [&] {
    return ApplyPlantSql({"secret", {"postgres"}, {"public"}},
                         fmt::format("host=127.0.0.1,127.0.0.1,127.0.0.1 port={},{},{} user=postgres",
                                     standby.port(), FreePort(), plant.port()));
  };
  standby.Sql("SELECT pg_create_physical_replication_slot('cascade')");
  EXPECT_THAT(apply().error().message, testing::HasSubstr("would also bind these slots: cascade"));
  standby.Sql("SELECT pg_drop_replication_slot('cascade')");
  EXPECT_TRUE(apply());
  EXPECT_TRUE(Eventually([&] { return standby.Sql("SHOW max_slot_wal_keep_size") == "300MB"; }));
}

}  // namespace
}  // namespace pgdiode
