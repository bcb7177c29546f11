#include "base/disk.h"

#include <gmock/gmock.h>

#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

class RealDiskTest : public ::testing::Test {
 protected:
  ScratchDirectory directory;
  const Path path = directory.path() / "file";
  Disk& disk = RealDisk();
};

TEST_F(RealDiskTest, HolesAndBytesPastTheEndReadAsZeros) {
  const auto file = disk.Open(path, Disk::Mode::kWrite).value();
  ASSERT_TRUE(file->Write(1, Bytes{5}));
  Bytes read(4, 9);
  ASSERT_TRUE(file->Read(0, read));
  EXPECT_THAT(read, ElementsAre(0, 5, 0, 0));
  EXPECT_EQ(file->Size().value(), 2);
}

TEST_F(RealDiskTest, ReplaceFileIgnoresALongerDraftAndLeavesAPrivateFile) {
  ASSERT_TRUE(disk.ReplaceFile(path.string() + ".new", "left by a crash"));
  ASSERT_TRUE(disk.ReplaceFile(path, "new"));
  EXPECT_EQ(disk.ReadFile(path).value(), "new");
  EXPECT_THAT(disk.List(directory.path()).value(), ElementsAre("file"));
  EXPECT_EQ(status(path).permissions(), std::filesystem::perms(0600));
}

TEST_F(RealDiskTest, AMissingFileIsNamedButCanBeRemoved) {
  EXPECT_EQ(disk.ReadFile(path).error().message,
            "cannot open " + path.string() + ": No such file or directory");
  EXPECT_FALSE(disk.Exists(path));
  EXPECT_TRUE(disk.Remove(path));
}

TEST(ResultTest, AFullDiskHasItsOwnCode) {
  errno = ENOSPC;
  const Error error = FailErrno("cannot write", "make room").value();
  EXPECT_EQ(error.code, kDiskFull);
  EXPECT_EQ(error.Text(), "cannot write: No space left on device. Hint: make room");
}

}  // namespace
}  // namespace pgdiode
