#include "past/moments/server_process.h"

#include <gmock/gmock.h>

#include "tests/testing/postgres_server.h"

namespace pgdiode::moments {
namespace {

using ::testing::ElementsAre;

TEST(LeftServersTest, AStartRemovesNothingElseFromTheDiskThatMomentsLinksTo) {
  const ScratchDirectory top;
  Disk& disk = RealDisk();
  const Path large = top.path() / "large";
  const Path server = "0123456789abcdef";
  ASSERT_TRUE(disk.MakeDirectories(large / "vault" / "data") && disk.MakeDirectories(large / server));
  std::vector<Path> parents;
  for (const char* mirror : {"north", "south"}) {
    ASSERT_TRUE(disk.MakeDirectories(top.path() / mirror));
    create_directory_symlink(large, top.path() / mirror / "moments");
    parents.push_back(ParentOfServers(top.path() / mirror));
    ASSERT_TRUE(disk.MakeDirectories(parents.back() / server / "work" / "pgdata"));
  }
  create_directory_symlink(large / "vault", parents[0] / server / "link");
  ASSERT_TRUE(disk.ReplaceFile(parents[0] / "rows.csv", ""));

  ASSERT_TRUE(RemoveLeftServers(parents[0]));
  EXPECT_THAT(disk.List(parents[0]).value(), ElementsAre("rows.csv"));
  for (const Path& kept : {large / "vault" / "data", large / server, parents[1] / server})
    EXPECT_TRUE(disk.Exists(kept)) << kept;
}

}  // namespace
}  // namespace pgdiode::moments
