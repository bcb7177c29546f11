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

TEST_F(DataDirTest, ACommandThatIsStillAwaitedOutlivesAStart) {
  ASSERT_TRUE(Claim("mirror"));
  const std::jthread giver([&] { EXPECT_TRUE(SendCommand(directory, "reseed")); });
  while (!RealDisk().Exists(directory / "commands/reseed")) Sleep(1ms, {});
  const Fd held = Claim("mirror").value();
  std::vector<std::string> taken;
  for (const Instant deadline = Now() + 10s; taken.empty() && Now() < deadline; Sleep(50ms, {}))
    TakeCommands(directory, [&](const std::string& command) {
      taken.push_back(command);
      return Result<>();
    });
  EXPECT_THAT(taken, ElementsAre("reseed"));
}

TEST_F(DataDirTest, ACommandIsTakenOnceAndOneLeftFromBeforeTheStartNever) {
  EXPECT_EQ(SendCommand(directory, "open").error().message, "no node is running in " + directory.string());
  ASSERT_TRUE(Claim("mirror"));
  site.Write("data/commands/reseed", "");
  const Fd held = Claim("mirror").value();
  std::vector<std::string> taken;
  {
    Threads threads;
    threads.Every("node", 1ms, [&] {
      TakeCommands(directory, [&](const std::string& command) {
        taken.push_back(command);
        return Result<>();
      });
    });
    EXPECT_TRUE(SendCommand(directory, "open"));
  }
  EXPECT_THAT(taken, ElementsAre("open"));
}

TEST_F(DataDirTest, ACommandIsTakenOnceHoweverQuickTheNodeIs) {
  constexpr int kCommands = 300;
  const Fd held = Claim("mirror").value();
  int taken = 0;
  {
    const std::jthread node([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        TakeCommands(directory, [&](const std::string&) {
          ++taken;
          return Result<>();
        });
      }
    });
    for (int given = 0; given < kCommands; ++given) ASSERT_TRUE(SendCommand(directory, "open"));
  }
  EXPECT_EQ(taken, kCommands);
}

TEST_F(DataDirTest, ACommandThatFailsTellsItsGiverWhyAndLeavesNothingBehind) {
  const Fd held = Claim("mirror").value();
  std::atomic<int> tries = 0;
  Threads threads;
  threads.Every("node", 1ms, [&] {
    TakeCommands(directory, [&](const std::string&) -> Result<> {
      if (++tries == 1) return Fail("no room", "make some");
      return {};
    });
  });
  EXPECT_EQ(SendCommand(directory, "reseed").error().Text(), "no room. Hint: make some");
  EXPECT_TRUE(SendCommand(directory, "reseed"));
  while (!RealDisk().List(directory / "commands")->empty()) Sleep(1ms, {});
  EXPECT_EQ(tries, 2);
}

}  // namespace
}  // namespace pgdiode
