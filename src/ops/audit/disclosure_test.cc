#include "ops/audit/disclosure.h"

#include <gmock/gmock.h>

#include <fstream>

#include "tests/testing/backup_in_memory.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::Gt;
using ::testing::IsEmpty;
using ::testing::Optional;

std::set<std::string> FilesInABaseCopy(const PostgresServer& server) {
  const BackupInMemory copy = BackupInMemory::Take(server.Conninfo("pgdiode")).value();
  std::set<std::string> paths;
  for (const auto& [path, content] : copy.files) paths.insert(path);
  return paths;
}

TEST(DisclosureTest, TheFilesSaidToCrossAreThoseOfARealBaseCopy) {
  const PostgresServer server({.settings = {{"autovacuum", "off"}}});
  const Path space = server.scratch_directory() / "space";
  create_directories(space / "PG_9_201608131/1");
  std::ofstream(space / "PG_9_201608131/1/1259") << "an older cluster's";
  server.Sql(fmt::format("CREATE TABLESPACE space LOCATION '{}'", space.string()));
  server.Sql(
      "CREATE TABLE kept TABLESPACE space AS SELECT 1;"
      "CREATE UNLOGGED TABLE scratch AS SELECT generate_series(1, 9999)");
  for (const char* stray : {"server.key", "base/1/dump.sql"})
    std::ofstream(server.data_directory() / stray) << "secret";
  create_symlink(server.data_directory() / "server.key", server.data_directory() / "base/1/999999");

  std::set<std::string> sent = FilesInABaseCopy(server);
  sent.erase("backup_label");
  std::set<std::string> crossing;
  std::set<std::string> staying;
  const std::vector<PlantFile> files = ListPlantFiles(server.data_directory()).value();
  for (const PlantFile& file : files) (file.crosses ? crossing : staying).insert(file.path);
  EXPECT_EQ(crossing, sent);
  EXPECT_THAT(staying, ::testing::IsSupersetOf<std::string>(
                           {"server.key", "base/1/dump.sql", "postgresql.conf", "base/1/999999",
                            server.Sql("SELECT pg_relation_filepath('scratch')")}));
  EXPECT_TRUE(crossing.contains(server.Sql("SELECT pg_relation_filepath('kept')")));
}

TEST(DisclosureTest, EveryDatabaseAndRoleIsListedEvenIfWeMayNotLookInside) {
  const PostgresServer server;
  server.Sql("CREATE DATABASE payroll");
  server.Sql(
      "REVOKE CONNECT ON DATABASE payroll FROM PUBLIC; CREATE ROLE alice PASSWORD 'hunter2';"
      "CREATE FOREIGN DATA WRAPPER w; CREATE SERVER scada FOREIGN DATA WRAPPER w;"
      "CREATE USER MAPPING FOR alice SERVER scada OPTIONS (password 'hunter2')");
  const Disclosure plain = SurveyDisclosure(server.Conninfo("pgdiode")).value();
  EXPECT_THAT(plain.databases,
              ElementsAre(FieldsAre("payroll", std::nullopt, std::nullopt),
                          FieldsAre("postgres", Optional(Gt(0)), Optional(ElementsAre("alice for scada"))),
                          FieldsAre("template0", Optional(Gt(0)), std::nullopt),
                          FieldsAre("template1", Optional(Gt(0)), Optional(IsEmpty()))));
  EXPECT_THAT(plain.roles.at(0), FieldsAre("alice", "unknown"));
  EXPECT_THAT(SurveyDisclosure(server.Conninfo()).value().roles,
              ElementsAre(FieldsAre("alice", "scram-sha-256"), FieldsAre("pgdiode", "none"),
                          FieldsAre("postgres", "none")));
}

}  // namespace
}  // namespace pgdiode
