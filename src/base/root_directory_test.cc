#include "base/root_directory.h"

#include <gtest/gtest.h>

#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

TEST(RootDirectoryTest, NoLinkLeadsOutOfTheRoot) {
  const ScratchDirectory top;
  create_directories(top.path() / "usr/etc");
  create_symlink("/usr/etc", top.path() / "etc");
  create_symlink("../../../../../../etc", top.path() / "usr/up");
  create_symlink("/loop", top.path() / "loop");
  const RootDirectory root(top.path());
  for (const char* name : {"/etc", "/usr/up/", "/../etc/./../etc"}) {
    EXPECT_EQ(root.Canonical(name), "/usr/etc") << name;
    EXPECT_EQ(root.Locate(name), top.path() / "usr/etc") << name;
  }
  for (const char* name : {"/etc/passwd", "/loop", ""}) EXPECT_EQ(root.Locate(name), "") << name;
}

TEST(RootDirectoryTest, AnyNameForSlashIsThisMachine) {
  for (const char* name : {"", "/", "/usr/.."}) EXPECT_TRUE(RootDirectory(name).is_own()) << name;
  EXPECT_FALSE(RootDirectory("/nonexistent").is_own());
  EXPECT_FALSE(RootDirectory("/proc/self/root").is_own());
}

}  // namespace
}  // namespace pgdiode
