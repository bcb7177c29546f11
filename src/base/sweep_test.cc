#include "base/sweep.h"

#include <gmock/gmock.h>

#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

TEST(SweepTest, RemovesOnlyItsOwnNamesAndFollowsNoLinkAmongThem) {
  const ScratchDirectory top;
  Disk& disk = RealDisk();
  const Path other = top.path() / "other-disk";
  ASSERT_TRUE(disk.MakeDirectories(other / "vault") && disk.MakeDirectories(other / "01"));
  for (const char* name : {"vault/03", "01/file", "04", "012", "rows.csv"})
    ASSERT_TRUE(disk.ReplaceFile(other / name, ""));
  create_directory_symlink(other / "vault", other / "02");
  create_directory_symlink(other / "vault", other / "01/link");
  create_directory_symlink(other, top.path() / "link");

  ASSERT_TRUE(Sweep(disk, top.path() / "link", std::regex("[0-9]{2}"),
                    [](const Path& entry) { return entry.filename() == "04"; }));
  EXPECT_THAT(disk.List(other).value(), ElementsAre("012", "04", "rows.csv", "vault"));
  EXPECT_THAT(disk.List(other / "vault").value(), ElementsAre("03"));
  EXPECT_TRUE(Sweep(disk, top.path() / "missing", std::regex(".*")));
}

}  // namespace
}  // namespace pgdiode
