#include "standby/process/installation.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

TEST(Installation, AnUpdateIsOverOnceItsFilesAreThereAndLeftAlone) {
  const Path program = Path(testing::TempDir()) / ("program-" + std::to_string(getpid()));
  ASSERT_TRUE(RealDisk().ReplaceFile(program, "15.1"));
  Installation installation;
  installation.Follow(program);
  const Instant start = Now();
  permissions(program, std::filesystem::perms(0755));
  installation.Look(start);
  EXPECT_FALSE(installation.changed() || installation.settled());

  ASSERT_TRUE(RealDisk().Remove(program));
  for (const Instant now : {start, start + 1min}) installation.Look(now);
  EXPECT_EQ(installation.changed(), program);
  EXPECT_FALSE(installation.settled());

  ASSERT_TRUE(RealDisk().ReplaceFile(program, "15.10"));
  installation.Follow(program);
  for (const Instant now : {start + 61s, start + 70s}) installation.Look(now);
  EXPECT_FALSE(installation.settled());
  installation.Look(start + 71s);
  EXPECT_TRUE(installation.settled());
  EXPECT_TRUE(RealDisk().Remove(program));
}

TEST(Installation, ALinkInAnotherRootMayComeToLeadElsewhere) {
  const ScratchDirectory top;
  ASSERT_TRUE(RealDisk().ReplaceFile(top.path() / "old", "15.1"));
  ASSERT_TRUE(RealDisk().ReplaceFile(top.path() / "new", "15.10"));
  create_symlink("/old", top.path() / "program");
  Installation installation{RootDirectory(top.path())};
  installation.Follow("/program");
  remove(top.path() / "program");
  create_symlink("/new", top.path() / "program");
  const Instant start = Now();
  for (const Instant now : {start, start + 10s}) installation.Look(now);
  EXPECT_EQ(installation.changed(), top.path() / "program");
  EXPECT_TRUE(installation.settled());
}

}  // namespace
}  // namespace pgdiode
