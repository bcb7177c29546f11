// What can be done to a receiver from the fibre, without the link key and with it.
#include <gmock/gmock.h>

#include "tests/fixtures/receiver_fixture.h"

namespace pgdiode {
namespace {

constexpr PacketType kFragment = PacketType::kFragment;
constexpr PacketType kFountain = PacketType::kFountain;

class ForgeryTest : public ::testing::Test, public ReceiverRig {
 protected:
  Bytes Datagram(const Frame& frame, uint32_t id) {
    return Sealed(sealer, {kFragment, frame.header().place, id, TestBlock(frame).Symbol(kFragment, id)});
  }
  void Forge(const Packet& packet) { Deliver(Sealed(thief, packet)); }

  void ExpectOnlyCounted(ByteView datagram) {
    const auto state = [&] {
      const Receiver::Counters c = receiver->counters();
      return std::tuple(c.packets - c.malformed - c.other_version - c.other_key - c.bad_seal - c.replayed,
                        c.missed, c.unneeded, disk.used(), receiver->Describe({}, now).Encode());
    };
    const auto before = state();
    Deliver(datagram);
    EXPECT_EQ(state(), before);
  }

  // Two visits at most: the first may be spent on finding the forgery.
  void ExpectRepairToHeal() {
    Send(kFountain, all, 1000, 1008);
    Send(kFountain, all, 2000, 2008);
    for (const Frame& frame : frames) EXPECT_TRUE(Serves(frame));
  }

  TestRun run;
  const std::vector<Frame> frames = run.Segment(3, 2);
  const TestBlock all{frames};
  const Bytes junk = Noise(kMinSymbolSize, 9);
  PacketSealer thief{LinkKey(), {2}};
};

TEST_F(ForgeryTest, AChangedOrTruncatedPacketIsOnlyCounted) {
  Deliver(Datagram(frames[0], 1));
  const Bytes last = Datagram(frames[0], 0);
  for (const Bytes& sound :
       {last, Sealed(sealer, {kFountain, all.range, 50, all.Symbol(kFountain, 50)}),
        Sealed(sealer, {PacketType::kBeacon, {}, 0, TestBeacon(1, 1).Sign(PlantSigner())})}) {
    for (size_t at = 0; at < sound.size(); ++at) {
      Bytes changed = sound;
      changed[at] ^= 1;
      ExpectOnlyCounted(changed);
      ExpectOnlyCounted(ByteView(sound).first(at));
    }
  }
  Deliver(last);
  EXPECT_TRUE(Serves(frames[0]));
}

TEST_F(ForgeryTest, AReplayedPacketIsOnlyCounted) {
  const Bytes datagram = Datagram(frames[0], 0);
  Deliver(datagram);
  ExpectOnlyCounted(datagram);
  EXPECT_EQ(receiver->counters().replayed, 1);
}

TEST_F(ForgeryTest, SplicesWithAnotherPositionRunSessionOrHistorianAreOnlyCounted) {
  const Bytes sound = Datagram(frames[0], 0);
  const Packet same{kFragment, frames[0].header().place, 0, junk};
  PacketSealer stranger(TestKey(9), {1});
  for (const Bytes& other : {Datagram(frames[1], 0), Datagram(TestRun{.run = 2}.Next(2), 0),
                             Sealed(thief, same), Sealed(stranger, same)}) {
    for (size_t at = 1; at < sound.size(); at += at < kPacketOverhead ? 1 : 50) {
      Bytes spliced = other;
      std::copy_n(sound.begin(), at, spliced.begin());
      if (spliced != other) ExpectOnlyCounted(spliced);
    }
  }
  ExpectOnlyCounted(Sealed(stranger, same));
}

TEST_F(ForgeryTest, ALaterVersionHasItsOwnCounter) {
  Bytes datagram = Datagram(frames[0], 0);
  ++datagram[0];
  ExpectOnlyCounted(datagram);
  EXPECT_EQ(receiver->counters().other_version, 1);
}

TEST_F(ForgeryTest, AForgedSourceSymbolStoresNoFrameAndTheHoleIsRepaired) {
  Forge({kFragment, frames[1].header().place, 1, junk});
  Send(frames);
  EXPECT_FALSE(receiver->spool().Holds(frames[1].header().place));
  EXPECT_EQ(receiver->counters().bad_frame, 1);
  ExpectRepairToHeal();
}

TEST_F(ForgeryTest, AForgedRepairSymbolStoresNoFrameAndTheHoleIsRepaired) {
  Forge({kFountain, all.range, 77, junk});
  Send(kFountain, all, 100, 105);
  EXPECT_TRUE(receiver->spool().Held(1).empty());
  ExpectRepairToHeal();
}

TEST_F(ForgeryTest, AWholeFrameUnderAnotherSignatureIsNeverStoredEvenByARestart) {
  const Frame forged = TestRun{.signer = Impostor()}.Next(2);
  Send({&frames[2], 1});
  Send({&forged, 1});
  EXPECT_EQ(receiver->Store({forged}, Receiver::Origin::kPeer).error().message,
            "a frame is not signed by historian \"h1\"");
  EXPECT_FALSE(receiver->Store({forged}, Receiver::Origin::kMedia));
  Restart();
  EXPECT_FALSE(receiver->spool().Holds(forged.header().place));
  ExpectRepairToHeal();
}

TEST_F(ForgeryTest, OnlyASignedImportVouchesForItsRun) {
  const auto vouched = [&] { return receiver->roll().Vouched(1); };
  ASSERT_TRUE(receiver->Store({frames[0]}, Receiver::Origin::kPeer));
  EXPECT_FALSE(receiver->Store({TestRun{.signer = Impostor()}.Next(3)}, Receiver::Origin::kMedia));
  EXPECT_FALSE(vouched());
  ASSERT_TRUE(receiver->Store({frames[0]}, Receiver::Origin::kMedia));
  Restart();
  EXPECT_TRUE(vouched());
}

TEST_F(ForgeryTest, ASignedFrameSealedForAnotherPlaceIsNotStored) {
  TestBlock moved(frames[0]);
  for (const SymbolRange& place : {frames[1].header().place, SymbolRange{{2, 0}, 0, 2, kMinSymbolSize}}) {
    moved.range = place;
    Send(kFragment, moved, 0, 2);
    EXPECT_TRUE(receiver->spool().Held(place.segment.run).empty());
  }
  ExpectRepairToHeal();
}

TEST_F(ForgeryTest, AForgedBeaconIsNotBelieved) {
  Forge({PacketType::kBeacon, {}, 0, TestBeacon(1, 1).Sign(Impostor())});
  EXPECT_FALSE(receiver->beacon());
  EXPECT_EQ(receiver->counters().bad_frame, 1);
}

TEST_F(ForgeryTest, ACounterFarAheadDoesNotShutTheSenderOut) {
  PacketSealer same_session(LinkKey(), {1});
  for (uint64_t i = 0; i < ReplayWindow::kSize + 1000; ++i) Sealed(same_session, {});
  Deliver(Sealed(same_session, {}));
  for (int beacon = 1; beacon < 100; ++beacon) Send(TestBeacon(1, beacon));
  ExpectRepairToHeal();
}

TEST_F(ForgeryTest, ARangeThatCutsThroughAFrameIsNoDiskError) {
  Send(frames);
  Forge({kFountain, all.range.Part(5, 7), 9, junk});
  Forge({kFountain, {all.range.segment, 4, 3, kMaxSymbolSize}, 9, junk});
  for (int second = 0; second < 3; ++second) Pass(1s);
  EXPECT_EQ(receiver->counters().disk_errors + receiver->spool().damage(), 0);
  for (const Frame& frame : frames) EXPECT_TRUE(Serves(frame));
}

TEST_F(ForgeryTest, AFewFarFlungSymbolsEvictNoFrame) {
  Send(frames);
  for (uint32_t segment = 1; segment < 100; ++segment)
    Forge({kFragment, {{1, segment}, kMaxSegmentSymbols - 2, 2, kMaxSymbolSize}, 1, junk});
  Pass(1s);
  Restart();
  Pass(1s);
  for (const Frame& frame : frames) EXPECT_TRUE(Serves(frame));
}

}  // namespace
}  // namespace pgdiode
