#include "base/net/udp.h"

#include <gmock/gmock.h>

#include "base/datagrams.h"

namespace pgdiode {
namespace {

Datagrams Receive(UdpInlet& inlet, size_t count) {
  Datagrams got;
  for (const Instant deadline = Now() + 30s; got.sizes.size() < count && Now() < deadline;) {
    inlet.Wait(100ms);
    inlet.Read([&](ByteView datagram, Instant) { got.Add(datagram); });
  }
  return got;
}

TEST(UdpTest, BatchingKeepsEveryDatagramWholeAndInOrder) {
  UdpInlet inlet = UdpInlet::Open({"127.0.0.1", 0}).value();
  Datagrams sent;
  for (int i = 0; i < 70; ++i) sent.Add(Bytes(100, i));
  for (const size_t size : {1470, 1470, 62, 1470, 0, 0, 700, 700, 1470, 1})
    sent.Add(Bytes(size, sent.sizes.size()));
  ASSERT_TRUE(UdpOutlet::Open({"127.0.0.1", inlet.port()})->Send(sent.Views()));
  const Datagrams got = Receive(inlet, sent.sizes.size());
  EXPECT_EQ(got.sizes, sent.sizes);
  EXPECT_EQ(got.bytes, sent.bytes);
}

TEST(UdpTest, SendsToABroadcastAddress) {
  UdpInlet inlet = UdpInlet::Open({"127.255.255.255", 0}).value();
  const std::array datagrams{AsBytes("ab"), AsBytes("cd")};
  ASSERT_TRUE(UdpOutlet::Open({"127.255.255.255", inlet.port()})->Send(datagrams));
  EXPECT_EQ(AsText(Receive(inlet, 2).bytes), "abcd");
}

TEST(UdpTest, ASendErrorLosesOneDatagramAndNoMore) {
  UdpInlet inlet = UdpInlet::Open({"127.0.0.1", 0}).value();
  const Endpoint to{"127.0.0.1", inlet.port()};
  const Bytes oversized(65'508);
  const std::array datagrams{ByteView(oversized), AsBytes("next")};
  EXPECT_EQ(UdpOutlet::Open(to)->Send(datagrams).error().message,
            "cannot send to " + to.Text() + ": Message too long");
  EXPECT_EQ(AsText(Receive(inlet, 1).bytes), "next");
}

TEST(UdpTest, ATakenPortIsNamedWithTheCure) {
  const UdpInlet first = UdpInlet::Open({"127.0.0.1", 0}).value();
  const Endpoint taken{"127.0.0.1", first.port()};
  EXPECT_EQ(UdpInlet::Open(taken).error().Text(), "cannot listen on " + taken.Text() +
                                                      ": Address already in use. Hint: use an address of "
                                                      "this machine, and a port that nothing else uses");
}

}  // namespace
}  // namespace pgdiode
