#include "receiver/frame_gatherer.h"

#include <gmock/gmock.h>

#include "tests/fixtures/receiver_fixture.h"

namespace pgdiode {
namespace {

constexpr PacketType kFragment = PacketType::kFragment;

class FrameGathererTest : public ::testing::Test, public ReceiverRig {
 protected:
  TestRun run;
  const std::vector<Frame> frames = run.Segment(3, 4);
  const TestBlock block{frames[1]};
};

TEST_F(FrameGathererTest, SymbolsTouchNoDiskUntilTheFrameIsWhole) {
  Send(kFragment, block, 2, 5);
  EXPECT_EQ(receiver->spool().bytes() + receiver->ScratchBytes(), 0);
  Send(kFragment, block, 5, 6);
  EXPECT_TRUE(Serves(frames[1]));
  EXPECT_EQ(receiver->ScratchBytes(), 0);
}

TEST_F(FrameGathererTest, SymbolsThatWentToTheDiskCountWithLaterOnes) {
  Send(kFragment, block, 2, 5);
  Pass(1s);
  EXPECT_GT(receiver->ScratchBytes(), 0);
  EXPECT_FALSE(Serves(frames[1]));
  Send(kFragment, block, 5, 6);
  EXPECT_TRUE(Serves(frames[1]));
}

TEST_F(FrameGathererTest, ItFillsUpAndSpillsAllThatItTook) {
  FrameGatherer gatherer;
  const Bytes symbol = block.Symbol(kFragment, 5);
  size_t held = 0;
  for (Packet packet{kFragment, block.range, 5, symbol}; !gatherer.full(); ++packet.range.segment.number) {
    ASSERT_TRUE(gatherer.Add(packet));
    ASSERT_LE(++held * block.range.bytes(), 5 << 20);
  }
  gatherer.Spill(
      [&](const Packet& packet) { held -= packet.id == 5 && std::ranges::equal(packet.payload, symbol); });
  EXPECT_EQ(held, 0);
  EXPECT_FALSE(gatherer.full());
}

}  // namespace
}  // namespace pgdiode
