#include "ops/node/data_dir.h"

#include <gmock/gmock.h>

#include "tests/fixtures/node_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

class DataDirTest : public ::testing::Test {
 protected:
  Result<Fd> Claim(const std::string& role) const {
    return ClaimDataDir({LoadKeys(site.path() / ("h1." + role + ".key")).value(), directory});
  }

  Site site;
  const Path directory = site.path() / "data";
};

TEST_F(DataDirTest, BelongsToItsFirstOwnerAndToOneProcessAtATime) {
  ASSERT_TRUE(RealDisk().MakeDirectories(directory / "lost+found"));
  ASSERT_TRUE(Claim("receiver"));
  EXPECT_EQ(Claim("mirror").error().message,
            directory.string() +
                R"( belongs to a receiver of historian "h1", and this is a mirror of historian "h1")");
  const Fd held = Claim("receiver").value();
  EXPECT_EQ(Claim("receiver").error().message, directory.string() + " is in use by another pgdiode process");
}

TEST_F(DataDirTest, AStrangersDirectoryIsRefusedEvenIfItHasASpool) {
  ASSERT_TRUE(RealDisk().MakeDirectories(directory / "spool"));
  site.Write("data/owners.txt", "");
  EXPECT_EQ(Claim("receiver").error().message, directory.string() + " holds files that are not pgdiode's");
  EXPECT_THAT(RealDisk().List(directory).value(), ElementsAre("owners.txt", "spool"));
}

TEST_F(DataDirTest, ADamagedOwnerFileDoesNotLockTheNodeOut) {
  ASSERT_TRUE(Claim("receiver"));
  site.Write("data/owner", "rot");
  EXPECT_TRUE(Claim("receiver"));
}

TEST_F(DataDirTest, ALostOwnerFileDoesNotEitherWhateverElseTheNodeKeeps) {
  ASSERT_TRUE(Claim("mirror"));
  ASSERT_TRUE(RealDisk().Rename(directory / "owner", directory / "some record"));
  site.Write("data/tls.crt", "");
  EXPECT_TRUE(Claim("mirror"));
}

}  // namespace
}  // namespace pgdiode
