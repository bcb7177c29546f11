#include "primary/backup/backup_omissions.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

std::string Skipping(const std::string& path) { return "skipping special file \"" + path + "\""; }

TEST(BackupOmissionsTest, ThePathIsFoundBetweenEachKindOfQuote) {
  for (const char* warning :
       {"skipping special file \"./base/5/16384.1\"", "überspringe besondere Datei »./base/5/16384.1«",
        "ignore le fichier spécial « ./base/5/16384.1 »", "\"./base/5/16384.1\" 특수 파일을 건너뜀",
        "\374berspringe besondere Datei \xBB./base/5/16384.1\xAB", "Datei ?./base/5/16384.1?",
        "ueberspringe besondere Datei >>./base/5/16384.1<<", "fichier << ./base/5/16384.1 >>",
        "plik ,,./base/5/16384.1\"", "unquoted ./base/5/16384.1."}) {
    EXPECT_EQ(SkippedPath(warning, {}), "base/5/16384.1") << warning;
  }
  EXPECT_EQ(SkippedPath(Skipping("./base/5/16384 copy"), {}), "base/5/16384 copy");
}

TEST(BackupOmissionsTest, APathInATablespaceIsNamedAsInTheCopy) {
  const std::vector<BackupTablespace> spaces = {
      {"7", "/cold"}, {"8", "/mnt./é  2/cold"}, {"9", "pg_tblspc/9"}};
  EXPECT_EQ(SkippedPath(Skipping("/cold/PG_15_1/5"), spaces), "pg_tblspc/7/PG_15_1/5");
  EXPECT_EQ(SkippedPath(Skipping("/mnt./é  2/cold/PG_15_1/5/6"), spaces), "pg_tblspc/8/PG_15_1/5/6");
  EXPECT_EQ(SkippedPath(Skipping("./pg_tblspc/9/PG_15_1/5"), spaces), "pg_tblspc/9/PG_15_1/5");
  EXPECT_EQ(SkippedPath(Skipping("/mnt./unknown/PG_15_1/5"), spaces), std::nullopt);
}

TEST(BackupOmissionsTest, OnlyWhatADatabaseMayNeedFailsTheCopy) {
  Omissions omissions({});
  for (const std::string path : {"base", "base/5", "base/5/16384_vm", "base/5/pg_filenode.map", "global",
                                 "global/1260", "pg_xact", "pg_xact/0000", "pg_multixact",
                                 "pg_multixact/members", "pg_twophase", "pg_commit_ts", "PG_VERSION"}) {
    EXPECT_THAT(omissions.Warned(Skipping("./" + path)).error().message,
                HasSubstr("out " + path + ", which"));
  }
  for (const std::string path : {"log", "server.key", "postgresql.conf", ".s.PGSQL.5432", "base/old",
                                 "base/5/16384.bak", "base/5/16384~", "pg_stat", "pg_logical/mappings"}) {
    EXPECT_TRUE(omissions.Warned(Skipping("./" + path))) << path;
  }
  EXPECT_THAT(omissions.Warned("something else").error().message, HasSubstr("\"something else\""));
}

TEST(BackupOmissionsTest, TheCatalogsAreAskedAboutTheOwnerAndTheirPardonLasts) {
  EXPECT_EQ(OwnerOf("base/5/16384_vm.1"), (FileOwner{"1663", "5", "16384"}));
  EXPECT_EQ(OwnerOf("base/5/PG_VERSION"), (FileOwner{"1663", "5", ""}));
  EXPECT_EQ(OwnerOf("global/1260"), (FileOwner{"1664", "", "1260"}));
  EXPECT_EQ(OwnerOf("pg_tblspc/7"), (FileOwner{"7", "", ""}));
  EXPECT_EQ(OwnerOf("pg_tblspc/7/PG_15_1/5"), (FileOwner{"7", "5", ""}));
  EXPECT_EQ(OwnerOf("pg_tblspc/7/PG_15_1/5/6"), (FileOwner{"7", "5", "6"}));
  EXPECT_EQ(OwnerOf("pg_xact/0000"), FileOwner{});

  Omissions omissions({});
  const auto dropped = [](const FileOwner& owner) { return owner.database == "9"; };
  EXPECT_FALSE(omissions.Warned(Skipping("./base/9")));
  EXPECT_FALSE(omissions.Warned(Skipping("./base/5"), dropped));
  EXPECT_TRUE(omissions.Warned(Skipping("./base/9"), dropped));
  EXPECT_TRUE(omissions.Warned(Skipping("./base/9")));
}

}  // namespace
}  // namespace pgdiode
