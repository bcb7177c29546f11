#include "link/channel/channel.h"

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <poll.h>

#include <csignal>

#include "base/thread.h"
#include "link/channel/client.h"
#include "link/channel/server.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

// The server answers for a digest with `first_page` megabytes, refuses to fetch, and never answers anything
// else.
class ChannelTest : public ::testing::Test {
 protected:
  ChannelTest() { Listen(); }

  void Listen() {
    server.reset();
    server = ChannelServer::Start(address, key,
                                  [this](const Request& request, Channel& channel, Spool::Cursor&,
                                         const std::stop_token& stop) -> Result<> {
                                    ++requests;
                                    if (const auto* digest = std::get_if<DigestRequest>(&request))
                                      return channel.Send(Bytes(digest->first_page << 20));
                                    if (std::holds_alternative<FetchRequest>(request))
                                      return Fail("no frames here", "ask another");
                                    Sleep(1h, stop);
                                    return {};
                                  })
                 .value();
    address.port = server->port();
  }

  Fd ConnectPlainly() const {
    const Address resolved = Address::Resolve(address).value();
    Fd socket = resolved.OpenSocket(SOCK_STREAM).value();
    CHECK(connect(socket.get(), resolved.get(), resolved.size) == 0);
    return socket;
  }
  bool RefusesOne() const {
    for (const Instant deadline = Now() + 30s; server->refused() == 0 && Now() < deadline;) Sleep(1ms, {});
    return server->refused() == 1 && requests == 0;
  }

  const KeyRing key = TestKey(4);
  Endpoint address{"127.0.0.1", 0};
  std::atomic<int> requests = 0;
  std::unique_ptr<ChannelServer> server;
};

TEST_F(ChannelTest, CarriesMegabytesAndErrorsAndConnectsAgainAfterOne) {
  ReceiverClient client(address, key, {});
  EXPECT_EQ(client.Digest({.first_page = 11}).value().size(), 11 << 20);
  EXPECT_EQ(client.Fetch({}).error().Text(), "no frames here. Hint: ask another");
  EXPECT_TRUE(client.Digest({}));
}

TEST_F(ChannelTest, AWrongKeyIsRefusedWithTheCure) {
  EXPECT_EQ(ReceiverClient(address, TestKey(5), {}).Digest({}).error().Text(),
            "it does not have this node's channel key. Hint: give both nodes key files from one `pgdiode "
            "enrol`, and check the port");
  EXPECT_TRUE(RefusesOne());
}

TEST_F(ChannelTest, AKeyIsChangedOnEitherSideFirstWithNoError) {
  const KeyRing both(std::vector{TestKey(5), TestKey(4)});
  for (const bool server_first : {true, false}) {
    key.Replace(TestKey(4));
    const KeyRing ours = TestKey(4);
    ReceiverClient client(address, ours, {});
    ASSERT_TRUE(client.Digest({}));
    for (const KeyRing& step : {both, KeyRing(TestKey(5))}) {
      for (const KeyRing& side : {server_first ? key : ours, server_first ? ours : key}) {
        side.Replace(step);
        EXPECT_TRUE(client.Digest({}));
        EXPECT_TRUE(ReceiverClient(address, ours, {}).Digest({}));
      }
    }
  }
}

TEST_F(ChannelTest, AKeyCountsAsRevokedOnlyIfANewerOneIsAccepted) {
  const KeyRing all(std::vector{TestKey(5), TestKey(4), TestKey(3)});
  EXPECT_EQ(Channel::FindRevokedKeys(address, all, {}).value(), std::vector{TestKey(3).Tag()});
  key.Replace(TestKey(6));
  EXPECT_TRUE(Channel::FindRevokedKeys(address, all, {}).value().empty());
}

TEST_F(ChannelTest, ARevokedKeyEndsTheChannelsThatItOpened) {
  ReceiverClient thief(address, TestKey(4), {});
  ASSERT_TRUE(thief.Digest({}));
  key.Replace(TestKey(5));
  EXPECT_EQ(thief.Digest({}).error().message, "the connection was closed");
  EXPECT_EQ(thief.Digest({}).error().message, "it does not have this node's channel key");
  EXPECT_EQ(requests, 1);
}

TEST_F(ChannelTest, ARequestInTheClearIsRefused) {
  const Fd socket = ConnectPlainly();
  Bytes message{0};
  ByteWriter(message).Sized(EncodeRequest(DigestRequest{}));
  ASSERT_EQ(write(socket.get(), message.data(), message.size()), message.size());
  EXPECT_TRUE(RefusesOne());
}

TEST_F(ChannelTest, StrangersCannotTakeEveryPlace) {
  ReceiverClient early(address, key, {});
  ASSERT_TRUE(early.Digest({}));
  std::vector<Fd> strangers;
  while (strangers.size() < 270) strangers.push_back(ConnectPlainly());
  EXPECT_TRUE(ReceiverClient(address, key, {}).Digest({}));
  EXPECT_TRUE(early.Digest({}));
}

TEST_F(ChannelTest, ARestartedServerCostsOneError) {
  ReceiverClient client(address, key, {});
  ASSERT_TRUE(client.Digest({}));
  Listen();
  EXPECT_EQ(client.Digest({}).error().message, "the connection was closed");
  EXPECT_TRUE(client.Digest({}));
}

TEST_F(ChannelTest, AFrozenServerIsGivenUp) {
  const auto channel = Channel::Connect(address, key, {}).value();
  channel->SetPatience(20ms);
  ASSERT_TRUE(channel->Send(EncodeRequest(SeedRequest{})));
  EXPECT_EQ(channel->Receive().error().message, "it has stopped answering");
}

TEST_F(ChannelTest, AnotherCallsErrorIsNotTakenForAClosedConnection) {
  const auto channel = Channel::Connect(address, key, {}).value();
  channel->SetPatience(20ms);
  ERR_raise(ERR_LIB_X509, ERR_R_INTERNAL_ERROR);
  EXPECT_EQ(channel->Receive().error().message, "it has stopped answering");
}

// A handled signal interrupts a socket that has a timeout just as SIGSTOP and SIGCONT do.
TEST_F(ChannelTest, AHandshakeOutlivesInterruptions) {
  ASSERT_NE(std::signal(SIGUSR1, [](int) {}), SIG_ERR);
  const Fd listener = pgdiode::Listen({"127.0.0.1", 0}).value();
  std::thread dialler([&] {
    EXPECT_TRUE(Channel::Connect({"127.0.0.1", Address::Of(listener).port()}, key, {}));
  });
  pollfd waiting{.fd = listener.get(), .events = POLLIN};
  EXPECT_EQ(poll(&waiting, 1, 30'000), 1);
  for (int i = 0; i < 20; ++i, Sleep(1ms, {})) pthread_kill(dialler.native_handle(), SIGUSR1);
  const auto accepted = Channel::Accept(Fd(accept(listener.get(), nullptr, nullptr)), key, {});
  dialler.join();
  EXPECT_TRUE(accepted);
}

TEST_F(ChannelTest, AStopRequestEndsAWait) {
  std::stop_source stop;
  const auto channel = Channel::Connect(address, key, stop.get_token()).value();
  channel->SetPatience(30s);
  const std::jthread stopper([&] { stop.request_stop(); });
  EXPECT_EQ(channel->Receive().error().message, "the connection was closed");
}

TEST_F(ChannelTest, AnOversizedMessageIsNotSent) {
  EXPECT_EQ(Channel::Connect(address, key, {}).value()->Send(Bytes((16 << 20) + 1)).error().message,
            "a message is too large to send");
}

}  // namespace
}  // namespace pgdiode
