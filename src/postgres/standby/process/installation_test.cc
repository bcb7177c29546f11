#include "postgres/standby/process/installation.h"

#include <gtest/gtest.h>
#include <unistd.h>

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

}  // namespace
}  // namespace pgdiode
