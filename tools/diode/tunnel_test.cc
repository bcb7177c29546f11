#include "tools/diode/tunnel.h"

#include <gtest/gtest.h>

#include <optional>

namespace pgdiode::diode {
namespace {

TEST(TunnelTest, CarriesDatagramsWholeAndInOrder) {
  // The exit needs one port that is free for both protocols.
  std::optional<UdpInlet> inlet;
  std::unique_ptr<TcpServer> exit;
  while (!exit) {
    inlet = UdpInlet::Open({"127.0.0.1"}).value();
    exit = StartTunnelExit({"127.0.0.1", inlet->port()}).value_or(nullptr);
  }
  TunnelEntrance entrance = TunnelEntrance::Open({"127.0.0.1", inlet->port()}).value();
  const std::vector<Bytes> sent = {Bytes(1472, 1), Bytes(1, 2), Bytes(60'000, 3), Bytes(30'000, 4)};
  ASSERT_TRUE(entrance.Send(std::vector<ByteView>(sent.begin(), sent.end())));
  std::vector<Bytes> received;
  for (const Instant deadline = Now() + 30s; received.size() < sent.size() && Now() < deadline;) {
    inlet->Wait(10ms);
    inlet->Read([&](ByteView bytes, Instant) { received.emplace_back(bytes.begin(), bytes.end()); });
  }
  EXPECT_EQ(received, sent);
}

}  // namespace
}  // namespace pgdiode::diode
