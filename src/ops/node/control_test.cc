#include "ops/node/control.h"

#include <gmock/gmock.h>

#include "ops/node/node.h"
#include "tests/fixtures/bare_control_socket.h"
#include "tests/fixtures/node_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

class ControlTest : public ::testing::Test {
 protected:
  ControlTest() { CHECK(RealDisk().MakeDirectories(directory / ControlSocket::kDirectory)); }

  // Gives a command while `control` is served. Only "open" succeeds.
  Result<> Give(ControlSocket& control, const std::string& command) {
    Threads threads;
    threads.Every("node", 1ms, [&] {
      control.Serve([&](const std::string& given) -> Result<> {
        taken.push_back(given);
        if (given == "open") return {};
        return Fail(long_message, "make some room");
      });
    });
    return SendCommand(directory, command, 5min);
  }

  Site site;
  const Path directory = site.path() / std::string(200, 'd');  // Longer than a socket's address.
  const std::string long_message = std::string(3000, '/');
  std::vector<std::string> taken;
};

TEST_F(ControlTest, EachCommandIsTakenOnceAndItsGiverGetsTheWholeOutcome) {
  ControlSocket control(directory);
  EXPECT_TRUE(Give(control, "open"));
  EXPECT_EQ(Give(control, "reseed").error().Text(), long_message + ". Hint: make some room");
  EXPECT_THAT(taken, ElementsAre("open", "reseed"));
}

// An upgrade of the package gives `restart` to a node of the release before.
TEST_F(ControlTest, TheMessagesKeepTheirFormat) {
  ControlSocket control(directory);
  const auto reply_to = [&](const char* command) {
    const BareControlSocket giver = BareControlSocket::Connect(directory);
    giver.Send(command);
    control.Serve(
        [](const std::string& given) { return given == kRestartCommand ? Result<>() : Fail("no", "wait"); });
    return giver.Receive();
  };
  EXPECT_EQ(reply_to("restart"), "+");
  EXPECT_EQ(reply_to("open"), std::string("-no") + '\0' + "wait");
}

TEST_F(ControlTest, ACommandIsTakenOnceHoweverQuickTheNodeIs) {
  constexpr int kCommands = 300;
  ControlSocket control(directory);
  {
    const std::jthread node([&](const std::stop_token& stop) {
      while (!stop.stop_requested())
        control.Serve([&](const std::string& given) { return taken.push_back(given), Result<>(); });
    });
    for (int given = 0; given < kCommands; ++given) ASSERT_TRUE(SendCommand(directory, "open", 5min));
  }
  EXPECT_EQ(taken.size(), kCommands);
}

TEST_F(ControlTest, ACommandWhoseGiverHasGivenUpIsNeverTaken) {
  ControlSocket control(directory);
  EXPECT_THAT(SendCommand(directory, "reseed", 1ms).error().message, testing::EndsWith("did not answer"));
  EXPECT_TRUE(Give(control, "open"));
  EXPECT_THAT(taken, ElementsAre("open"));
}

TEST_F(ControlTest, WhatAnEarlierProcessLeftIsRemovedAndSoIsTheSocket) {
  ASSERT_TRUE(RealDisk().ReplaceFile(directory / "commands/0123456789abcdef0123456789abcdef", ""));
  {
    ControlSocket control(directory);
    EXPECT_TRUE(Give(control, "open"));
  }
  EXPECT_THAT(taken, ElementsAre("open"));
  EXPECT_THAT(RealDisk().List(directory / "commands").value(), ElementsAre());
  EXPECT_EQ(SendCommand(directory, "open", 1ms).error().message,
            "no node is running in " + directory.string());
}

}  // namespace
}  // namespace pgdiode
