#include "tools/diode/proxy.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace pgdiode::diode {
namespace {

Endpoint At(const UdpInlet& inlet) { return {"127.0.0.1", inlet.port()}; }

class ProxyTest : public testing::Test {
 protected:
  void Start(ProxyOptions options) {
    options.listen = {"127.0.0.1"};
    options.to = {At(left_), At(right_)};
    options.link.burst = 0s;
    proxy_ = Proxy::Start(options).value();
  }

  // Sends distinct packets of mixed sizes, in batches, few enough for the smallest socket buffer.
  std::vector<Bytes> Send() {
    std::vector<Bytes> packets(60);
    for (size_t i = 0; i < packets.size(); ++i) packets[i].assign(i % 20 == 19 ? i : 1000, i);
    const std::vector<ByteView> views(packets.begin(), packets.end());
    EXPECT_TRUE(UdpOutlet::Open(At(proxy_->inlet()))->Send(views));
    sent_ += packets.size();
    return packets;
  }

  // Waits until each packet sent so far has been dropped, or received by `left` and `right`.
  nlohmann::json Receive(std::vector<Bytes>& left, std::vector<Bytes>& right) {
    for (const Instant deadline = Now() + 30s; Now() < deadline;) {
      left_.Wait(1ms);
      left_.Read([&](ByteView bytes, Instant) { left.emplace_back(bytes.begin(), bytes.end()); });
      right_.Read([&](ByteView bytes, Instant) { right.emplace_back(bytes.begin(), bytes.end()); });
      nlohmann::json stats = proxy_->Stats();
      const size_t settled = left.size() + right.size() + stats["drops"]["destination"].get<size_t>();
      if (stats["packets"] == sent_ && settled == 2 * stats["delivered"].get<size_t>()) return stats;
    }
    ADD_FAILURE() << "packets went missing: " << proxy_->Stats();
    return proxy_->Stats();
  }

  std::unique_ptr<Proxy> proxy_;

 private:
  UdpInlet left_ = UdpInlet::Open({"127.0.0.1"}).value();
  UdpInlet right_ = UdpInlet::Open({"127.0.0.1"}).value();
  size_t sent_ = 0;
};

TEST_F(ProxyTest, CarriesNothingWhileCutAndEverythingOnceMended) {
  Start({.link = {.loss_percent = 0}, .start_cut = true});
  std::vector<Bytes> left;
  std::vector<Bytes> right;
  Send();
  EXPECT_EQ(Receive(left, right)["drops"]["outage"], 60);
  proxy_->SetCut(false);
  const std::vector<Bytes> sent = Send();
  EXPECT_EQ(Receive(left, right)["wire_bytes"], 2 * (57 * 1000 + 19 + 39 + 59 + 60 * 66));
  EXPECT_EQ(left, sent);
  EXPECT_EQ(right, sent);
}

TEST_F(ProxyTest, DelaysEveryPacket) {
  Start({.link = {.loss_percent = 0}, .delay = 300ms});
  std::vector<Bytes> left;
  std::vector<Bytes> right;
  const Instant before = Now();
  const std::vector<Bytes> sent = Send();
  Receive(left, right);
  EXPECT_GE(Now() - before, 300ms);
  EXPECT_EQ(left, sent);
}

TEST_F(ProxyTest, EndingADelayLetsGoOfWhatItHeldInOrder) {
  Start({.link = {.loss_percent = 0}});
  proxy_->SetDelay(1h);
  const std::vector<Bytes> sent = Send();
  while (proxy_->Stats()["packets"] != sent.size()) std::this_thread::sleep_for(1ms);
  proxy_->SetDelay(0s);
  std::vector<Bytes> left;
  std::vector<Bytes> right;
  EXPECT_EQ(Receive(left, right)["own_drops"], 0);
  EXPECT_EQ(left, sent);
}

TEST_F(ProxyTest, LosesSinglePacketsOfABatchAndTheSameForAll) {
  Start({.link = {.loss_percent = 30}});
  Send();
  std::vector<Bytes> left;
  std::vector<Bytes> right;
  EXPECT_NEAR(Receive(left, right)["drops"]["random"].get<double>(), 18, 10);
  EXPECT_EQ(left, right);
}

TEST_F(ProxyTest, CanLoseDifferentPacketsForEachDestination) {
  Start({.link = {.loss_percent = 0}, .destination_loss_percent = 30});
  Send();
  std::vector<Bytes> left;
  std::vector<Bytes> right;
  EXPECT_EQ(Receive(left, right)["delivered"], 60);
  EXPECT_NE(left, right);
}

TEST(UdpInlet, PacketsBearTheTimeOfArrivalNotOfReading) {
  UdpInlet inlet = UdpInlet::Open({"127.0.0.1"}).value();
  const std::vector<ByteView> packet = {AsBytes("x")};
  bool stamped_early = false;
  // The kernel takes a moment to turn its timestamps on.
  for (const Instant deadline = Now() + 30s; !stamped_early && Now() < deadline;) {
    ASSERT_TRUE(UdpOutlet::Open(At(inlet))->Send(packet));
    inlet.Wait(1s);
    const Instant before_reading = Now();
    inlet.Read([&](ByteView, Instant arrived) { stamped_early = arrived < before_reading; });
  }
  EXPECT_TRUE(stamped_early);
}

}  // namespace
}  // namespace pgdiode::diode
