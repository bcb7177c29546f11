#include "receiver/node/intake.h"

#include <gtest/gtest.h>

#include "link/wire/packet.h"

namespace pgdiode {
namespace {

constexpr size_t kCapacity = 40'000;
constexpr uint32_t kNorth = 1;
constexpr uint32_t kSouth = 2;
constexpr uint32_t kNobody = 3;

class IntakeTest : public ::testing::Test {
 protected:
  // One at a time, so that the socket never fills. A stray that follows each shows when it has been dealt.
  void Send(uint32_t tag, PacketType type, int count) {
    Bytes datagram{1, static_cast<uint8_t>(type)};
    ByteWriter(datagram).U32(tag);
    datagram.resize(1000);
    for (int i = 0; i < count; ++i) {
      const uint64_t before = intake.malformed();
      ASSERT_TRUE(outlet.Send(std::array{ByteView(datagram), AsBytes("stray")}));
      for (const Instant deadline = Now() + 30s; intake.malformed() == before; Sleep(1ms, {}))
        ASSERT_LT(Now(), deadline);
    }
  }

  static size_t TakeAll(Intake::Queue& queue) {
    size_t taken = 0;
    while (queue.bytes() > 0) taken += queue.Take({})->datagrams.sizes.size();
    return taken;
  }

  UdpInlet inlet = UdpInlet::Open({"127.0.0.1", 0}).value();
  const UdpOutlet outlet = UdpOutlet::Open({"127.0.0.1", inlet.port()}).value();
  Intake intake{std::move(inlet), kCapacity};
  Intake::Queue north{intake, {kNorth}};
};

TEST_F(IntakeTest, RepairIsDroppedFirstAndEveryDropIsCounted) {
  Send(kNorth, PacketType::kFountain, 40);
  const uint64_t repair_drops = north.drops();
  EXPECT_GT(repair_drops, 0);
  Send(kNorth, PacketType::kFragment, 5);
  EXPECT_EQ(north.drops(), repair_drops);
  Send(kNorth, PacketType::kFragment, 15);
  EXPECT_GT(north.drops(), repair_drops);
  EXPECT_LE(north.bytes(), kCapacity);

  EXPECT_EQ(TakeAll(north) + north.drops(), 60);
  EXPECT_EQ(intake.socket_drops(), 0);
}

TEST_F(IntakeTest, PacketsGoToEveryQueueThatWantsTheirTag) {
  Intake::Queue south(intake, {kSouth});
  Send(kNorth, PacketType::kFragment, 1);
  Send(kSouth, PacketType::kFragment, 2);
  Send(kNobody, PacketType::kFragment, 4);
  EXPECT_EQ(TakeAll(north), 1);
  EXPECT_EQ(TakeAll(south), 2);
  EXPECT_EQ(intake.unwanted(), 4);

  south.Want({kNorth, kNobody, kNobody});
  Send(kNorth, PacketType::kFragment, 1);
  Send(kSouth, PacketType::kFragment, 2);
  Send(kNobody, PacketType::kFragment, 4);
  EXPECT_EQ(TakeAll(north), 1);
  EXPECT_EQ(TakeAll(south), 5);
  EXPECT_EQ(intake.unwanted(), 6);
}

TEST_F(IntakeTest, AStuckHistorianLosesOnlyItsOwnPackets) {
  Intake::Queue south(intake, {kSouth});
  Send(kNorth, PacketType::kFragment, 60);
  Send(kSouth, PacketType::kFountain, 5);
  Send(kSouth, PacketType::kFragment, 5);
  Send(kNorth, PacketType::kFragment, 60);
  EXPECT_LE(north.bytes() + south.bytes(), kCapacity);
  EXPECT_EQ(TakeAll(south), 10);
  EXPECT_EQ(south.drops(), 0);
  EXPECT_EQ(TakeAll(north) + north.drops(), 120);
}

TEST_F(IntakeTest, AQueueThatEndsGivesItsRoomBack) {
  {
    const Intake::Queue south(intake, {kSouth});
    Send(kSouth, PacketType::kFragment, 60);
  }
  Send(kNorth, PacketType::kFragment, 30);
  EXPECT_EQ(TakeAll(north), 30);
}

TEST_F(IntakeTest, PacketsThatAreNotUrgentStillWakeTheReader) {
  north.WakeFor([](ByteView) { return false; });
  Signal taken;
  const std::jthread taker([&](const std::stop_token& stop) {
    while (north.Take(stop)) taken.Notify();
  });
  for (uint64_t sent = 0; sent < 3; ++sent) {
    Send(kNorth, PacketType::kFountain, 1);
    taken.Wait(sent, Now() + 30s);
    ASSERT_EQ(taken.count(), sent + 1);
  }
}

TEST_F(IntakeTest, PacketsThatWaitedInTheSocketKeepTheirOwnTimes) {
  Bytes datagram{1, static_cast<uint8_t>(PacketType::kBeacon)};
  ByteWriter(datagram).U32(kNorth);
  datagram.resize(1000);
  std::mutex stall;
  north.WakeFor([&](ByteView) {
    const std::lock_guard lock(stall);
    return true;
  });
  std::vector<Instant> sent;
  for (const std::lock_guard lock(stall); sent.size() < 3; Sleep(100ms, {})) {
    sent.push_back(Now());
    ASSERT_TRUE(outlet.Send(std::array{ByteView(datagram)}));
  }
  for (const Instant at : sent) {
    const Intake::Batch batch = north.Take({}).value();
    ASSERT_EQ(batch.datagrams.sizes.size(), 1);
    EXPECT_GT(batch.arrived, at - 20ms);
  }
  north.WakeFor({});
}

TEST_F(IntakeTest, AStopRequestEndsTheWait) {
  const std::jthread taker([&](const std::stop_token& stop) { EXPECT_FALSE(north.Take(stop)); });
}

}  // namespace
}  // namespace pgdiode
